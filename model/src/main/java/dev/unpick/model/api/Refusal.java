package dev.unpick.model.api;

import dev.unpick.model.ActionId;
import java.util.Optional;

/**
 * A {@link Reply.Refused}, thrown. It has no stack trace unless asked, as refusals are ordinary.
 */
public class Refusal extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient Reply.Refused refusal;

  public Refusal(Problem problem, String detail) {
    this(Reply.refuse(problem, detail), false);
  }

  public Refusal(Reply.Refused refusal) {
    this(refusal, false);
  }

  protected Refusal(Reply.Refused refusal, boolean withStackTrace) {
    super(refusal.detail(), null, false, withStackTrace);
    this.refusal = refusal;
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
