package dev.unpick.lab.oracle;

import dev.unpick.model.history.Doubt;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The earlier run that an action in doubt keeps: its last under the rulings that still stand. */
final class Fallback {
  private final Subject subject;
  private final Orders orders;

  /** The repairs whose runs the one that made its latest revision makes void. */
  final Set<Long> newlyVoid;

  Fallback(Subject subject, Orders orders) {
    this.subject = subject;
    this.orders = orders;
    int count = subject.recorded().revisions().size();
    newlyVoid = count == 0 ? Set.of() : voidedAt(count - 1);
  }

  /** What a repair had made void counts again once that is taken back itself. */
  Set<Long> allVoid() {
    var voided = new HashSet<Long>();
    List<Revision> all = subject.recorded().revisions();
    for (int index = all.size() - 1; index >= 0; index--) {
      if (!voided.contains(all.get(index).repair())) {
        voided.addAll(voidedAt(index));
      }
    }
    return voided;
  }

  /** Those of the newly void whose orders run a fact again. None do if it was in question. */
  Set<Long> rerun() {
    return ran(subject.earlier().standing()) ? newlyVoid : Set.of();
  }

  private Set<Long> voidedAt(int index) {
    List<Revision> all = subject.recorded().revisions();
    long repair = all.get(index).repair();
    long gone = orders.takenBackBy(repair);
    boolean amended = gone != 0 && orders.amends(gone, subject.id());
    var voided = new HashSet<Long>();
    for (int at = 0; at < index && (amended || orders.voidsAll(repair)); at++) {
      if (all.get(at).repair() == gone) {
        boolean hadSucceeded =
            at == 0 ? subject.action().run().isDone() : succeeds(all.get(at - 1));
        boolean letSucceed = succeeds(all.get(at)) && !hadSucceeded;
        boolean laterToo = ran(all.get(at)) && (letSucceed || at + 2 == index);
        voided.add(gone);
        for (int later = at + 1; laterToo && later < index; later++) {
          voided.add(all.get(later).repair());
          voided.addAll(voidedAt(later));
        }
      }
    }
    return voided;
  }

  static boolean ran(Revision revision) {
    Doubt doubt = revision.doubt();
    return !revision.run().isCancelled()
        && (doubt == null
            || doubt.cause() == Doubt.Cause.ROW_INCOMPLETE
            || doubt.cause() == Doubt.Cause.MAYBE_SLIPPED
            || doubt.cause() == Doubt.Cause.FIXED_BY_HAND);
  }

  private static boolean succeeds(Revision revision) {
    return ran(revision) && revision.run().isDone();
  }

  /** Cancelled if there is none. The replay behind a question about a fix by hand may count. */
  Run run(boolean withHandFixes) {
    List<Revision> all = subject.recorded().revisions();
    Run run = subject.action().run();
    if (all.isEmpty()) {
      return run;
    }
    var counted = new ArrayList<>(all.subList(0, all.size() - 1));
    Set<Long> voided = allVoid();
    counted.removeIf(revision -> voided.contains(revision.repair()));
    String offered = run.input();
    boolean withdrawn = false;
    for (Revision revision : counted) {
      if (revision.offered() == null) {
        withdrawn = true;
        continue;
      }
      run = withdrawn && !offered.equals(revision.offered()) ? Run.CANCELLED : run;
      withdrawn = false;
      offered = revision.offered();
      Doubt doubt = revision.doubt();
      if (ran(revision)
          && (withHandFixes || doubt == null || doubt.cause() != Doubt.Cause.FIXED_BY_HAND)) {
        run = revision.run();
      }
    }
    return withdrawn && !offered.equals(subject.offered()) ? Run.CANCELLED : run;
  }
}
