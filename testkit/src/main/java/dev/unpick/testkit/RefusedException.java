package dev.unpick.testkit;

import dev.unpick.model.api.Refusal;
import dev.unpick.model.api.Reply;

/** A {@link TestCluster} refused a command. */
public final class RefusedException extends Refusal {
  private static final long serialVersionUID = 1;

  RefusedException(Reply.Refused refusal) {
    super(refusal, true);
  }

  @Override
  public String getMessage() {
    return problem() + ": " + super.getMessage();
  }
}
