package dev.unpick.core.replay;

import dev.unpick.model.Cells;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Call;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Tells whether mended code has made any difference to an action. */
final class Outcomes {
  private Outcomes() {}

  /** It has if it only read other cells, since later repairs go by those. */
  static boolean areSame(Action action, Revision one, Revision other) {
    return Objects.equals(one.offered(), other.offered())
        && Objects.equals(one.doubt(), other.doubt())
        && one.wouldSucceed() == other.wouldSucceed()
        && !(action.isRefusedRequest() && one.run().rewords(other.run()))
        && parts(one.run()).equals(parts(other.run()));
  }

  /** All that a run saw and did, without what depends on the order of its steps. */
  private static Set<Object> parts(Run run) {
    Set<Object> parts = results(run);
    parts.add(run.input());
    Reads reads = run.reads();
    parts.addAll(reads.guards());
    parts.addAll(reads.scans());
    reads.rows().forEach(read -> addCells(parts, read.row(), read.mask(), read.values()));
    reads
        .remotes()
        .forEach(read -> addCells(parts, read.with(0, Cells.EMPTY), read.mask(), read.values()));
    return parts;
  }

  /** All that it did. */
  static Set<Object> results(Run run) {
    var parts = new HashSet<Object>(run.serials());
    parts.add(List.of(run.status(), run.isDone() ? run.answer() : "", run.effects()));
    parts.add(run.calls().stream().map(Call::unplaced).toList());
    run.writes().forEach(write -> parts.add(write.effect()));
    return parts;
  }

  private static void addCells(Set<Object> parts, Object row, long mask, Cells values) {
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      parts.add(List.of(row, Cells.first(rest), values.get(Cells.first(rest))));
    }
  }
}
