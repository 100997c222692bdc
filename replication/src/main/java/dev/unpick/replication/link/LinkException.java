package dev.unpick.replication.link;

import java.io.IOException;

/** A request that got no response. */
public final class LinkException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean maybeDelivered;

  LinkException(String message, boolean maybeDelivered) {
    super(message);
    this.maybeDelivered = maybeDelivered;
  }

  /** False if the request certainly never left this process. */
  public boolean maybeDelivered() {
    return maybeDelivered;
  }

  // A dead peer causes many of these each second, and the trace is always the event loop's.
  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
