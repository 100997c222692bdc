package dev.unpick.core.repair;

import dev.unpick.model.api.Problem;
import dev.unpick.model.history.Action;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The answer of {@link Repairs#admit}. */
public final class Admission {
  static final Admission CLEAN = new Admission(null, Map.of(), null);

  /** Rows that it met have just been given their repaired values. It may run again at once. */
  public static final Admission OVERTAKEN = refused(Problem.UNDER_REPAIR);

  private final @Nullable Problem refusal;
  private final Map<RepairAttempt, @Nullable Taint> taints;
  private final @Nullable RepairAttempt replayer;

  Admission(
      @Nullable Problem refusal,
      Map<RepairAttempt, @Nullable Taint> taints,
      @Nullable RepairAttempt replayer) {
    this.refusal = refusal;
    this.taints = taints;
    this.replayer = replayer;
  }

  static Admission refused(Problem problem) {
    return new Admission(problem, Map.of(), null);
  }

  public @Nullable Problem refusal() {
    return refusal;
  }

  /** See {@link LiveGuard#leavesToReplay}. */
  public boolean isLeftToReplay() {
    return replayer != null;
  }

  /** The call has been committed with no results. */
  public void replay(Action call) {
    taints.keySet().forEach(epoch -> epoch.guard().ran(call, null));
    Objects.requireNonNull(replayer).amendments().replay(call);
  }

  /** Queues the action in each epoch in which it met wrong values. */
  public void committed(Action action) {
    taints.forEach((epoch, taint) -> epoch.guard().ran(action, taint));
  }
}
