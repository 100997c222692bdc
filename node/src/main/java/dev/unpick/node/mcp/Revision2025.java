package dev.unpick.node.mcp;

import static java.util.Objects.requireNonNull;

import dev.unpick.node.http.Exchange;
import io.modelcontextprotocol.common.McpTransportContext;
import io.modelcontextprotocol.server.McpServer;
import io.modelcontextprotocol.server.McpStatelessServerHandler;
import io.modelcontextprotocol.spec.McpSchema;
import io.modelcontextprotocol.spec.McpStatelessServerTransport;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reactor.core.publisher.Mono;

/** 2025-11-25 and before, for clients that begin with {@code initialize}. It keeps no session. */
final class Revision2025 implements Revision {
  static final List<String> VERSIONS = List.of("2025-11-25", "2025-06-18", "2025-03-26");

  private final McpStatelessServerHandler handler;

  Revision2025(Map<String, Tool> tools) {
    var transport = new Transport();
    var server =
        McpServer.sync(transport)
            .serverInfo(SERVER_NAME, SERVER_VERSION)
            .instructions(Tools.INSTRUCTIONS)
            .capabilities(McpSchema.ServerCapabilities.builder().tools(false).build())
            .jsonMapper(MAPPER)
            .immediateExecution(true)
            .addToolFilter(
                (context, tool) ->
                    requireNonNull(tools.get(tool.name()))
                        .offeredTo()
                        .test(Revision.agent(context).identity()));
    for (Tool tool : tools.values()) {
      server.toolCall(
          McpSchema.Tool.builder(tool.name(), tool.inputSchema())
              .description(tool.description())
              .annotations(
                  McpSchema.ToolAnnotations.builder()
                      .readOnlyHint(tool.readOnly())
                      .idempotentHint(true)
                      .build())
              .build(),
          (context, request) -> {
            Tool.Outcome outcome = tool.call(Revision.agent(context), request.arguments());
            return McpSchema.CallToolResult.builder()
                .addTextContent(outcome.text())
                .isError(outcome.failed())
                .build();
          });
    }
    server.build();
    handler = requireNonNull(transport.handler);
  }

  @Override
  public Answer answer(Exchange exchange, Message message) throws IOException {
    try {
      message.checkParams();
    } catch (Mistake mistake) {
      // These clients read an error only under this status.
      return Answer.of(200, message.id(), mistake);
    }
    var request =
        (McpSchema.JSONRPCRequest) McpSchema.deserializeJsonRpcMessage(MAPPER, exchange.body());
    McpTransportContext context = Revision.context(exchange);
    return new Answer(
        200,
        handler
            .handleRequest(context, request)
            .contextWrite(it -> it.put(McpTransportContext.KEY, context))
            .block());
  }

  /** The SDK hands its handler to a transport, and HTTP is already taken care of. */
  private static final class Transport implements McpStatelessServerTransport {
    private @Nullable McpStatelessServerHandler handler;

    @Override
    public void setMcpHandler(McpStatelessServerHandler given) {
      handler = given;
    }

    /** The SDK falls back on the last. */
    @Override
    public List<String> protocolVersions() {
      return VERSIONS.reversed();
    }

    @Override
    public Mono<Void> closeGracefully() {
      return Mono.empty();
    }
  }
}
