package dev.unpick.client;

import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;

/**
 * A request was refused. After {@link Problem#UNAVAILABLE} its outcome is unknown: send it again
 * under the same idempotency key to find out. It has no stack trace, since refusals are ordinary.
 */
public final class RefusedException extends Refusal {
  private static final long serialVersionUID = 1;

  public RefusedException(Reply.Refused refusal) {
    super(refusal, false);
  }

  public RefusedException(Problem problem, String detail) {
    super(problem, detail);
  }
}
