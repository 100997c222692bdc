package dev.unpick.node.mcp;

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
import dev.unpick.node.replica.Groups;
import io.modelcontextprotocol.modern.McpHttp;
import io.modelcontextprotocol.modern.McpSchema.ErrorCodes;
import io.netty.util.NetUtil;
import io.vertx.core.http.HttpHeaders;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.core.net.HostAndPort;
import io.vertx.ext.web.RoutingContext;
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

  private McpRoutes(Catalog catalog, Tools tools) {
    this.catalog = catalog;
    this.tools = tools;
  }

  public static void mount(
      Routes routes,
      Catalog catalog,
      Groups groups,
      DataRoutes data,
      Function<Identity, Inspector> inspectors) {
    var mcp =
        new McpRoutes(catalog, new Tools(routes, data, new Citing(catalog, groups), inspectors));
    routes.router().route(PATH).handler(McpRoutes::admit);
    routes.post(PATH, Permission.SIGN_IN, mcp::answer);
  }

  private static void admit(RoutingContext context) {
    HttpServerRequest request = context.request();
    String origin = request.getHeader(HttpHeaders.ORIGIN);
    if (origin != null && !isOwn(origin, request)) {
      throw new RefusedException(
          Problem.FORBIDDEN, "Pages from other origins may not call this endpoint");
    }
    if (request.method().equals(HttpMethod.POST)) {
      context.next();
    } else {
      // This status tells older clients that there is no stream to open, and no session to end.
      context.response().setStatusCode(405).putHeader(HttpHeaders.ALLOW, "POST").end();
    }
  }

  /** Anyone can point a name of their own at this node, so a name counts only under TLS. */
  private static boolean isOwn(String origin, HttpServerRequest request) {
    HostAndPort authority = request.authority();
    return authority != null
        && origin.equals(request.scheme() + "://" + request.getHeader(HttpHeaders.HOST))
        && (request.isSSL()
            || authority.host().equals("localhost")
            || NetUtil.createByteArrayFromIpAddressString(authority.host()) != null);
  }

  private @Nullable Object answer(Exchange exchange) throws IOException {
    Message message = null;
    Revision.Answer answer;
    try {
      message = Message.parse(exchange.body());
      answer = answer(exchange, message);
    } catch (Mistake mistake) {
      answer = Revision.Answer.of(400, message == null ? null : message.id(), mistake);
    }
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

  private Revision.Answer answer(Exchange exchange, Message message) throws IOException {
    message.checkEnvelope();
    boolean newer = message.version() != null;
    String header = exchange.request().getHeader(McpHttp.Headers.MCP_PROTOCOL_VERSION);
    // No version is agreed before initialize.
    if (!newer && header != null && !message.method().equals("initialize")) {
      if (!Revision2026.VERSIONS.contains(header)) {
        throw new Mistake(
            ErrorCodes.UNSUPPORTED_PROTOCOL_VERSION,
            "Unsupported protocol version",
            Map.of("supported", Revision2026.VERSIONS, "requested", header));
      }
      newer = !Revision2025.VERSIONS.contains(header);
    }
    return message.isRequest()
        ? (newer ? servers().newer() : servers().older()).answer(exchange, message)
        : Revision.Answer.ACCEPTED;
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
