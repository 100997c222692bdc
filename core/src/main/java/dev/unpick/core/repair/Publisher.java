package dev.unpick.core.repair;

import static dev.unpick.model.Value.Missing.ABSENT;

import dev.unpick.core.history.Terms;
import dev.unpick.core.outbox.Outbox;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Makes final drafts history, oldest first. After each one, the published history is consistent in
 * itself: every live value and before-image is the fold of the writes before it.
 */
final class Publisher {
  private final Desk desk;
  private final Parts parts;
  private final Outbox outbox;
  private final GuardWatch guards;

  Publisher(Desk desk, Outbox outbox, GuardWatch guards) {
    this.guards = guards;
    this.desk = desk;
    this.outbox = outbox;
    parts = desk.parts();
  }

  /** Publishes up to a number of drafts below the frontier. */
  void work(int limit, Position frontier, long now) {
    for (int done = 0; done < limit && !desk.growth().isFull(); done++) {
      Position position = desk.drafts().firstUnpublished();
      if (!position.isBefore(frontier)) {
        return;
      }
      long held = parts.staging().heldBytes();
      publish(position, Objects.requireNonNull(desk.drafts().get(position)), now);
      desk.growth().add(parts.staging().heldBytes() - held);
    }
  }

  private void publish(Position position, Draft draft, long now) {
    Revision revision = Objects.requireNonNull(draft.revision());
    Revised stored = Objects.requireNonNull(desk.action(position, draft.created()));
    Run before = stored.current();
    var writes = new ArrayList<Write>(revision.run().writes().size());
    for (Write write : revision.run().writes()) {
      writes.add(
          write.withBefore(
              write.dormant() ? Cells.EMPTY : image(write, before.write(write.row()), position)));
    }
    Run after = revision.run().withWrites(writes);
    Differences.forEachRow(before, after, (row, old, write) -> carry(row, old, write, position));
    parts.history().revise(stored.plus(revision.with(after)));
    parts.listings().add(stored.action(), stored.latest(), revision, !draft.forecasts().isEmpty());
    if (!before.effects().equals(after.effects())) {
      outbox.revised(
          stored.action(), before.effects(), after.effects(), revision.repair(), desk.epoch(), now);
    }
    desk.drafts().markPublished(position);
    desk.tallies().countPublished();
  }

  private Cells image(Write write, @Nullable Write old, Position position) {
    return Cells.gather(
        write.setMask() & parts.schema().cells(write.row().table()),
        cell ->
            old != null && old.sets(cell)
                ? old.before().get(cell)
                : parts.past().before(write.row(), cell, position));
  }

  /**
   * Carries a changed write to where its cells' values are next kept: a later set, or the live row.
   */
  private void carry(RowRef row, @Nullable Write old, @Nullable Write write, Position position) {
    long cells = Write.differences(old, write) & parts.schema().cells(row.table());
    if (cells == 0) {
      return;
    }
    desk.values().republished(row, cells);
    if ((cells & parts.schema().counters(row.table())) != 0) {
      parts.counters().mark(row, desk.epoch(), guards.swing(row));
    }
    if (write != null
        && write.isWholeRow()
        && parts.history().next(Terms.row(row), Terms.writes(Cells.ALL), position) == null) {
      // It is the row's last write and replaces all of it, so the stored row need not be read.
      parts.rows().put(row, write.values());
      return;
    }
    Position at = position;
    while (cells != 0 && (at = parts.history().nextSet(row, cells, at)) != null) {
      Revised later = Objects.requireNonNull(parts.history().get(at));
      var writes = new ArrayList<Write>();
      for (Write each : later.current().writes()) {
        if (each.row().equals(row)) {
          writes.add(each.withBefore(corrected(each.before(), cells & each.setMask(), old, write)));
          cells &= ~each.setMask();
        } else {
          writes.add(each);
        }
      }
      parts.history().revise(new Revised(later.action(), later.revisions(), writes));
    }
    if (cells != 0) {
      parts.rows().put(row, corrected(parts.rows().get(row), cells, old, write));
    }
  }

  /**
   * Only adds lie between the changed write and these values, so a counter moves by a difference.
   */
  private static Cells corrected(
      Cells kept, long cells, @Nullable Write old, @Nullable Write write) {
    return Cells.gather(
        cells | Cells.below(kept.width()),
        cell -> {
          Value value = kept.get(cell);
          if (!Cells.has(cells, cell)) {
            return value;
          }
          Write setter = old != null && old.sets(cell) ? old : write;
          Value base = setter == null ? ABSENT : setter.before().get(cell);
          Value was = old == null ? base : old.applyTo(cell, base);
          Value is = write == null ? base : write.applyTo(cell, base);
          boolean counter =
              value instanceof Value.Count
                  || was instanceof Value.Count
                  || is instanceof Value.Count;
          return counter ? value.plus(is.count() - was.count()) : is;
        });
  }
}
