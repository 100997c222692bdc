package dev.unpick.node.mcp;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.RefusedException;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Problem;
import dev.unpick.model.view.Inspector;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Permission;
import dev.unpick.node.http.DataRoutes;
import dev.unpick.node.http.Exchange;
import dev.unpick.node.http.Responses;
import dev.unpick.node.http.Routes;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpServerRequest;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One endpoint for both generations of the protocol. Identity comes only from the token. */
public final class McpRoutes {
  private static final String PATH = "/mcp";

  private final Catalog catalog;
  private final Tools tools;
  private @Nullable Servers servers;

  private record Servers(Revision older, Revision newer) {}

  public McpRoutes(Catalog catalog, DataRoutes data, Function<Identity, Inspector> inspectors) {
    this.catalog = catalog;
    tools = new Tools(data, inspectors);
  }

  public void mount(Routes routes) {
    routes.post(PATH, Permission.SIGN_IN, this::answer);
    // This status tells older clients that there is no stream of notifications to open.
    routes
        .router()
        .get(PATH)
        .handler(
            context ->
                context.response().setStatusCode(405).putHeader(HttpHeaders.ALLOW, "POST").end());
  }

  private @Nullable Object answer(Exchange exchange) throws IOException {
    HttpServerRequest request = exchange.request();
    String origin = request.getHeader(HttpHeaders.ORIGIN);
    if (origin != null
        && !origin.equals(request.scheme() + "://" + request.getHeader(HttpHeaders.HOST))) {
      throw new RefusedException(
          Problem.FORBIDDEN, "Pages from other origins may not call this endpoint");
    }
    Revision revision =
        Revision2026.isSpokenBy(exchange.body(JsonNode.class))
            ? servers().newer()
            : servers().older();
    Revision.Answer answer = revision.answer(exchange);
    if (answer.message() == null) {
      exchange.response().setStatusCode(answer.status()).end();
    } else {
      Responses.json(
          exchange.response(),
          answer.status(),
          Revision.MAPPER.writeValueAsString(answer.message()));
    }
    return null;
  }

  /** Made on first use, so that a node that no agent calls never loads the SDK. */
  private synchronized Servers servers() {
    if (servers == null) {
      Map<String, Tool> byName = new LinkedHashMap<>();
      for (Tool tool : tools.offer(catalog)) {
        if (byName.put(tool.name(), tool) != null) {
          throw new IllegalStateException("Two services' names give the same tool, " + tool.name());
        }
      }
      servers = new Servers(new Revision2025(byName), new Revision2026(byName));
    }
    return servers;
  }
}
