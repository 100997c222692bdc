package dev.unpick.node.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.RefusedException;
import dev.unpick.model.api.Problem;
import io.vertx.core.http.HttpMethod;
import io.vertx.ext.web.RoutingContext;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Refuses a query parameter that the API's description does not give an endpoint. Ignored, a
 * misspelt filter would widen a listing, and a misplaced idempotency key would double a write.
 */
final class QueryNames {
  /** Read when the first query comes, since that would be a twentieth of a node's start. */
  private static final class Described {
    static final QueryNames NAMES = new QueryNames(OpenApi.asWritten());
  }

  private final Map<String, List<String>> byEndpoint = new HashMap<>();

  private QueryNames(JsonNode description) {
    for (var path : description.path("paths").properties()) {
      // Other products' clients call the rest, such as /mcp and /metrics, and may add their own.
      if (path.getKey().startsWith("/v1/")) {
        for (var operation : path.getValue().properties()) {
          byEndpoint.put(
              operation.getKey().toUpperCase(Locale.ROOT)
                  + path.getKey().replaceAll("\\{(\\w+)}", ":$1"),
              queryNames(description, operation.getValue()));
        }
      }
    }
  }

  private static List<String> queryNames(JsonNode description, JsonNode operation) {
    return operation
        .path("parameters")
        .valueStream()
        .map(it -> it.has("$ref") ? description.at(it.path("$ref").asText().substring(1)) : it)
        .filter(it -> it.path("in").asText().equals("query"))
        .map(it -> it.path("name").asText())
        .toList();
  }

  /** The path is as it was mounted. */
  static void check(HttpMethod method, String path, RoutingContext context) {
    List<String> known =
        context.request().query() == null ? null : Described.NAMES.byEndpoint.get(method + path);
    if (known == null) {
      return;
    }
    for (String name : context.queryParams().names()) {
      if (!known.contains(name)) {
        throw new RefusedException(
            Problem.BAD_REQUEST,
            "There is no query parameter \"%.40s\". This endpoint takes %s"
                .formatted(name, known.isEmpty() ? "none" : String.join(", ", known)));
      }
    }
  }
}
