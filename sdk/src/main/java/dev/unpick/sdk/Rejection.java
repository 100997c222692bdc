package dev.unpick.sdk;

/** Thrown by a handler to refuse its action, which then changes nothing. */
public final class Rejection extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** The reason goes to the caller, and to whoever decides if a repair makes the action fail. */
  public Rejection(String reason) {
    super(reason, null, false, false);
  }
}
