package dev.unpick.core.coordinator;

/**
 * Pauses live actions on rows under repair while the frontier gains too little on the clock. Leases
 * grow up to a cap, and then the gaps between them shrink. If the damage still spreads as fast as
 * it is repaired, a siege follows: leases without gaps, over every cell in which the damage is
 * circulating. Losing a fence is always safe.
 */
final class Fence {
  private static final long FIRST_LEASE_MICROS = 20_000;
  private static final long LEASE_CAP_MICROS = 150_000;
  private static final long FIRST_GAP_MICROS = 100_000;
  private static final long LEAST_GAP_MICROS = 12_000;

  /** A siege begins when the frontier has gained less than a quarter of this, in this time. */
  private static final long PATIENCE_MICROS = 2_000_000;

  /** Long enough to last through an election of the coordinator. */
  private static final long SIEGE_LEASE_MICROS = 1_000_000;

  /** A frontier that has stood still for this long is stuck, not slow. */
  private static final long STALL_MICROS = 300_000;

  private long lease = FIRST_LEASE_MICROS;
  private long gap = FIRST_GAP_MICROS;
  private int number;
  private long until;
  private boolean siege;
  private Sighting last = Sighting.NONE;
  private Sighting longAgo = Sighting.NONE;
  private Sighting considered = Sighting.NONE;
  private long movedAt;

  /** Where the frontier was at a time. */
  private record Sighting(long frontierClock, long at) {
    static final Sighting NONE = new Sighting(0, 0);

    /** How much the frontier has gained on the clock since. */
    long gainBy(Sighting later) {
      return (later.frontierClock - frontierClock) - (later.at - at);
    }
  }

  /** A siege outlasts the leader that began it. */
  Fence(boolean siege) {
    this.siege = siege;
  }

  /** The last fence's number, or 0. */
  int number() {
    return number;
  }

  long remainingMicros(long now) {
    return Math.max(0, until - now);
  }

  boolean isSiege() {
    return siege;
  }

  /**
   * Returns whether a fence begins.
   *
   * @param futile the frontier waits for something that no fence can hurry, such as a silent
   *     partition
   * @param old the frontier is still before the repair began. That damage is finite, so only a
   *     siege helps, by keeping a backlog from growing
   */
  boolean consider(long frontierClock, boolean futile, boolean old, long now) {
    var sighting = new Sighting(frontierClock, now);
    weighSiege(sighting, futile, old);
    if (siege) {
      return !futile
          && remainingMicros(now) < SIEGE_LEASE_MICROS - LEASE_CAP_MICROS
          && begin(SIEGE_LEASE_MICROS, now);
    }
    if (now < Math.max(last.at, until) + gap) {
      return false;
    }
    boolean slow =
        !futile && !old && last.frontierClock != 0 && last.gainBy(sighting) < now - last.at;
    last = sighting;
    if (!slow) {
      gap = FIRST_GAP_MICROS;
      return false;
    }
    long length = lease;
    gap = lease >= LEASE_CAP_MICROS ? Math.max(LEAST_GAP_MICROS, gap / 2) : gap;
    lease = Math.min(LEASE_CAP_MICROS, 2 * lease);
    return begin(length, now);
  }

  private void weighSiege(Sighting sighting, boolean futile, boolean old) {
    long now = sighting.at;
    movedAt = sighting.frontierClock > considered.frontierClock ? now : movedAt;
    if (longAgo.frontierClock == 0) {
      longAgo = sighting;
    } else if (futile || now - movedAt > STALL_MICROS) {
      // An outage says nothing about the repair's speed, so its time does not count.
      longAgo = new Sighting(longAgo.frontierClock, longAgo.at + now - considered.at);
    } else if (now - longAgo.at >= PATIENCE_MICROS) {
      // Among live actions, gaining again may be the siege's own doing.
      siege = longAgo.gainBy(sighting) < PATIENCE_MICROS / 4 || (siege && !old);
      until = siege ? until : Math.min(until, now);
      longAgo = sighting;
    }
    considered = sighting;
  }

  private boolean begin(long length, long now) {
    number++;
    until = now + length;
    return true;
  }
}
