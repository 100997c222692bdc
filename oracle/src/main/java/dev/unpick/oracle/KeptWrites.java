package dev.unpick.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;

/** What becomes of a kept run's writes where their rows have come or gone. */
final class KeptWrites {
  private KeptWrites() {}

  /**
   * Writes to rows that are not there are dormant. Where the run created a row that is now there,
   * it sets only the fields that it filled in.
   */
  static Run inDoubt(Run kept, Run recorded, View rows) {
    if (kept.isCancelled()) {
      return Run.refused(Run.Status.FAILED, "", "", Reads.NONE);
    }
    var writes = new ArrayList<Write>();
    for (Write write : kept.writes()) {
      boolean exists = rows.row(write.row()).exists();
      if (exists && creates(write, kept, recorded)) {
        Cells fields = write.values().with(0, Value.Missing.ABSENT);
        long filled = fields.differences(Cells.EMPTY);
        long added = write.addMask() & filled;
        long touched = filled | write.addMask();
        if (touched != 0) {
          writes.add(new Write(write.row(), touched & ~added, added, fields, Cells.EMPTY, false));
        }
      } else {
        boolean dormant = write.setMask() != Cells.ALL && !exists;
        writes.add(
            new Write(
                write.row(),
                write.setMask(),
                write.addMask(),
                write.values(),
                Cells.EMPTY,
                dormant));
      }
    }
    return kept.withWrites(
        writes.stream()
            .flatMap(it -> CounterRange.within(it, rows.row(it.row())).stream())
            .toList());
  }

  /** An insert does, unless its run found the row there, or the recorded run replaced it. */
  private static boolean creates(Write write, Run kept, Run recorded) {
    Write first = recorded.write(write.row());
    return write.values().exists()
        && !Value.Flag.TRUE.equals(kept.reads().cell(write.row(), 0))
        && !(first != null && first.values().exists() && first.before().exists());
  }

  /** Kept results, with the writes as they were shown where those no longer lack a row. */
  static Run onRowsThatAreBack(Run kept, Run shown, View rows) {
    var writes = new ArrayList<Write>();
    for (Write write : kept.writes()) {
      writes.add(
          shown.writes().stream()
              .filter(it -> it.dormant() && it.row().equals(write.row()))
              .filter(it -> rows.row(it.row()).exists())
              .findFirst()
              .orElse(write));
    }
    return kept.withWrites(writes);
  }

  /** One reading of an insert that a keep may have made of an add, where nothing tells. */
  static Run withAddsOf(Run recorded, Run kept) {
    var writes = new ArrayList<Write>();
    for (Write write : kept.writes()) {
      Write first = recorded.write(write.row());
      if (first != null && write.isWholeRow() && write.addMask() == 0) {
        long added = first.adds() & write.values().differences(Cells.EMPTY);
        writes.add(new Write(write.row(), Cells.ALL, added, write.values(), write.before(), false));
      } else {
        writes.add(write);
      }
    }
    return kept.withWrites(writes);
  }

  /** After a keep, each dormant write makes a row of what it wrote. */
  static Run onceKept(Run results) {
    var writes = new ArrayList<Write>();
    for (Write write : results.writes()) {
      Cells row = write.values().with(0, Value.Flag.TRUE);
      writes.add(
          write.dormant() ? new Write(write.row(), Cells.ALL, 0, row, Cells.EMPTY, false) : write);
    }
    return results.withWrites(writes);
  }
}
