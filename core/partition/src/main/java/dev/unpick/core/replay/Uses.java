package dev.unpick.core.replay;

import dev.unpick.core.history.Schema;
import dev.unpick.core.history.Terms;
import dev.unpick.core.reach.HeldCells;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** The hashes of the actions and cells that some drafting has used. */
public final class Uses {
  /** Two repairs may both read a cell, or both add to it. Any other pair collides. */
  public enum Way {
    READ,
    ADD,
    SET
  }

  /** About what one row or action takes in memory. */
  private static final int ENTRY_BYTES = 96;

  private final Map<Way, Map<Long, Long>> used = new EnumMap<>(Way.class);
  private long bytes;

  /** By the hash of a row, its cells. An action counts as a row of one cell. */
  public Map<Long, Long> of(Way way) {
    return used.computeIfAbsent(way, _ -> new LinkedHashMap<>());
  }

  long bytes() {
    return bytes;
  }

  public Uses action(Way way, Position position) {
    return add(way, position.hash(), Cells.EXISTENCE);
  }

  public Uses cells(Way way, RowRef row, long cells) {
    return cells == 0 ? this : add(way, Terms.row(row), cells);
  }

  private Uses add(Way way, long hash, long cells) {
    bytes += of(way).containsKey(hash) ? 0 : ENTRY_BYTES;
    of(way).merge(hash, cells, (one, other) -> one | other);
    return this;
  }

  /** An insert or a delete counts as an add to the range that scans read. */
  void run(Run run, Schema schema) {
    HeldCells.readBy(run.reads()).forEach((row, cells) -> cells(Way.READ, row, cells));
    for (Write write : run.writes()) {
      RowRef row = write.row();
      cells(Way.READ, row, Cells.EXISTENCE);
      cells(Way.SET, row, write.setMask() & schema.cells(row.table()));
      cells(Way.ADD, row, write.addMask());
      cells(Way.ADD, Terms.range(row.table(), row.key()), write.setMask() & Cells.EXISTENCE);
    }
  }
}
