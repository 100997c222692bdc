package dev.unpick.lab.oracle;

import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.VerdictLog;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The earlier run that an action in doubt keeps: its last under the rulings that still stand.
 *
 * <p>The runs of a repair that is taken back never count. What a later repair would have made of
 * the action without it is in no replay, so there the record says which runs were passed over or
 * made again. {@link FallbackAudit} holds that to the promise.
 */
final class Fallback {
  private final Subject subject;
  private final Rulings rulings;
  private final List<Revision> all;

  /** The repairs whose runs the one that made its latest revision makes void. */
  final Set<Long> newlyVoid;

  Fallback(Subject subject, Rulings rulings) {
    this.subject = subject;
    this.rulings = rulings;
    all = subject.recorded().revisions();
    newlyVoid = all.isEmpty() ? Set.of() : Set.copyOf(all.getLast().voids());
  }

  /** What a repair had made void counts again once that is taken back itself. */
  Set<Long> allVoid() {
    var voided = new HashSet<Long>();
    for (Revision revision : all.reversed()) {
      if (!voided.contains(revision.repair())) {
        voided.addAll(revision.voids());
      }
    }
    for (int index = 0; index < all.size() - 1; index++) {
      long taker = rulings.verdicts.voiderOf(all.get(index).repair());
      if (taker != 0
          && rulings.order(taker) <= rulings.order(all.getLast().repair())
          && !outlasted(taker)) {
        voided.add(all.get(index).repair());
      }
    }
    return voided;
  }

  /**
   * Whether a take-back found the action's run still right, or kept by somebody who had seen it.
   */
  private boolean outlasted(long taker) {
    Revision found =
        all.stream()
            .filter(each -> rulings.order(each.repair()) <= rulings.order(taker))
            .reduce(all.getFirst(), (_, later) -> later);
    return found.repair() != taker
        && !found.run().isCancelled()
        && (ran(found) || !found.awaitsDecision());
  }

  static boolean ran(Revision revision) {
    Doubt doubt = revision.doubt();
    return !revision.run().isCancelled()
        && (doubt == null
            || doubt.cause() == Doubt.Cause.ROW_INCOMPLETE
            || doubt.cause() == Doubt.Cause.MAYBE_SLIPPED
            || doubt.cause() == Doubt.Cause.FIXED_BY_HAND);
  }

  /** Cancelled if there is none. The replay behind a question about a fix by hand may count. */
  Run run(boolean withHandFixes) {
    return all.isEmpty() ? subject.action().run() : source(withHandFixes).run();
  }

  /** The revision that has that run. It is of repair 0 if no repair made it. */
  Revision source(boolean withHandFixes) {
    Run first = subject.action().run();
    Revision source = Revision.of(0, first.input(), VerdictLog.NONE, first);
    Set<Long> voided = allVoid();
    String ranOn = first.input();
    String offered = ranOn;
    boolean withdrawn = false;
    boolean isAnother = false;
    for (int index = 0; index < all.size(); index++) {
      Revision revision = all.get(index);
      boolean isJudged = index == all.size() - 1;
      if (voided.contains(revision.repair())) {
        continue;
      }
      String next = isJudged ? subject.offered() : revision.offered();
      // A call that comes back with another input is another call, until it has its own again.
      if (next != null) {
        isAnother = !next.equals(ranOn) && (isAnother || (withdrawn && !next.equals(offered)));
        offered = next;
      }
      withdrawn = next == null && (withdrawn || index == 0 || all.get(index - 1).offered() != null);
      Doubt doubt = revision.doubt();
      if (!isJudged
          && ran(revision)
          && (withHandFixes || doubt == null || doubt.cause() != Doubt.Cause.FIXED_BY_HAND)) {
        source = revision;
        ranOn = offered;
        isAnother = false;
      }
      Revision again = revision.reworked();
      if (again != null && again.repair() == source.repair() && source.run().isDone()) {
        source = again;
      }
    }
    return isAnother ? Revision.of(0, null, VerdictLog.NONE, Run.CANCELLED) : source;
  }
}
