package dev.unpick.node.mcp;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.wire.ProblemDetails;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.http.Responses;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A tool, whichever revision of the protocol offers it.
 *
 * @param offeredTo decides what is listed; the body checks rights for itself
 * @param body answers with JSON, or throws
 */
record Tool(
    String name,
    String description,
    ObjectNode arguments,
    boolean readOnly,
    Predicate<Identity> offeredTo,
    BiFunction<Agent, ObjectNode, String> body) {

  /** Only text, since a client that parsed structured content would turn 1.10 into 1.1. */
  record Outcome(String text, boolean failed) {}

  /** Some models' APIs refuse a whole request for one name that is longer. */
  private static final int NAME_CHARS = 64;

  Tool {
    name = shortened(name);
  }

  static String shortened(String name) {
    String digest = "-%016x".formatted(Hashes.of(0, name));
    return name.length() <= NAME_CHARS
        ? name
        : name.substring(0, NAME_CHARS - digest.length()) + digest;
  }

  Map<String, Object> inputSchema() {
    return Json.MAPPER.convertValue(arguments, new TypeReference<Map<String, Object>>() {});
  }

  Outcome call(Agent agent, @Nullable Map<String, Object> given) {
    try {
      ObjectNode tree = Json.MAPPER.valueToTree(given == null ? Map.of() : given);
      tree.properties().removeIf(it -> isOptional(it.getKey()) && isBlank(it.getValue()));
      return new Outcome(body.apply(agent, (ObjectNode) withIntegers(tree, arguments)), false);
    } catch (RuntimeException e) {
      return new Outcome(Json.write(ProblemDetails.of(Responses.explain(e))), true);
    }
  }

  private boolean isOptional(String name) {
    return arguments.path("required").valueStream().noneMatch(it -> it.asText().equals(name));
  }

  /** Some clients fill in each argument that their model has left out. */
  private static boolean isBlank(JsonNode value) {
    return value.isNull() || (value.isEmpty() && value.asText().isEmpty());
  }

  /** To JSON Schema, 2.0 and 1e3 are integers. */
  private static JsonNode withIntegers(JsonNode value, JsonNode schema) {
    JsonNode type = schema.path("type");
    if (value instanceof ObjectNode object) {
      for (var member : object.properties()) {
        JsonNode named = schema.path("properties").path(member.getKey());
        member.setValue(
            withIntegers(
                member.getValue(), named.isObject() ? named : schema.path("additionalProperties")));
      }
    } else if (value instanceof ArrayNode array) {
      for (int i = 0; i < array.size(); i++) {
        array.set(i, withIntegers(array.get(i), schema.path("items")));
      }
    } else if (type.path(0).asText(type.asText()).equals("integer")
        && value.canConvertToLong()
        && value.canConvertToExactIntegral()) {
      return LongNode.valueOf(value.longValue());
    }
    return value;
  }
}
