package dev.unpick.core.coordinator;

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

  private boolean losing;

  private Sighting longAgo = Sighting.NONE;
  private Sighting latest = Sighting.NONE;
  private long movedAt;
  private long usefulAt;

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
    return losing && latest.at - usefulAt < OUTAGE_MICROS;
  }

  /**
   * Notes where the frontier is.
   *
   * @param futile the frontier waits for something that no fence can hurry, such as a silent
   *     partition
   * @param old the frontier is still before the repair began
   */
  void observe(long frontierClock, boolean futile, boolean old, long now) {
    var sighting = new Sighting(frontierClock, now);
    usefulAt = futile && usefulAt != 0 ? usefulAt : now;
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
