package dev.unpick.node.local;

/** A node could not be started or stopped. The message says why, for an operator. */
public final class LocalFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  LocalFailure(String message) {
    super(message);
  }
}
