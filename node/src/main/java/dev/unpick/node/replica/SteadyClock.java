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
  private long anchorNanos;
  private long anchorMicros;
  private long errorMicros;

  SteadyClock(InstantSource system, LongSupplier monotonicNanos) {
    this.system = system;
    this.monotonicNanos = monotonicNanos;
    anchorNanos = monotonicNanos.getAsLong();
    anchorMicros = systemMicros();
  }

  synchronized long micros() {
    long elapsed = (monotonicNanos.getAsLong() - anchorNanos) / 1000;
    long slew = elapsed / SLEW_DIVISOR;
    long now = anchorMicros + elapsed + Math.clamp(errorMicros, -slew, slew);
    if (elapsed >= COMPARE_EVERY_MICROS) {
      long error = systemMicros() - now;
      if (Math.abs(error - errorMicros) > WARN_AT_MICROS) {
        LOG.warn("The system clock jumped. It is now {} ms ahead of this node's", error / 1000);
      }
      anchorNanos += elapsed * 1000;
      anchorMicros = now;
      errorMicros = error;
    }
    return now;
  }

  @Override
  public Instant instant() {
    return Instant.EPOCH.plus(micros(), ChronoUnit.MICROS);
  }

  private long systemMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, system.instant());
  }
}
