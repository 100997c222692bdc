package dev.unpick.core.replay;

import dev.unpick.model.Cells;
import dev.unpick.model.Value;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import org.jspecify.annotations.Nullable;

/** What the recorded writes of an action under a doubt do, where their rows have come or gone. */
public final class KeptWrites {
  private KeptWrites() {}

  /** An insert that knowingly replaced a row does the same whatever is there, as does a delete. */
  static boolean dependsOnExistence(Write write) {
    return !write.isWholeRow() || (write.values().exists() && !write.before().exists());
  }

  /**
   * While nobody has decided, a write to a missing row waits, and an insert that meets a row sets
   * only the fields to which it gave values. Null if that leaves nothing to write.
   */
  static @Nullable Write undecided(Write write, boolean rowExists) {
    if (!write.isWholeRow() || !rowExists || !dependsOnExistence(write)) {
      boolean dormant = !write.isWholeRow() && !rowExists;
      return new Write(
          write.row(), write.setMask(), write.addMask(), write.values(), Cells.EMPTY, dormant);
    }
    long given = write.values().differences(Cells.EMPTY) & ~Cells.EXISTENCE;
    return given == 0
        ? null
        : new Write(write.row(), given, 0, write.values().only(given), Cells.EMPTY, false);
  }

  /**
   * Once it is kept, each write that waited creates its row, with only the fields that it wrote.
   */
  public static Run kept(Run run) {
    return run.withWrites(
        run.writes().stream().map(write -> write.dormant() ? creating(write) : write).toList());
  }

  private static Write creating(Write write) {
    Cells row = write.values().with(0, Value.Flag.TRUE);
    return new Write(write.row(), Cells.ALL, 0, row, Cells.EMPTY, false);
  }
}
