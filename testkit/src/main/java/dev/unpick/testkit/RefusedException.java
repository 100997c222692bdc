package dev.unpick.testkit;

import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;

/** A {@link TestCluster} refused a command. */
public final class RefusedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Problem problem;

  RefusedException(Reply.Refused refusal) {
    super(refusal.problem() + ": " + refusal.detail());
    problem = refusal.problem();
  }

  public Problem problem() {
    return problem;
  }
}
