package dev.unpick.lab.load;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** A stretch of wall time, real or simulated, in microseconds since 1970. Its end is excluded. */
public record Span(long fromMicros, long toMicros) {
  public static long nowMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  public static Span starting(long fromMicros, Duration length) {
    return new Span(fromMicros, fromMicros + TimeUnit.MICROSECONDS.convert(length));
  }

  public static Span ending(long toMicros, Duration length) {
    return new Span(toMicros - TimeUnit.MICROSECONDS.convert(length), toMicros);
  }

  /** From a moment until now. */
  public static Span since(long fromMicros) {
    return new Span(fromMicros, nowMicros());
  }

  public Span shortenedBy(Duration margin) {
    return new Span(fromMicros, toMicros - TimeUnit.MICROSECONDS.convert(margin));
  }

  public boolean contains(long micros) {
    return fromMicros <= micros && micros < toMicros;
  }

  public boolean overlaps(Span other) {
    return fromMicros < other.toMicros && other.fromMicros < toMicros;
  }

  public long micros() {
    return toMicros - fromMicros;
  }

  /** Its length, to the millisecond. */
  public double seconds() {
    return Math.round(micros() / 1e3) / 1e3;
  }
}
