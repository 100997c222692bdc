package dev.unpick.core.replay;

import dev.unpick.core.exec.Reproduction;
import dev.unpick.core.exec.Source;
import dev.unpick.core.history.Add;
import dev.unpick.model.Cells;
import dev.unpick.model.Limits;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the recorded writes of an action under a doubt do, where their rows have come or gone. */
public final class KeptWrites {
  private KeptWrites() {}

  /** A kept run with what it writes to these rows. Its reads are only what that depends on. */
  static Run onRows(Run kept, Source source, ReplayContext replayContext) {
    return onRows(kept.withWrites(of(kept, source, replayContext)), source);
  }

  /** The same for results that a repair has published. */
  static Run onRows(Run kept, Source source) {
    var writes = new ArrayList<Write>();
    var existence = new ArrayList<Reads.Local>();
    var ranges = new ArrayList<Reads.Guard>();
    for (Write write : kept.writes()) {
      Cells cells = Cells.EMPTY;
      if (dependsOnExistence(write)) {
        cells = Cells.of(source.cell(write.row(), 0));
        existence.add(new Reads.Local(write.row(), Cells.EXISTENCE, cells));
      }
      Write undecided = undecided(write, cells.exists());
      undecided = undecided == null ? null : withinRange(undecided, source, ranges);
      if (undecided != null) {
        writes.add(undecided);
      }
    }
    return kept.withWrites(writes)
        .withReads(kept.input(), new Reads(existence, ranges, List.of(), List.of()));
  }

  /** The writes of a run. An insert that may lack its notes gets them if its row has come back. */
  private static List<Write> of(Run run, Source source, ReplayContext replayContext) {
    for (Write write : run.writes()) {
      if (write.isWholeRow()
          && write.addMask() == 0
          && dependsOnExistence(write)
          && source.cell(write.row(), 0).equals(Value.Flag.TRUE)) {
        return Reproduction.annotated(
            replayContext.setting.executor(),
            replayContext.action,
            replayContext.loadOwn(run.input()),
            run,
            replayContext.source);
      }
    }
    return run.writes();
  }

  /** An insert that knowingly replaced a row does the same whatever is there, as does a delete. */
  private static boolean dependsOnExistence(Write write) {
    return !write.isWholeRow() || (write.values().exists() && !write.before().exists());
  }

  /**
   * While nobody has decided, a write to a missing row waits, and an insert that meets a row sets
   * only the fields that it named, and adds what it added. Null if that leaves nothing to write.
   */
  private static @Nullable Write undecided(Write write, boolean rowExists) {
    if (!write.isWholeRow() || !rowExists || !dependsOnExistence(write)) {
      boolean dormant = !write.isWholeRow() && !rowExists;
      return new Write(
          write.row(), write.setMask(), write.addMask(), write.values(), Cells.EMPTY, dormant);
    }
    long given = (write.values().differences(Cells.EMPTY) | write.emptied()) & ~Cells.EXISTENCE;
    long added = write.addMask() & ~write.emptied();
    return given == 0
        ? null
        : new Write(
            write.row(), given & ~added, added, write.values().only(given), Cells.EMPTY, false);
  }

  /**
   * Leaves out the adds that would take a counter out of its range, since many of those would wrap
   * it. Null if that leaves nothing to write.
   *
   * @param guards gets what that depends on
   */
  private static @Nullable Write withinRange(Write write, Source source, List<Reads.Guard> guards) {
    long adds = write.addMask();
    for (Add add : Add.of(write)) {
      if (Math.abs(add.amount()) > Limits.UNCHECKED_ADD) {
        long edge =
            add.amount() > 0 ? Limits.COUNTER - add.amount() + 1 : -Limits.COUNTER - add.amount();
        boolean reached = source.atLeast(add.row(), add.cell(), edge);
        guards.add(new Reads.Guard(add.row(), add.cell(), edge, reached));
        adds &= reached == (add.amount() > 0) ? ~Cells.bit(add.cell()) : Cells.ALL;
      }
    }
    long cells = write.setMask() | adds;
    return cells == 0
        ? null
        : new Write(
            write.row(),
            write.setMask(),
            adds,
            write.values().only(cells),
            write.before(),
            write.dormant());
  }

  /**
   * Once it is kept, each write that waited creates its row, with only the fields that it wrote.
   */
  public static Run kept(Run run) {
    return run.withWrites(
        run.writes().stream().map(write -> write.dormant() ? creating(write) : write).toList());
  }

  /** Gives its notes to each insert that is just what a keep makes of a run's write. */
  static Run noted(Run results, Run run) {
    var writes = new ArrayList<Write>();
    for (Write write : results.writes()) {
      Write own = run.write(write.row());
      Write noted = own == null || own.isWholeRow() ? write : creating(own);
      writes.add(noted.effect().equals(write.effect()) ? noted : write);
    }
    return results.withWrites(writes);
  }

  private static Write creating(Write write) {
    Cells row = write.values().with(0, Value.Flag.TRUE);
    long filled = row.differences(Cells.EMPTY);
    // It is noted as an insert is, since a hold may take it to a row that has come back.
    long notes = (write.addMask() & filled) | (write.setMask() & ~filled);
    return new Write(write.row(), Cells.ALL, notes, row, Cells.EMPTY, false);
  }
}
