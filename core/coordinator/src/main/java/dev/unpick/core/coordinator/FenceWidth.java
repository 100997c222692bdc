package dev.unpick.core.coordinator;

import java.util.HashSet;
import java.util.Set;

/**
 * Decides whether the partitions' fences must be wide, which is when damage spreads about as fast
 * as it is repaired. Only the frontier shows that, so no partition can tell by itself.
 */
final class FenceWidth {
  /** Fences widen when the frontier has gained less than a quarter of this, in this time. */
  private static final long PATIENCE_MICROS = 2_000_000;

  /** A frontier that has stood still for this long is stuck, not slow. */
  private static final long STALL_MICROS = 300_000;

  /** A wide fence lasts through an election, but not through a longer outage. */
  private static final long OUTAGE_MICROS = 1_000_000;

  /** After this many outages in a row, partitions are taking turns to be down. */
  private static final int TURNS = 3;

  private static final long LONGEST_TURN_MICROS = 300_000_000;

  private boolean losing;

  /** How many outages have ended with no steady progress in between, and the longest of them. */
  private int outages;

  private long longestOutage;
  private long outageEndedAt;
  private Sighting longAgo = Sighting.NONE;
  private Sighting latest = Sighting.NONE;
  private long movedAt;
  private long usefulAt;
  private long futileAt;

  /** The partitions that have been silent ever since the frontier moved, or a turn ended. */
  private final Set<Integer> away = new HashSet<>();

  private long awaySince;

  /** Where the frontier was at a time. */
  private record Sighting(long frontierClock, long at) {
    static final Sighting NONE = new Sighting(0, 0);

    /** How much the frontier has gained on the clock since. */
    long gainBy(Sighting later) {
      return (later.frontierClock - frontierClock) - (later.at - at);
    }
  }

  /** Starts from what the last leader had found. */
  FenceWidth(boolean losing) {
    this.losing = losing;
  }

  /** Whether the repair loses to live traffic unless fences are wide. */
  boolean isLosing() {
    return losing;
  }

  boolean isWide() {
    return losing && (latest.at - usefulAt < OUTAGE_MICROS || isTakingTurns());
  }

  /**
   * The frontier is then always a turn behind, so a key that is written in every turn would never
   * switch. An outage that lasts much longer than the others is no turn.
   */
  boolean isTakingTurns() {
    return outages >= TURNS
        && latest.at - awaySince < Math.min(2 * longestOutage, LONGEST_TURN_MICROS);
  }

  /** Where partitions owe each other messages, the frontier moves only in every other turn. */
  private void countOutages(boolean moved, Set<Integer> silent, long now) {
    boolean allAreBack = away.retainAll(silent) && away.isEmpty();
    boolean ends = moved || allAreBack;
    if (ends && awaySince != 0 && now - awaySince >= OUTAGE_MICROS && futileAt > awaySince) {
      outages++;
      longestOutage = Math.max(longestOutage, now - awaySince);
      outageEndedAt = now;
      losing |= outages >= TURNS;
    } else if (moved && now - outageEndedAt >= PATIENCE_MICROS) {
      outages = 0;
      longestOutage = 0;
    }
    awaySince = ends || awaySince == 0 ? now : awaySince;
    if (moved || away.isEmpty()) {
      away.addAll(silent);
    }
  }

  /**
   * Notes where the frontier is.
   *
   * @param futile the frontier waits for something that no fence can hurry, such as a silent
   *     partition
   * @param old the frontier is still before the repair began
   */
  void observe(long frontierClock, Set<Integer> silent, boolean futile, boolean old, long now) {
    var sighting = new Sighting(frontierClock, now);
    usefulAt = futile && usefulAt != 0 ? usefulAt : now;
    countOutages(frontierClock > latest.frontierClock, silent, now);
    futileAt = futile ? now : futileAt;
    movedAt = frontierClock > latest.frontierClock ? now : movedAt;
    if (longAgo.frontierClock == 0) {
      longAgo = sighting;
    } else if (futile || now - movedAt > STALL_MICROS) {
      // An outage says nothing about the repair's speed, so its time does not count.
      longAgo = new Sighting(longAgo.frontierClock, longAgo.at + now - latest.at);
    } else if (now - longAgo.at >= PATIENCE_MICROS) {
      // Among live actions, gaining again may be the fence's own doing.
      losing = longAgo.gainBy(sighting) < PATIENCE_MICROS / 4 || (losing && !old);
      longAgo = sighting;
    }
    latest = sighting;
  }
}
