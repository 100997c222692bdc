package dev.unpick.core.repair;

import dev.unpick.core.control.Directive;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.Register;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;

/** The coordinator's fences as this partition has heard of them, and the cells that they cover. */
final class Fencing {
  /**
   * A siege covers the cells with two changed writes or more, from this long before the frontier.
   */
  private static final long LATELY_MICROS = 5_000_000;

  /** How long a new leader keeps up a siege without word from the coordinator. */
  private static final long INHERITED_MICROS = 500_000;

  private static final long NO_SIEGE = 0;

  private final Parts parts;
  private final Drafts drafts;
  private int number;
  private long until;

  /**
   * The clock when the siege began. It is stored, or each new leader would let the waiting clients
   * in.
   */
  private final Register<Long> siegeClock;

  private final Register<Position> frontier;
  private boolean inherited;

  Fencing(Parts parts, int space, Drafts drafts, Register<Position> frontier) {
    this.frontier = frontier;
    this.parts = parts;
    this.drafts = drafts;
    siegeClock = parts.staging().register(space, 's', Codec.NUMBER, NO_SIEGE);
    inherited = isSiege();
  }

  void drive(Directive.Drive drive, long now) {
    if (drive.siege() != isSiege()) {
      siegeClock.set(drive.siege() ? Math.max(1, parts.clock().read()) : NO_SIEGE);
      until = 0;
      inherited = false;
    }
    if (drive.fence() != number) {
      number = drive.fence();
      until = Math.max(until, now + drive.fenceMicros());
    }
  }

  boolean isUp(long now) {
    if (inherited) {
      inherited = false;
      until = Math.max(until, now + INHERITED_MICROS);
    }
    return now < until;
  }

  boolean isSiege() {
    return siegeClock.get() != NO_SIEGE;
  }

  /** Those of some cells that a siege covers, although their drafts may not differ now. */
  long besiegedCells(RowRef row, long cells) {
    long besieged = 0;
    for (long rest = isSiege() ? cells : 0; rest != 0; rest &= rest - 1) {
      long cell = Long.lowestOneBit(rest);
      Position change =
          drafts.nextChange(row, cell, Position.before(frontier.get().clock() - LATELY_MICROS));
      boolean circulating = !drafts.nextChange(row, cell, change.successor()).equals(Position.END);
      besieged |= circulating && isStillWritten(row, cell) ? cell : 0;
    }
    return besieged;
  }

  /** Dense damage is slow to repair too, but if nobody writes its cells now, it does not grow. */
  private boolean isStillWritten(RowRef row, long cell) {
    Position last = parts.history().previous(Terms.row(row), Terms.writes(cell), Position.END);
    return last != null && last.clock() >= siegeClock.get() - LATELY_MICROS;
  }
}
