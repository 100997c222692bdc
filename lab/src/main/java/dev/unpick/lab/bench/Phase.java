package dev.unpick.lab.bench;

import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Span;
import java.time.Duration;

/**
 * A stretch of history.
 *
 * @param gap the least time between one of its tasks and another that depends on it
 */
public record Phase(String name, Schedule schedule, Span span, Duration gap) {
  Phase with(Schedule more) {
    return new Phase(name, Schedule.all(schedule, more), span, gap);
  }
}
