package dev.unpick.testkit;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** A fake clock in microseconds, and what is due on it. Ties run in the order of scheduling. */
public final class Timeline {
  /** 2030-01-01T00:00:00Z. */
  public static final long START_MICROS = 1_893_456_000_000_000L;

  private record Event(long at, long number, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return at != other.at ? Long.compare(at, other.at) : Long.compare(number, other.number);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long now = START_MICROS;
  private long scheduled;

  public long now() {
    return now;
  }

  public void after(long delayMicros, Runnable task) {
    events.add(new Event(now + delayMicros, scheduled++, task));
  }

  /** Runs events until a condition holds, and returns false if the time ran out first. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    long deadline = now + TimeUnit.MICROSECONDS.convert(limit);
    while (!condition.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.at > deadline) {
        now = Math.max(now, deadline);
        return false;
      }
      events.remove();
      now = Math.max(now, next.at);
      next.task.run();
    }
    return true;
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Moves the clock at once, as if every process had been paused. Days cost nothing. */
  public void jump(Duration duration) {
    now += TimeUnit.MICROSECONDS.convert(duration);
  }
}
