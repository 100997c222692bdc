package dev.unpick.core.repair;

import dev.unpick.core.control.Directive;
import dev.unpick.core.history.History;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Register;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import java.util.LinkedHashMap;

/**
 * Keeps live actions off cells under repair, for as long as that is what the repair needs to end.
 *
 * <p>A key whose draft keeps growing can switch only if it is left alone until the frontier has
 * passed it. So it is fenced while the frontier is that near, which lapses by itself in an outage.
 * Where damage spreads between keys as fast as it is repaired, the coordinator widens the fence to
 * every cell that the repair keeps changing. Losing a fence is always safe.
 */
final class Fence {
  /** How near the clock the frontier must be for an overdue key to be fenced. */
  private static final long NEAR_MICROS = 150_000;

  /** A wide fence covers the cells that changed from this long before the frontier. */
  private static final long LATELY_MICROS = 5_000_000;

  /** How long a new leader keeps up a wide fence without word from the coordinator. */
  private static final long INHERITED_MICROS = 500_000;

  private static final int MAX_SWITCHED_ROWS = 1 << 16;
  private static final long NARROW = 0;

  private final History history;
  private final Clock clock;
  private final OpenKeys keys;
  private final Register<Position> frontier;

  /** The clock when it was widened. It is stored, or each new leader would let the waiting in. */
  private final Register<Long> widenedAt;

  /** The rows that have switched since then, oldest first. */
  private final LinkedHashMap<RowRef, Switched> switched = new LinkedHashMap<>();

  private int number;
  private long until;
  private boolean inherited;

  private record Switched(long cells, Position last) {}

  Fence(Parts parts, int space, OpenKeys keys, Register<Position> frontier) {
    history = parts.history();
    clock = parts.clock();
    this.keys = keys;
    this.frontier = frontier;
    widenedAt = parts.staging().register(space, 's', Codec.NUMBER, NARROW);
    inherited = isWidened();
  }

  void drive(Directive.Drive drive, long now) {
    if (drive.siege() != isWidened()) {
      widenedAt.set(drive.siege() ? Math.max(1, clock.read()) : NARROW);
      switched.clear();
      until = 0;
      inherited = false;
    }
    if (drive.fence() != number) {
      number = drive.fence();
      until = Math.max(until, now + drive.fenceMicros());
    }
  }

  private boolean isWidened() {
    return widenedAt.get() != NARROW;
  }

  /** Whether it covers every cell under repair. */
  boolean isWide(long now) {
    if (inherited) {
      inherited = false;
      until = Math.max(until, now + INHERITED_MICROS);
    }
    return isWidened() && now < until;
  }

  /** Whether the frontier is about to pass whatever runs now. */
  boolean isFrontierNear() {
    return clock.read() - frontier.get().clock() < NEAR_MICROS;
  }

  void switched(RowRef row, long cells, Position last) {
    if (isWidened()) {
      Switched earlier = switched.remove(row);
      switched.put(row, new Switched(cells | (earlier == null ? 0 : earlier.cells), last));
      if (switched.size() > MAX_SWITCHED_ROWS) {
        switched.pollFirstEntry();
      }
    }
  }

  /** Those of some cells in which damage circulates, although they may be right just now. */
  long circulating(RowRef row, long cells) {
    if (!isWidened()) {
      return 0;
    }
    OpenKeys.Marked mark = keys.mark(row);
    Switched earlier = switched.get(row);
    long changed = mark == null ? 0 : mark.changed();
    if (earlier != null && earlier.last.clock() >= frontier.get().clock() - LATELY_MICROS) {
      changed |= earlier.cells;
    }
    long circulating = 0;
    for (long rest = cells & changed; rest != 0; rest &= rest - 1) {
      long cell = Long.lowestOneBit(rest);
      circulating |= isStillWritten(row, cell) ? cell : 0;
    }
    return circulating;
  }

  /** Dense damage is slow to repair too, but if nobody writes its cells now, it does not grow. */
  private boolean isStillWritten(RowRef row, long cell) {
    Position since = Position.before(widenedAt.get() - LATELY_MICROS);
    return history.next(Terms.row(row), Terms.writes(cell), since) != null;
  }
}
