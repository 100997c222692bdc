package dev.unpick.terminal;

import org.jspecify.annotations.Nullable;

/** Ends a command with exit code 1 and a message that names the cause, without a stack trace. */
public final class CommandFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  public CommandFailure(String message) {
    super(message);
  }

  public CommandFailure(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
