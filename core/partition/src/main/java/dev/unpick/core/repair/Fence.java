package dev.unpick.core.repair;

import dev.unpick.core.control.Directive;
import dev.unpick.core.history.History;
import dev.unpick.core.history.Terms;
import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Run;
import dev.unpick.model.store.Tables;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedSet;

/**
 * Keeps live actions off cells under repair, for as long as that is what the repair needs to end.
 *
 * <p>A key whose draft keeps growing can switch only if it is left alone until the frontier has
 * passed it. So it is fenced while the frontier is that near, which lapses by itself in an outage.
 * Where damage spreads between keys as fast as it is repaired, the coordinator has the fence
 * widened to every cell that is wrong or that the repair keeps changing. Losing either is safe.
 * Only the seals and the fence around a key that is switching must hold, and are stored.
 */
final class Fence {
  /** How near the clock the frontier must be for an overdue key to be fenced. */
  private static final long NEAR_MICROS = 150_000;

  /** A wide fence covers the cells that changed from this long before the frontier. */
  private static final long LATELY_MICROS = 5_000_000;

  /** A wide fence lasts this long without word from the coordinator: through its election. */
  private static final long LEASE_MICROS = 1_000_000;

  private static final int MAX_FENCED_KEYS = 1 << 16;
  private static final int MAX_SWITCHED_ROWS = 1 << 16;
  private static final long NARROW = 0;

  private final History history;
  private final Clock clock;
  private final OpenKeys keys;
  private final FenceAdmission fenceAdmission;
  private final Register<Position> frontier;
  private final Seal seal;

  /** The clock when it was widened. It is stored, or each new leader would let the waiting in. */
  private final Register<Long> widenedAt;

  /** The rows that have switched since then, oldest first. */
  private final LinkedHashMap<RowRef, Switched> switched = new LinkedHashMap<>();

  /** The keys that have had an action turned away since they last switched, oldest first. */
  private final SequencedSet<String> fenced = new LinkedHashSet<>();

  private final Register<Long> count;

  private long until;
  private boolean inherited;

  private record Switched(long cells, Position last) {}

  Fence(
      Clock clock,
      History history,
      Staging staging,
      int space,
      OpenKeys keys,
      Register<Position> frontier,
      FenceAdmission fenceAdmission) {
    this.fenceAdmission = fenceAdmission;
    this.history = history;
    this.clock = clock;
    this.keys = keys;
    this.frontier = frontier;
    widenedAt = staging.register(space, Tables.Epoch.FENCE_WIDENED_AT, Codec.NUMBER, NARROW);
    count = staging.register(space, Tables.Epoch.FENCE_COUNT, Codec.NUMBER, 0L);
    seal = new Seal(staging, space);
    inherited = isWidened();
  }

  Seal seal() {
    return seal;
  }

  void drive(Directive.Drive drive, long now) {
    if (drive.wideFence() != isWidened()) {
      widenedAt.set(drive.wideFence() ? Math.max(1, clock.read()) : NARROW);
      switched.clear();
    }
    until = now + LEASE_MICROS;
    inherited = false;
  }

  /**
   * How often a key has been fenced. It counts once an action is turned away, until it switches.
   */
  long count() {
    return count.get();
  }

  /**
   * Whether a live action has to wait.
   *
   * @param sealed a seal keeps it out
   * @param amended it is a call with an amendment that is not final yet
   * @param old the frontier has yet to pass the approval. No fence hurries that, so a request that
   *     only reads a cell which nobody writes is let in
   */
  boolean stops(
      Action action, Run run, Taint taint, boolean sealed, boolean amended, boolean old, long now) {
    boolean request = action.origin() instanceof Origin.Request;
    boolean narrow = (taint.delaysSwitch() || amended) && isFrontierNear();
    boolean wide =
        ((taint.isWrong() && !(request && old)) || amended || (request && taint.isCirculating()))
            && isWide(now);
    boolean stops =
        taint.meetsSwitch()
            || sealed
            || narrow
            || (wide && !(request && run.isDone() && fenceAdmission.pass(action, now)));
    if (stops && fenced.add(action.key())) {
      count.setLazily(count.get() + 1);
      if (fenced.size() > MAX_FENCED_KEYS) {
        fenced.removeFirst();
      }
    }
    return stops;
  }

  private boolean isWidened() {
    return widenedAt.get() != NARROW;
  }

  private boolean isWide(long now) {
    if (inherited) {
      inherited = false;
      until = now + LEASE_MICROS;
    }
    return isWidened() && now < until;
  }

  /** Whether the frontier is about to pass whatever runs now. */
  private boolean isFrontierNear() {
    return clock.read() - frontier.get().clock() < NEAR_MICROS;
  }

  void switched(RowRef row, long cells, Position last) {
    fenced.remove(RowRef.partitionKey(row.key()));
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
    Position since = Position.max(seal.order(), Position.before(widenedAt.get() - LATELY_MICROS));
    return history.next(Terms.row(row), Terms.writes(cell), since) != null;
  }
}
