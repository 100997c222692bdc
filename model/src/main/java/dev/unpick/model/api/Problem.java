package dev.unpick.model.api;

/**
 * Why a command was refused. A retryable refusal is never stored as an idempotency key's answer.
 */
public enum Problem {
  BAD_REQUEST(400, false),
  UNAUTHENTICATED(401, false),
  FORBIDDEN(403, false),
  REVOKED(403, false),
  NOT_FOUND(404, false),
  CONFLICT(409, false),
  UNDER_REPAIR(409, true),
  /** What was read is no longer right, or too old. Read again and reconsider. */
  STALE_RECEIPT(412, false),
  TOO_LARGE(413, false),
  /** The handler refused. This is recorded. */
  REJECTED(422, false),
  KEY_REUSED(422, false),
  OVERLOADED(429, true),
  /** The handler threw. This is recorded. */
  HANDLER_FAILED(500, false),
  /** No leader answered. The command may still take effect, so retry under the same key. */
  UNAVAILABLE(503, true);

  private final int httpStatus;
  private final boolean retryable;

  Problem(int httpStatus, boolean retryable) {
    this.httpStatus = httpStatus;
    this.retryable = retryable;
  }

  public int httpStatus() {
    return httpStatus;
  }

  public boolean retryable() {
    return retryable;
  }

  /**
   * Whether it says nothing of an earlier attempt. A proxy, or a node with other keys, services or
   * limits, refuses without a look at the idempotency key. A block is not kept under the key, so a
   * delayed attempt still runs once it is lifted.
   */
  public boolean mayPrecedeKey() {
    return switch (this) {
      case CONFLICT, REJECTED, KEY_REUSED, HANDLER_FAILED -> false;
      case BAD_REQUEST, UNAUTHENTICATED, FORBIDDEN, NOT_FOUND, STALE_RECEIPT, TOO_LARGE -> true;
      case REVOKED, UNDER_REPAIR, OVERLOADED, UNAVAILABLE -> true;
    };
  }
}
