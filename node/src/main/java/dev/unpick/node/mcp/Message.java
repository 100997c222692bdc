package dev.unpick.node.mcp;

import static io.modelcontextprotocol.modern.McpSchema.ErrorCodes.INVALID_PARAMS;
import static io.modelcontextprotocol.modern.McpSchema.ErrorCodes.INVALID_REQUEST;
import static io.modelcontextprotocol.modern.McpSchema.ErrorCodes.PARSE_ERROR;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import org.jspecify.annotations.Nullable;

/**
 * What a client has posted, in either revision. The SDK's servers leave these checks to their
 * transports, and throw at what fails them.
 */
record Message(JsonNode json) {
  private static final String VERSION = "/params/_meta/io.modelcontextprotocol~1protocolVersion";

  static Message parse(String body) {
    try {
      return new Message(Json.readBody(body, JsonNode.class));
    } catch (IllegalArgumentException e) {
      throw new Mistake(PARSE_ERROR, String.valueOf(e.getMessage()));
    }
  }

  /** Null if it has none, or none that is valid. */
  @Nullable JsonNode id() {
    JsonNode id = json.path("id");
    return id.isTextual() || id.isInt() || id.isLong() ? id : null;
  }

  String method() {
    return json.path("method").asText();
  }

  JsonNode params() {
    return json.path("params");
  }

  /** The version in {@code _meta}, where only the newer revision has one. */
  @Nullable String version() {
    return json.at(VERSION).asText(null);
  }

  /** Otherwise it is a notification or a response, which gets no answer. */
  boolean isRequest() {
    return json.has("id") && json.has("method");
  }

  void checkEnvelope() {
    require("2.0".equals(json.path("jsonrpc").textValue()), "Send one JSON-RPC 2.0 object");
    if (json.has("result") || json.has("error")) {
      require(!json.has("method"), "A response has no method");
      return;
    }
    require(json.path("method").isTextual(), "method must be a string");
    require(
        !json.has("params") || params().isNull() || params().isObject(),
        "params must be an object");
    // A call without an id would be told "accepted", and never run.
    require(
        json.has("id") ? id() != null : method().startsWith("notifications/"),
        "A request needs an id, which is a string or an integer");
  }

  private static void require(boolean valid, String otherwise) {
    if (!valid) {
      throw new Mistake(INVALID_REQUEST, otherwise);
    }
  }

  void checkParams() {
    String mistake =
        switch (method()) {
          // The newer revision has no such method, and says so.
          case "initialize" ->
              version() != null || params().path("protocolVersion").isTextual()
                  ? ""
                  : "protocolVersion must be a string";
          case "tools/list" -> params().hasNonNull("cursor") ? "This server gives no cursors" : "";
          case "tools/call" ->
              params().path("name").isTextual()
                      && (!params().hasNonNull("arguments")
                          || params().path("arguments").isObject())
                  ? ""
                  : "name must be a string, and arguments an object";
          default -> "";
        };
    if (!mistake.isEmpty()) {
      throw new Mistake(INVALID_PARAMS, mistake);
    }
  }
}
