package dev.unpick.core.repair;

import dev.unpick.core.control.Guarding;
import dev.unpick.core.history.History;
import dev.unpick.core.history.Terms;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Reads;

/**
 * Only a call's sender knows whether it was an agent's. While that is away, the repair cannot find
 * out whether what its calls wrote is wrong. It goes by the index alone, which may only overstate.
 */
record AbsentCallers(History history, Guarding.Awaited absent) {
  /** Whether one has called a key, and any of some cells has been written, in the repair's time. */
  boolean mayHaveWritten(String key, Reads reads) {
    return absent.partitions().stream()
            .anyMatch(it -> history.hasLive(Terms.lane(it, key), Terms.PRESENT, absent.since() - 1))
        && (reads.rows().stream().anyMatch(it -> isWritten(it.row(), it.mask()))
            || reads.guards().stream().anyMatch(it -> isWritten(it.row(), Cells.bit(it.cell())))
            || reads.scans().stream()
                .anyMatch(it -> isWritten(Terms.range(it.table(), it.from()), Cells.EXISTENCE)));
  }

  private boolean isWritten(RowRef row, long cells) {
    return history.next(Terms.row(row), Terms.writes(cells), Position.before(absent.since()))
        != null;
  }
}
