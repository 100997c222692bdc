package dev.unpick.core.repair;

import dev.unpick.core.control.Directive;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;

/** The coordinator's fences as this partition has heard of them, and the cells that they cover. */
final class Fencing {
  /**
   * A siege covers the cells with two changed writes or more, from this long before the frontier.
   */
  private static final long LATELY_MICROS = 5_000_000;

  private final Parts parts;
  private final Drafts drafts;
  private int number;
  private long until;
  private long siegeClock;

  /** The end, unless there is a siege. */
  private Position besiegedFrom = Position.END;

  Fencing(Parts parts, Drafts drafts) {
    this.parts = parts;
    this.drafts = drafts;
  }

  void drive(Directive.Drive drive, long now) {
    if (drive.fence() != number) {
      number = drive.fence();
      until = now + drive.fenceMicros();
    }
    siegeClock = isSiege() ? siegeClock : parts.clock().read();
    besiegedFrom =
        drive.siege() ? Position.before(drive.frontier().clock() - LATELY_MICROS) : Position.END;
  }

  boolean isUp(long now) {
    return now < until;
  }

  boolean isSiege() {
    return !besiegedFrom.equals(Position.END);
  }

  /** Those of some cells that a siege covers, although their drafts may not differ now. */
  long besiegedCells(RowRef row, long cells) {
    long besieged = 0;
    for (long rest = isSiege() ? cells : 0; rest != 0; rest &= rest - 1) {
      long cell = Long.lowestOneBit(rest);
      Position change = drafts.nextChange(row, cell, besiegedFrom);
      boolean circulating = !drafts.nextChange(row, cell, change.successor()).equals(Position.END);
      besieged |= circulating && isStillWritten(row, cell) ? cell : 0;
    }
    return besieged;
  }

  /** Dense damage is slow to repair too, but if nobody writes its cells now, it does not grow. */
  private boolean isStillWritten(RowRef row, long cell) {
    Position last = parts.history().previous(Terms.row(row), Terms.writes(cell), Position.END);
    return last != null && last.clock() >= siegeClock - LATELY_MICROS;
  }
}
