package dev.unpick.node;

/**
 * Notices a stretch of 10 s that went mostly to collecting a crowded heap. A collector can go on
 * like that for ever without an error. The stretch is judged as a whole, since a single look can be
 * off by a collection.
 */
final class Thrashing {
  private static final long LIMIT_MILLIS = 10_000;
  private static final double SHARE = 0.8;

  /** A process that was suspended in a collection has not collected for all of that time. */
  private static final long LONGEST_LOOK_MILLIS = 2_000;

  private long lookedAt;
  private long collectedAtLook;
  private long stretchMillis;
  private long collectingMillis;

  Thrashing(long nowMillis, long collectedMillis) {
    lookedAt = nowMillis;
    collectedAtLook = collectedMillis;
  }

  /**
   * Takes one look, and returns whether the limit has been reached.
   *
   * @param collectedMillis the time of all collections since the process started
   */
  boolean observe(long nowMillis, long collectedMillis, boolean crowded) {
    long elapsed = nowMillis - lookedAt;
    double weight = Math.min(1, (double) LONGEST_LOOK_MILLIS / Math.max(1, elapsed));
    stretchMillis += Math.round(elapsed * weight);
    collectingMillis += Math.round((collectedMillis - collectedAtLook) * weight);
    lookedAt = nowMillis;
    collectedAtLook = collectedMillis;
    if (!crowded || collectingMillis <= stretchMillis * SHARE) {
      stretchMillis = 0;
      collectingMillis = 0;
    }
    return stretchMillis >= LIMIT_MILLIS;
  }
}
