package dev.unpick.core.repair;

import dev.unpick.core.history.History;
import dev.unpick.core.history.Schema;
import dev.unpick.core.history.Terms;
import dev.unpick.core.reach.HeldCells;
import dev.unpick.core.replay.Message;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.Map;

/**
 * What one attempt cannot let another do that overtakes it. The other may use a cell that this one
 * has changed only while that is unpublished, and only where this one can still draft again. Adds
 * commute, so both may move a counter that nothing checks.
 *
 * <p>Each method takes the position before which this attempt is settled.
 */
record Collisions(
    History history,
    Schema schema,
    Rulings rulings,
    Drafts drafts,
    OpenKeys keys,
    RepairQueue queue,
    Traces traces) {

  /** The other has judged an action, and has it with these runs before and after. */
  boolean ofAction(Action action, Run before, Run after, Position settled) {
    Position position = action.position();
    boolean isSettled = position.isBefore(settled);
    return (isSettled && hasBusinessWith(action))
        || ofRun(before, position, isSettled)
        || ofRun(after, position, isSettled);
  }

  /** A change of the other's has reached a position at which it has no action. */
  boolean ofPlace(Position position, Position settled) {
    return position.isBefore(settled) && drafts.lists(position);
  }

  private boolean hasBusinessWith(Action action) {
    Position position = action.position();
    return drafts.lists(position)
        || queue.offer(position) != null
        || rulings.name(action)
        || traces.mayHaveAmendedCallsOf(position)
        || traces.mayHaveTold(RowRef.answerOf(position), Cells.below(2));
  }

  private boolean ofRun(Run run, Position position, boolean isSettled) {
    Map<RowRef, Long> used = HeldCells.readBy(run.reads());
    for (Write write : run.writes()) {
      RowRef row = write.row();
      long set = write.setMask() & schema.cells(row.table());
      if (isSettled && traces.mayHaveTold(row, set | write.addMask())) {
        return true;
      }
      HeldCells.add(used, row, Cells.EXISTENCE | set | guarded(row, write.addMask(), position));
    }
    return used.entrySet().stream().anyMatch(it -> ofCells(it.getKey(), it.getValue(), isSettled));
  }

  /** Two shifts together may flip a guard that neither reaches alone. */
  private long guarded(RowRef row, long counters, Position after) {
    long guarded = 0;
    for (long rest = counters; rest != 0; rest &= rest - 1) {
      if (history.next(Terms.guards(row, Cells.first(rest)), Cells.ALL, after) != null) {
        guarded |= Long.lowestOneBit(rest);
      }
    }
    return guarded;
  }

  /** Any of the other's actions after the read point may use the answer. */
  boolean ofAsk(Message.Ask ask, Position settled) {
    RowRef row = ask.row();
    return row.table() == RowRef.ANSWERS
        ? drafts.lists(Position.parse(row.key()))
        : ofCells(row, ask.answered(schema), ask.point().isBefore(settled));
  }

  private boolean ofCells(RowRef row, long cells, boolean isSettled) {
    OpenKeys.Marked mark = keys.mark(row);
    return (mark != null
            && (mark.changed() & cells) != 0
            && (isSettled || mark.key().progress.switching()))
        || traces.mayHaveSwitched(row, cells);
  }
}
