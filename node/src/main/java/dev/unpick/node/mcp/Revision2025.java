package dev.unpick.node.mcp;

import static java.util.Objects.requireNonNull;

import dev.unpick.node.http.Exchange;
import io.modelcontextprotocol.common.McpTransportContext;
import io.modelcontextprotocol.server.McpServer;
import io.modelcontextprotocol.server.McpStatelessServerHandler;
import io.modelcontextprotocol.spec.HttpHeaders;
import io.modelcontextprotocol.spec.McpSchema;
import io.modelcontextprotocol.spec.McpStatelessServerTransport;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import reactor.core.publisher.Mono;

/** 2025-11-25 and before, for clients that begin with {@code initialize}. It keeps no session. */
final class Revision2025 implements Revision {
  private final McpStatelessServerHandler handler;
  private final List<String> versions;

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
                        .test(Revision.identity(context)));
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
            Tool.Outcome outcome = tool.call(Revision.identity(context), request.arguments());
            return McpSchema.CallToolResult.builder()
                .addTextContent(outcome.text())
                .isError(outcome.failed())
                .build();
          });
    }
    server.build();
    handler = requireNonNull(transport.handler);
    versions = transport.protocolVersions();
  }

  @Override
  public Answer answer(Exchange exchange) throws IOException {
    if (!(McpSchema.deserializeJsonRpcMessage(MAPPER, exchange.body())
        instanceof McpSchema.JSONRPCRequest request)) {
      return Answer.ACCEPTED;
    }
    // The SDK leaves this check to its transports. No version is agreed before initialize.
    String version = exchange.request().getHeader(HttpHeaders.PROTOCOL_VERSION);
    if (version != null
        && !versions.contains(version)
        && !request.method().equals(McpSchema.METHOD_INITIALIZE)) {
      throw new IllegalArgumentException(
          "%s must be one of %s, unless the message names its version in _meta"
              .formatted(HttpHeaders.PROTOCOL_VERSION, versions));
    }
    McpTransportContext context = Revision.context(exchange.identity());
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

    @Override
    public Mono<Void> closeGracefully() {
      return Mono.empty();
    }
  }
}
