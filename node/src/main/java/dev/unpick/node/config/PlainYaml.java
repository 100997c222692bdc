package dev.unpick.node.config;

import static dev.unpick.node.config.ClusterFile.check;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLGenerator;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import dev.unpick.model.Json;
import dev.unpick.model.Mistakes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the cluster file's YAML, and refuses values that would not mean what their writer meant.
 */
final class PlainYaml {
  private static final Pattern OCTAL = Pattern.compile("[-+]?0[0-9_]+");
  private static final Pattern FOR_A_SHELL =
      Pattern.compile("^~|(^|/)\\$[A-Za-z_]|\\$[{(]|^%\\w+%");
  private static final Set<String> PATHS = Set.of("data", "secrets", "path");

  /** A provider's settings are handed over as the text that was written. */
  private static final Pattern SETTINGS = Pattern.compile("/jars/\\d+/settings/.*");

  private static final YAMLFactory FACTORY =
      YAMLFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          // Otherwise a connector's type is written as a tag, which a tree drops.
          .disable(YAMLGenerator.Feature.USE_NATIVE_TYPE_ID)
          .build();
  private static final ObjectMapper MAPPER =
      new ObjectMapper(FACTORY)
          .setAnnotationIntrospector(
              Json.MAPPER.getDeserializationConfig().getAnnotationIntrospector())
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL)
          .setDefaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL));

  private PlainYaml() {}

  /** Null if the file is empty. */
  static @Nullable Document read(byte[] bytes) throws IOException {
    try (YAMLParser values = FACTORY.createParser(bytes)) {
      for (JsonToken token = values.nextToken(); token != null; token = values.nextToken()) {
        if (token.isScalarValue()) {
          checkValue(values);
        }
      }
    }
    return MAPPER.readValue(bytes, Document.class);
  }

  /** Every text is quoted, so it reads back as it was. */
  static String write(Object document) {
    try {
      return MAPPER.writeValueAsString(document);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** For changing what {@link #write} has written. */
  static ObjectNode tree(String written) {
    try {
      return MAPPER.readValue(written, ObjectNode.class);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(e.getOriginalMessage(), e);
    }
  }

  private static void checkValue(YAMLParser value) throws IOException {
    String text = value.getText();
    String line = "line " + value.currentTokenLocation().getLineNr();
    Mistakes.requirePlain(value, value.isCurrentAlias());
    String pointer = value.getParsingContext().pathAsPointer().toString();
    if (SETTINGS.matcher(pointer).matches()) {
      return;
    }
    check(
        !value.hasToken(JsonToken.VALUE_NUMBER_INT) || !OCTAL.matcher(text).matches(),
        "%s: YAML reads %s as octal. Write it without the leading zero",
        line,
        text);
    String name = value.currentName();
    if (name == null || !(PATHS.contains(name) || pointer.equals("/backup/url"))) {
      return;
    }
    check(!text.isBlank(), "%s: %s needs a path. This file's own folder is .", line, name);
    check(
        !FOR_A_SHELL.matcher(text).find(),
        "%s: no shell expands %s here. Write the full path, or one from this file's folder",
        line,
        text);
  }
}
