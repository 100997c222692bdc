package dev.unpick.core.outbox;

/** One partition's share of a kind's rate limit, and the pauses that its receiver asks for. */
final class RateLimiter {
  /** How much unused time may be made up for: enough to bridge the gap between two ticks. */
  private static final long BURST_MICROS = 20_000;

  /** One answer stops the kind for this long at most. Its own effect waits as long as it asks. */
  private static final long MAX_PAUSE_MICROS = 60_000_000;

  private double intervalMicros;

  /** The time that must pass before the next request. Below zero, it is time in hand. */
  private double debtMicros;

  private long lastMicros;

  void limitTo(double requestsPerSecond) {
    intervalMicros = 1e6 / requestsPerSecond;
  }

  boolean allows(long now) {
    advance(now);
    return debtMicros <= 0;
  }

  void spend(long now) {
    advance(now);
    debtMicros += intervalMicros;
  }

  void pause(long micros, long now) {
    if (micros > 0) {
      advance(now);
      debtMicros = Math.max(debtMicros, (double) Math.min(micros, MAX_PAUSE_MICROS));
    }
  }

  /** Counts only time that passes, so a clock that is set back stops nothing. */
  private void advance(long now) {
    debtMicros = Math.max(debtMicros - (double) Math.max(0, now - lastMicros), -BURST_MICROS);
    lastMicros = now;
  }
}
