package dev.unpick.client;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import java.util.Optional;

/**
 * A request was refused. After {@link Problem#UNAVAILABLE} its outcome is unknown: send it again
 * under the same idempotency key to find out. It has no stack trace, since refusals are ordinary.
 */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Reply.Refused refusal;

  public RefusedException(Reply.Refused refusal) {
    super(refusal.detail(), null, false, false);
    this.refusal = refusal;
  }

  public RefusedException(Problem problem, String detail) {
    this(Reply.refuse(problem, detail));
  }

  public Reply.Refused refusal() {
    return refusal;
  }

  public Problem problem() {
    return refusal.problem();
  }

  /** The action, if the refusal was recorded. */
  public Optional<ActionId> action() {
    return Optional.ofNullable(refusal.action());
  }

  @Override
  public String getMessage() {
    return refusal.detail();
  }
}
