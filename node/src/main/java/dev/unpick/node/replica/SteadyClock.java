package dev.unpick.node.replica;

import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Wall time that never jumps. It starts at the system clock, runs on the monotonic one, and drifts
 * towards the system clock by at most a hundredth of the time that passes. A jump forwards would
 * expire history, keys and receipts, and could never be taken back, because positions only rise.
 */
final class SteadyClock implements InstantSource {
  private static final Logger LOG = LoggerFactory.getLogger(SteadyClock.class);

  private static final long SLEW_DIVISOR = 100;
  private static final long COMPARE_EVERY_MICROS = 1_000_000;
  private static final long WARN_AT_MICROS = 5_000_000;

  private final InstantSource system;
  private final LongSupplier monotonicNanos;
  private volatile Anchor anchor;

  /** The last comparison with the system clock, and how far that was ahead. */
  private record Anchor(long nanos, long micros, long errorMicros) {
    long microsAfter(long elapsed) {
      long slew = elapsed / SLEW_DIVISOR;
      return micros + elapsed + Math.clamp(errorMicros, -slew, slew);
    }
  }

  SteadyClock(InstantSource system, LongSupplier monotonicNanos) {
    this.system = system;
    this.monotonicNanos = monotonicNanos;
    anchor = new Anchor(monotonicNanos.getAsLong(), systemMicros(), 0);
  }

  /** Each turn of each replica asks, so it seldom takes a lock. */
  long micros() {
    Anchor last = anchor;
    long elapsed = microsSince(last);
    return elapsed < COMPARE_EVERY_MICROS ? last.microsAfter(elapsed) : compare();
  }

  private synchronized long compare() {
    Anchor last = anchor;
    long elapsed = microsSince(last);
    long now = last.microsAfter(elapsed);
    if (elapsed >= COMPARE_EVERY_MICROS) {
      long error = systemMicros() - now;
      if (Math.abs(error - last.errorMicros) > WARN_AT_MICROS) {
        LOG.warn("The system clock jumped. It is now {} ms ahead of this node's", error / 1000);
      }
      anchor = new Anchor(last.nanos + elapsed * 1000, now, error);
    }
    return now;
  }

  private long microsSince(Anchor last) {
    return (monotonicNanos.getAsLong() - last.nanos) / 1000;
  }

  @Override
  public Instant instant() {
    return Instant.EPOCH.plus(micros(), ChronoUnit.MICROS);
  }

  private long systemMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, system.instant());
  }
}
