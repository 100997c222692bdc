package dev.unpick.core.repair;

import dev.unpick.core.history.History;
import dev.unpick.core.history.Terms;
import dev.unpick.core.replay.Uses;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;

/** What one attempt cannot let another do that overtakes it. */
record Collisions(History history, UsedCells used, Rulings rulings, Drafts drafts) {
  /** One that an earlier release began may have used any cell. */
  boolean ofCells(UsedCells other) {
    return (rulings.count() > 0 && !used.isWhole()) || other.meets(used);
  }

  /** A change of the other's has reached a position, where it may have no action. */
  boolean ofPlace(Position position) {
    return drafts.lists(position);
  }

  /** A verdict's action is found by its position, so the other must not move it meanwhile. */
  boolean ofAction(Action action, Run before, Run after) {
    return rulings.haveVerdictOn(action)
        || ofAdds(before, action.position())
        || ofAdds(after, action.position());
  }

  private boolean ofAdds(Run run, Position position) {
    var uses = new Uses();
    for (Write write : run.writes()) {
      uses.cells(Uses.Way.ADD, write.row(), guarded(write.row(), write.addMask(), position));
    }
    return used.mayHaveAddedTo(uses);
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
}
