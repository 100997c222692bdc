package dev.unpick.core.reach;

import dev.unpick.core.flow.Fields;
import dev.unpick.core.history.Terms;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Follows a reach through one key's actions, in position order. An action that could still change
 * is held, and from there on so is all that its handler may write.
 */
public final class HeldCells {
  private final Exposure exposure;
  private final Map<RowRef, Long> rows = new HashMap<>();
  private Fields fields;

  /** Unless it is to be shown all of the key's actions, it supposes the worst of the others. */
  public HeldCells(Exposure exposure, boolean wholeHistory) {
    this.exposure = exposure;
    fields = wholeHistory ? exposure.called : exposure.reached.plus(exposure.called);
  }

  /** By row, the cells of its own key on which a run depends. A scan reads a pretend row. */
  public static Map<RowRef, Long> readBy(Reads reads) {
    var cells = new LinkedHashMap<RowRef, Long>();
    reads.rows().forEach(read -> add(cells, read.row(), read.mask()));
    reads.guards().forEach(guard -> add(cells, guard.row(), Cells.bit(guard.cell())));
    reads.scans().forEach(it -> add(cells, Terms.range(it.table(), it.from()), Cells.EXISTENCE));
    return cells;
  }

  public static void add(Map<RowRef, Long> cells, RowRef row, long more) {
    cells.merge(row, more, (one, other) -> one | other);
  }

  /** The fields of which any cell is held. */
  public Fields fields() {
    Fields all = fields;
    for (var row : rows.entrySet()) {
      all = all.plus(row.getKey().table(), row.getValue());
    }
    return all;
  }

  /** Whether any of some cells could change before a position, up to which all has been taken. */
  public boolean holds(RowRef row, long cells, Position position) {
    return exposure.floor.isBefore(position)
        && ((fields.cells(row.table()) | rows.getOrDefault(row, 0L)) & cells) != 0;
  }

  /**
   * Takes the next action, with its draft on top, and returns whether it is held.
   *
   * @param parked its replay waits for an answer
   */
  public boolean take(Revised drafted, boolean parked) {
    Action action = drafted.action();
    if (!parked && (action.position().isBefore(exposure.floor) || !mayChange(drafted))) {
      return false;
    }
    if (action.handler().equals(Action.EDIT)) {
      LearnedReads.forEachEdited(action, drafted.current(), this::holdRow);
    } else if (!staysRefused(drafted)) {
      fields = fields.plus(exposure.flows.of(action.handler()).writes());
    }
    return true;
  }

  private static boolean staysRefused(Revised drafted) {
    return drafted.action().origin() instanceof Origin.Request
        && !drafted.action().run().isDone()
        && drafted.verdicts().entries().isEmpty();
  }

  private void holdRow(RowRef row, long cells) {
    add(rows, row, cells);
    add(rows, Terms.range(row.table(), row.key()), cells & Cells.EXISTENCE);
  }

  private boolean mayChange(Revised drafted) {
    Action action = drafted.action();
    Reads reads = drafted.current().reads();
    boolean asRecorded = drafted.revisions().isEmpty() && drafted.writes() == null;
    return (action.isErasure() && !fields().isEmpty())
        || (action.origin() instanceof Origin.Called && exposure.isCalled(action.handler()))
        || reads.remotes().stream()
            .anyMatch(read -> !(read.cited() && asRecorded) && exposure.mayChange(read))
        || readBy(reads).entrySet().stream()
            .anyMatch(read -> holds(read.getKey(), read.getValue(), action.position()));
  }
}
