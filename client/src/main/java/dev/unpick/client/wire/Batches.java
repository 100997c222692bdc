package dev.unpick.client.wire;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The batch format: JSON Lines each way. Results come as they are ready, each with its request's
 * {@code index}, so that a request that waits holds up no other.
 */
public final class Batches {
  public static final String PATH = "/v1/batch";
  public static final String MEDIA_TYPE = "application/jsonl";
  public static final int MAX_REQUESTS = 4096;
  public static final int MAX_BYTES = 8 * 1024 * 1024;

  /** On an answer from a node that had to pass requests on, since it does not lead their group. */
  public static final String FORWARDED = "Unpick-Forwarded";

  /** Allows one more level than an input may have, for the request around it. */
  public static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Limits.JSON_DEPTH + 1)
                  .maxNumberLength(Limits.DECIMAL_DIGITS)
                  .build())
          .build();

  private static final ObjectReader MEMBER =
      Json.MAPPER.reader().without(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private Batches() {}

  /** The partition key in an input, if it has one. Throws unless the text is one JSON object. */
  public static @Nullable String keyOf(String input, String keyField) throws IOException {
    try (JsonParser in = JSON.createParser(input)) {
      if (in.nextToken() != JsonToken.START_OBJECT) {
        throw new IllegalArgumentException("input must be an object");
      }
      String key = null;
      for (String name = in.nextFieldName(); name != null; name = in.nextFieldName()) {
        JsonToken value = in.nextToken();
        if (value == JsonToken.VALUE_STRING && name.equals(keyField)) {
          key = in.getText();
        } else if (value == JsonToken.VALUE_NUMBER_INT && name.equals(keyField)) {
          key = in.getNumberValue().toString();
        } else {
          in.skipChildren();
        }
      }
      if (in.nextToken() != null) {
        throw new IllegalArgumentException("input must be one object");
      }
      return key;
    }
  }

  /**
   * Skips the value that the parser is at, and returns its text as it was written.
   *
   * @param origin where in the text the parser began
   */
  public static String skipRaw(JsonParser in, char[] text, int origin) throws IOException {
    int start = (int) in.currentTokenLocation().getCharOffset();
    in.skipChildren().finishToken();
    return new String(text, origin + start, (int) in.currentLocation().getCharOffset() - start);
  }

  /** Reads the value that the parser is at, as one member of a larger document. */
  public static <T> @Nullable T member(JsonParser in, Class<T> type) throws IOException {
    return MEMBER.readValue(in, type);
  }

  /**
   * Valid JSON with the same meaning, fit to stand inside a line of UTF-8. It has line breaks only
   * between tokens.
   */
  public static String embeddable(String json) {
    return Json.escapeSurrogates(json.replace('\n', ' ').replace('\r', ' '));
  }
}
