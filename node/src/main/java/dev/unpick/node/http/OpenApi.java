package dev.unpick.node.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.InputStream;

/** The API's description: its operations as written down, and its bodies as their records are. */
final class OpenApi {
  private OpenApi() {}

  static JsonNode document() throws IOException, ClassNotFoundException {
    try (InputStream file = OpenApi.class.getResourceAsStream("/openapi.yaml")) {
      JsonNode document = new YAMLMapper().readTree(file);
      for (var schema : document.at("/components/schemas").properties()) {
        if (schema.getValue().has("x-record")) {
          schema.setValue(
              JsonSchemas.of(Class.forName(schema.getValue().path("x-record").asText())));
        }
      }
      return document;
    }
  }
}
