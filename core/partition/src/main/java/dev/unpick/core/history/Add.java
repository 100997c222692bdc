package dev.unpick.core.history;

import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.List;

/** An amount that a run added to a counter. */
public record Add(RowRef row, int cell, long amount) {
  public static List<Add> of(Write write) {
    var adds = new ArrayList<Add>(0);
    for (long rest = write.dormant() ? 0 : write.adds(); rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      adds.add(new Add(write.row(), cell, write.values().get(cell).count()));
    }
    return adds;
  }

  /** With what the rows that it creates start with, since a replay may find those there. */
  public static List<Add> of(Run run) {
    var adds = new ArrayList<Add>(0);
    for (Write write : run.writes()) {
      adds.addAll(of(write));
      for (int cell = 1; write.isWholeRow() && cell < write.values().width(); cell++) {
        if (Write.amountOf(write, cell) != 0) {
          adds.add(new Add(write.row(), cell, Write.amountOf(write, cell)));
        }
      }
    }
    return adds;
  }

  public Add opposite() {
    return new Add(row, cell, -amount);
  }

  /** A read of its counter, among cells of its row. */
  public Reads.Local read(Cells cells) {
    return new Reads.Local(row, Cells.bit(cell), cells.only(Cells.bit(cell)));
  }
}
