package dev.unpick.node.mcp;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.wire.ProblemDetails;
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
    BiFunction<Identity, ObjectNode, String> body) {

  /** Only text, since a client that parsed structured content would turn 1.10 into 1.1. */
  record Outcome(String text, boolean failed) {}

  Map<String, Object> inputSchema() {
    return Json.MAPPER.convertValue(arguments, new TypeReference<Map<String, Object>>() {});
  }

  Outcome call(Identity identity, @Nullable Map<String, Object> given) {
    try {
      return new Outcome(
          body.apply(identity, Json.MAPPER.valueToTree(given == null ? Map.of() : given)), false);
    } catch (RuntimeException e) {
      return new Outcome(Json.write(ProblemDetails.of(Responses.explain(e))), true);
    }
  }
}
