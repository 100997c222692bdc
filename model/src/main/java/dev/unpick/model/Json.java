package dev.unpick.model;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.TextNode;
import com.fasterxml.jackson.databind.type.LogicalType;
import dev.unpick.model.json.JsonScanner;
import dev.unpick.model.json.PlainJson;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * The one JSON set-up: strict about names and types, exact about decimals, stable in order. Plain
 * records take a shorter way to the same result.
 *
 * <p>It reads all that it can write. Limits are checked once, by {@link #admit}, where a value
 * comes in from a client or a handler.
 */
public final class Json {
  /** Room for what is put around a value. Earlier releases saved values up to 1,000 deep. */
  public static final int SAVED_DEPTH = 1100;

  /** For an order or a tool's call around an input. */
  private static final int BODY_LEVELS = 4;

  public static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .enable(
                      StreamReadFeature.STRICT_DUPLICATE_DETECTION,
                      StreamReadFeature.USE_FAST_BIG_NUMBER_PARSER)
                  .streamReadConstraints(
                      StreamReadConstraints.builder()
                          .maxNestingDepth(SAVED_DEPTH)
                          .maxNumberLength(Integer.MAX_VALUE)
                          .maxNameLength(Integer.MAX_VALUE)
                          .maxStringLength(Integer.MAX_VALUE)
                          .build())
                  .streamWriteConstraints(
                      StreamWriteConstraints.builder().maxNestingDepth(SAVED_DEPTH).build())
                  .build())
          .annotationIntrospector(new RequiredComponents(false))
          .addModule(DerivedMembers.ignoredWhenRead())
          .addModule(new SetOrder())
          .enable(
              DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
              DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES,
              DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .disable(MapperFeature.ALLOW_COERCION_OF_SCALARS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .enable(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)
          .disable(SerializationFeature.FAIL_ON_EMPTY_BEANS)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(JsonInclude.Include.NON_NULL, JsonInclude.Include.ALWAYS))
          .withCoercionConfig(
              LogicalType.Textual,
              text ->
                  text.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Float, CoercionAction.Fail)
                      .setCoercion(CoercionInputShape.Boolean, CoercionAction.Fail))
          .build();

  /** Made when first needed, which most processes never do. */
  private static final class Variants {
    static final ObjectMapper COMPONENTS =
        MAPPER.copy().registerModule(DerivedMembers.notWritten());
    static final ObjectMapper ANSWERS =
        MAPPER.copy().disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);
    static final ObjectMapper NULLS =
        MAPPER.copy().setAnnotationIntrospector(new RequiredComponents(true));
  }

  /** A number is too long, or a value too deep. */
  public static final class PastLimit extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private PastLimit(String limit) {
      super(limit);
    }
  }

  private Json() {}

  /** Builds the codecs of some types, which their first use would otherwise wait for. */
  public static void prepare(Class<?>... types) {
    for (Class<?> type : types) {
      var _ = MAPPER.readerFor(type);
      var _ = MAPPER.writerFor(type);
    }
  }

  public static String write(@Nullable Object value) {
    // A handler may pass null as a payload.
    String plain = value == null ? null : PlainJson.write(value);
    return plain != null ? plain : write(MAPPER, value);
  }

  /** Leaves out the members that methods such as {@code isEmpty()} add to a record. */
  public static String writeComponents(Record value) {
    return write(Variants.COMPONENTS, value);
  }

  private static String write(ObjectMapper mapper, @Nullable Object value) {
    try {
      return mapper.writeValueAsString(value);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(e.getOriginalMessage(), e);
    }
  }

  /**
   * Returns one value's text, or throws an {@link IllegalArgumentException} that says which limit
   * it is past, or how it is malformed.
   */
  public static String admit(String json) {
    return admit(json, Limits.JSON_DEPTH);
  }

  private static String admit(String json, int depth) {
    try {
      var in = new JsonScanner(escapeSurrogates(json));
      in.skip(depth);
      JsonScanner.require(in.isAtEnd());
      return json;
    } catch (JsonScanner.Unexpected e) {
      throw explain(json, e);
    }
  }

  /** Says what a scanner stopped at. Jackson finds the words, unless it was a limit. */
  public static IllegalArgumentException explain(String json, JsonScanner.Unexpected fault) {
    if (fault.getMessage() != null) {
      return new PastLimit(fault.getMessage());
    }
    try (JsonParser in = MAPPER.createParser(json)) {
      in.nextToken();
      in.skipChildren();
      return new IllegalArgumentException(
          in.nextToken() == null ? "The JSON is malformed" : "There is more after the JSON value",
          fault);
    } catch (JsonProcessingException e) {
      return new IllegalArgumentException(e.getOriginalMessage(), e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** JSON with the same meaning that survives UTF-8, which has no form for half of a pair. */
  public static String escapeSurrogates(String json) {
    if (!hasSurrogates(json)) {
      return json;
    }
    var escaped = new StringBuilder();
    json.codePoints()
        .forEach(
            point -> {
              if (isSurrogate(point)) {
                escaped.append("\\u").append(Integer.toHexString(point));
              } else {
                escaped.appendCodePoint(point);
              }
            });
    return escaped.toString();
  }

  private static boolean hasSurrogates(String text) {
    for (int index = 0, length = text.length(); index < length; index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isSurrogate(int point) {
    return point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE;
  }

  /** The same text for all that differ only in spacing, escapes and the order of members. */
  public static String canonical(String json) {
    return write(read(json, Object.class));
  }

  /** Decodes, or throws an {@link IllegalArgumentException} that names the member at fault. */
  public static <T> T read(String json, Class<T> type) {
    T plain = PlainJson.read(json, type);
    return plain != null ? plain : read(MAPPER, json, type);
  }

  /** Decodes a client's body, once it is known to be within the limits. */
  public static <T> T readBody(String json, Class<T> type) {
    return read(admit(json, Limits.JSON_DEPTH + BODY_LEVELS), type);
  }

  /** Decodes a node's answer, in which a later release may have more members. */
  public static <T> T readAnswer(String json, Class<T> type) {
    T plain = PlainJson.read(json, type);
    return plain != null ? plain : read(answerMapper(), json, type);
  }

  public static ObjectMapper answerMapper() {
    return Variants.ANSWERS;
  }

  /** Decodes what was written from this very type, whose nulls were left out. */
  public static <T> T readBack(String json, Class<T> type) {
    T plain = PlainJson.read(json, type);
    return plain != null ? plain : read(Variants.NULLS, json, type);
  }

  public static boolean fits(String json, Class<?> type) {
    try {
      read(json, type);
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }

  private static <T> T read(ObjectMapper mapper, String json, Class<T> type) {
    try {
      T value = mapper.readValue(json, type);
      if (value == null) {
        throw new IllegalArgumentException("expected an object, found null");
      }
      return value;
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(Mistakes.IN_JSON.explain(e), e);
    }
  }

  /** An earlier release may have saved what is no JSON, such as a member twice. That is text. */
  public static JsonNode treeOrText(String saved) {
    try {
      return read(saved, JsonNode.class);
    } catch (IllegalArgumentException _) {
      return TextNode.valueOf(saved);
    }
  }
}
