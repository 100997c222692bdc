package dev.unpick.core.repair;

import dev.unpick.core.control.Directive;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;

/** The coordinator's fences as this partition has heard of them, and the cells that they cover. */
final class Fencing {
  /**
   * A siege covers the cells with two changed writes or more, from this long before the frontier.
   */
  private static final long LATELY_MICROS = 5_000_000;

  private final Drafts drafts;
  private int number;
  private long until;

  /** The end, unless there is a siege. */
  private Position besiegedFrom = Position.END;

  Fencing(Drafts drafts) {
    this.drafts = drafts;
  }

  void drive(Directive.Drive drive, long now) {
    if (drive.fence() != number) {
      number = drive.fence();
      until = now + drive.fenceMicros();
    }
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
      besieged |= drafts.nextChange(row, cell, change.successor()).equals(Position.END) ? 0 : cell;
    }
    return besieged;
  }
}
