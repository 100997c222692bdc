package dev.unpick.node.mcp;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.node.http.JsonSchemas;
import java.util.List;

/** Builds the JSON Schema of a tool's arguments. */
final class Arguments {
  private final ObjectNode schema =
      Json.MAPPER.createObjectNode().put("type", "object").put("additionalProperties", false);

  Arguments required(String name, ObjectNode type) {
    schema.withArrayProperty("required").add(name);
    schema.withObjectProperty("properties").set(name, type);
    return this;
  }

  Arguments optional(String name, ObjectNode type) {
    schema.withObjectProperty("properties").set(name, JsonSchemas.orNull(type));
    return this;
  }

  Arguments keyed() {
    return required(
        "idempotencyKey",
        typed(
                "string",
                "A new random text for each thing that you mean to do. Repeat it only to retry.")
            .put("minLength", 1));
  }

  ObjectNode schema() {
    return schema;
  }

  static ObjectNode typed(String type, String description) {
    return Json.MAPPER.createObjectNode().put("type", type).put("description", description);
  }

  static ObjectNode texts(String description) {
    ObjectNode array = typed("array", description);
    array.putObject("items").put("type", "string");
    return array;
  }

  static ObjectNode oneOf(List<String> values, String description) {
    return typed("string", description).set("enum", Json.MAPPER.valueToTree(values));
  }
}
