package dev.unpick.node.mcp;

import static java.util.Objects.requireNonNullElse;

import dev.unpick.model.Limits;
import dev.unpick.model.api.ReadSetCommand;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.http.Exchange;
import org.jspecify.annotations.Nullable;

/**
 * Who calls a tool.
 *
 * @param task names the reads that are cited for it. Null if it passes all of its receipts itself
 */
record Agent(Identity identity, @Nullable String task) {
  private static final String TASK = "Unpick-Task";
  private static final String CITE = "Unpick-Cite";

  /** These are headers because only its harness, and not its model, knows what a context holds. */
  static Agent of(Exchange exchange) {
    String task = requireNonNullElse(exchange.request().getHeader(TASK), "");
    String cite = exchange.request().getHeader(CITE);
    if (task.length() > Limits.KEY_CHARS) {
      throw new IllegalArgumentException(TASK + " has at most " + Limits.KEY_CHARS + " characters");
    }
    if (cite != null && !cite.equals("receipts")) {
      throw new IllegalArgumentException(CITE + " must be receipts, or be left out");
    }
    Identity identity = exchange.identity();
    return new Agent(
        identity, cite == null ? ReadSetCommand.taskOf(identity.principal(), task) : null);
  }

  /** A task with no name has all of its principal's conversations. */
  static boolean isShared(String task) {
    return task.equals(ReadSetCommand.taskOf(ReadSetCommand.principalOf(task), ""));
  }
}
