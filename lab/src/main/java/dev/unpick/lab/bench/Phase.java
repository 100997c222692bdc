package dev.unpick.lab.bench;

import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Span;
import java.time.Duration;

/**
 * A stretch of history.
 *
 * @param gap the least time between one of its tasks and another that depends on it
 * @param uuidKeys whether its idempotency keys are random UUIDs, and not short numbers
 */
public record Phase(String name, Schedule schedule, Span span, Duration gap, boolean uuidKeys) {
  public Phase(String name, Schedule schedule, Span span, Duration gap) {
    this(name, schedule, span, gap, false);
  }

  Phase withUuidKeys() {
    return new Phase(name, schedule, span, gap, true);
  }

  Phase with(Schedule more) {
    return new Phase(name, Schedule.all(schedule, more), span, gap, uuidKeys);
  }
}
