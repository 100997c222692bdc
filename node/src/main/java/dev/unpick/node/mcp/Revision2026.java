package dev.unpick.node.mcp;

import dev.unpick.node.http.Exchange;
import io.modelcontextprotocol.json.McpJsonDefaults;
import io.modelcontextprotocol.modern.JsonRpc;
import io.modelcontextprotocol.modern.McpHttp;
import io.modelcontextprotocol.modern.McpSchema;
import io.modelcontextprotocol.modern.McpSchema.ErrorCodes;
import io.modelcontextprotocol.modern.server.McpHeaders;
import io.modelcontextprotocol.modern.server.McpRequestContext;
import io.modelcontextprotocol.modern.server.McpServer;
import io.modelcontextprotocol.modern.server.McpSyncResponse;
import io.modelcontextprotocol.modern.server.McpTransportResponse;
import io.modelcontextprotocol.modern.server.feature.McpSyncTool;
import io.modelcontextprotocol.modern.server.feature.McpSyncToolRepository;
import io.modelcontextprotocol.modern.server.feature.ToolsFeature;
import io.modelcontextprotocol.modern.server.feature.ToolsPage;
import io.modelcontextprotocol.modern.server.transport.McpHeaderDecoder;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** 2026-07-28, where each request stands alone and names its own version. */
final class Revision2026 implements Revision {
  /** All that the endpoint speaks, so that a client that lacks the newest can choose another. */
  static final List<String> VERSIONS =
      Stream.concat(Stream.of("2026-07-28"), Revision2025.VERSIONS.stream()).toList();

  private static final long LIST_LIFETIME_MILLIS = 60_000;

  private final McpServer server;

  Revision2026(Map<String, Tool> tools) {
    server =
        McpServer.builder()
            .serverInfo(McpSchema.Implementation.builder(SERVER_NAME, SERVER_VERSION).build())
            .instructions(Tools.INSTRUCTIONS)
            .supportedVersions(VERSIONS)
            .jsonMapper(MAPPER)
            .feature(
                ToolsFeature.ofSync(
                    new Repository(tools),
                    MAPPER,
                    McpJsonDefaults.getSchemaValidator(),
                    LIST_LIFETIME_MILLIS,
                    McpSchema.CacheScope.PRIVATE))
            .build();
  }

  @Override
  public Answer answer(Exchange exchange, Message message) throws IOException {
    checkHeaders(exchange, message);
    message.checkParams();
    var request = (JsonRpc.JSONRPCRequest) JsonRpc.deserializeMessage(MAPPER, exchange.body());
    // No tool mirrors an argument in a header.
    var context =
        Revision.context(exchange)
            .putAll(Map.of(McpHeaders.TRANSPORT_CONTEXT_KEY, McpHeaders.NOT_MIRRORED));
    return switch (Objects.requireNonNull(server.handleBlocking(context, request).block())) {
      case McpTransportResponse.Result result -> new Answer(200, result.response());
      case McpTransportResponse.Error error -> failure(error.response());
      default -> throw new IllegalStateException("No tool streams its answer");
    };
  }

  /** A version that is missing from the body is the SDK's to refuse. */
  private static void checkHeaders(Exchange exchange, Message message) {
    String version = message.version();
    if (version != null) {
      check(exchange, McpHttp.Headers.MCP_PROTOCOL_VERSION, version::equals);
    }
    check(exchange, McpHttp.Headers.MCP_METHOD, message.method()::equals);
    if (message.method().equals(McpSchema.METHOD_TOOLS_CALL)) {
      String name = message.params().path("name").asText();
      check(
          exchange, McpHttp.Headers.MCP_NAME, it -> name.equals(McpHeaderDecoder.decodeValue(it)));
    }
  }

  private static void check(Exchange exchange, String header, Predicate<String> agrees) {
    List<String> values = exchange.request().headers().getAll(header);
    if (values.size() != 1 || !agrees.test(values.getFirst())) {
      throw new Mistake(
          ErrorCodes.HEADER_MISMATCH, header + " is missing, or differs from the body");
    }
  }

  private static Answer failure(JsonRpc.JSONRPCResponse response) {
    int status =
        switch (Objects.requireNonNull(response.error()).code()) {
          case ErrorCodes.METHOD_NOT_FOUND -> 404;
          case ErrorCodes.INTERNAL_ERROR -> 500;
          default -> 400;
        };
    return new Answer(status, response);
  }

  private record Repository(Map<String, Tool> tools) implements McpSyncToolRepository {
    @Override
    public ToolsPage list(McpRequestContext context, @Nullable String cursor) {
      var identity = Revision.agent(context.transportContext()).identity();
      return ToolsPage.of(
          tools.values().stream()
              .filter(tool -> tool.offeredTo().test(identity))
              .map(Repository::define)
              .toList());
    }

    @Override
    public @Nullable McpSyncTool find(McpRequestContext context, String name) {
      Tool tool = tools.get(name);
      if (tool == null) {
        return null;
      }
      return McpSyncTool.of(
          define(tool),
          (_, request) -> {
            Tool.Outcome outcome =
                tool.call(Revision.agent(context.transportContext()), request.arguments());
            return McpSyncResponse.result(
                McpSchema.CallToolResult.builder()
                    .addContent(McpSchema.TextContent.builder(outcome.text()).build())
                    .isError(outcome.failed())
                    .build());
          });
    }

    private static McpSchema.Tool define(Tool tool) {
      return McpSchema.Tool.builder(tool.name(), tool.inputSchema())
          .description(tool.description())
          .annotations(
              McpSchema.ToolAnnotations.builder()
                  .readOnlyHint(tool.readOnly())
                  .idempotentHint(true)
                  .build())
          .build();
    }
  }
}
