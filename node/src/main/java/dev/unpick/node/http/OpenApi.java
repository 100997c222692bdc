package dev.unpick.node.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** The API's description: its operations as written down, and its bodies as their records are. */
final class OpenApi {
  private OpenApi() {}

  static JsonNode document() throws ClassNotFoundException {
    JsonNode document = asWritten();
    for (var schema : document.at("/components/schemas").properties()) {
      if (schema.getValue().has("x-record")) {
        schema.setValue(JsonSchemas.of(Class.forName(schema.getValue().path("x-record").asText())));
      }
    }
    return document;
  }

  /** Without the schemas of records. */
  static JsonNode asWritten() {
    try (InputStream file = OpenApi.class.getResourceAsStream("/openapi.yaml")) {
      return new YAMLMapper().readTree(file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
