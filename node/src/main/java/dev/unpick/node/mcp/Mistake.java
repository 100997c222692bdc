package dev.unpick.node.mcp;

import io.modelcontextprotocol.modern.JsonRpc.JSONRPCResponse.JSONRPCError;
import org.jspecify.annotations.Nullable;

/** A client's mistake in the protocol itself, which is answered with a JSON-RPC error. */
final class Mistake extends RuntimeException {
  private static final long serialVersionUID = 1;

  final transient JSONRPCError error;

  Mistake(int code, String message) {
    this(code, message, null);
  }

  Mistake(int code, String message, @Nullable Object data) {
    super(message, null, false, false);
    error = new JSONRPCError(code, message, data);
  }
}
