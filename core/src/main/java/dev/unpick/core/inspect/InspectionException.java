package dev.unpick.core.inspect;

import dev.unpick.model.api.Problem;

/** A question or a decision that was refused. */
public final class InspectionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Problem problem;

  InspectionException(Problem problem, String detail) {
    super(detail);
    this.problem = problem;
  }

  public Problem problem() {
    return problem;
  }
}
