package dev.unpick.backup;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.stream.Stream;

/** Any commit time from the first to the second can be restored. */
public record Window(long earliestMicros, long latestMicros) {
  public boolean contains(long time) {
    return earliestMicros <= time && time <= latestMicros;
  }

  /** Without the times strictly between two. */
  Stream<Window> without(long after, long before) {
    return Stream.of(
            new Window(earliestMicros, Math.min(latestMicros, after)),
            new Window(Math.max(earliestMicros, before), latestMicros))
        .filter(part -> part.earliestMicros <= part.latestMicros);
  }

  static Instant instant(long micros) {
    return Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  public Instant earliest() {
    return instant(earliestMicros);
  }

  public Instant latest() {
    return instant(latestMicros);
  }

  @Override
  public String toString() {
    return earliest() + " to " + latest();
  }
}
