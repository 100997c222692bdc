package dev.unpick.node.mcp;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.node.http.Exchange;
import io.modelcontextprotocol.common.McpTransportContext;
import io.modelcontextprotocol.json.McpJsonMapper;
import io.modelcontextprotocol.json.jackson2.JacksonMcpJsonMapper;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One generation of the protocol, on the SDK's server for it. */
interface Revision {
  String SERVER_NAME = "unpick";
  String SERVER_VERSION = "1";

  /** Keeps decimals exact. */
  McpJsonMapper MAPPER =
      new JacksonMcpJsonMapper(
          new ObjectMapper(Json.MAPPER.getFactory().copy())
              .enable(
                  DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
                  DeserializationFeature.FAIL_ON_TRAILING_TOKENS));

  /** An HTTP status, and the JSON-RPC message if there is one. */
  record Answer(int status, @Nullable Object message) {
    static final Answer ACCEPTED = new Answer(202, null);

    static Answer of(int status, @Nullable JsonNode id, Mistake mistake) {
      ObjectNode response = Json.MAPPER.createObjectNode().put("jsonrpc", "2.0");
      if (id != null) {
        response.set("id", id);
      }
      return new Answer(status, response.putPOJO("error", mistake.error));
    }
  }

  /** Answers a request, and blocks. A {@link Mistake} that it throws gets the status 400. */
  Answer answer(Exchange exchange, Message request) throws IOException;

  static McpTransportContext context(Exchange exchange) {
    return McpTransportContext.create(Map.of(Agent.class.getName(), Agent.of(exchange)));
  }

  static Agent agent(McpTransportContext context) {
    return (Agent) Objects.requireNonNull(context.get(Agent.class.getName()));
  }
}
