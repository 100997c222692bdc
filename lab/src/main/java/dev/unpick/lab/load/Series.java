package dev.unpick.lab.load;

import dev.unpick.model.Hashes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Evenly spaced items, such as orders, each of which goes through the same steps. */
public final class Series implements Schedule {
  private final long seed;
  private final long startMicros;
  private final double spacingMicros;
  private final long count;
  private final List<Delayed> steps = new ArrayList<>();

  /** The tasks of one step of one item. The random source is that step's own. */
  @FunctionalInterface
  public interface Step {
    void emit(long item, SplittableRandom random, Consumer<Task> out);
  }

  private record Delayed(long delayMicros, Step step) {}

  private Series(long seed, long startMicros, double spacingMicros, long count) {
    this.seed = seed;
    this.startMicros = startMicros;
    this.spacingMicros = spacingMicros;
    this.count = count;
  }

  /** A number of items that begin within a span. */
  public static Series of(long seed, long count, Span span) {
    return new Series(seed, span.fromMicros(), span.micros() / (double) Math.max(1, count), count);
  }

  /** Items without end. */
  public static Series atRate(long seed, double perSecond, long startMicros) {
    return new Series(seed, startMicros, 1e6 / perSecond, perSecond > 0 ? Long.MAX_VALUE : 0);
  }

  /** Makes each item one task. */
  public Series each(BiFunction<Long, SplittableRandom, Task> task) {
    return then(Duration.ZERO, (item, random, out) -> out.accept(task.apply(item, random)));
  }

  /** Adds a step, this long after the item's last one. Call it only while setting up. */
  public Series then(Duration gap, Step step) {
    long previous = steps.isEmpty() ? 0 : steps.getLast().delayMicros();
    steps.add(new Delayed(previous + TimeUnit.MICROSECONDS.convert(gap), step));
    return this;
  }

  @Override
  public void between(long fromMicros, long toMicros, Sink sink) {
    for (Delayed delayed : steps) {
      long origin = startMicros + delayed.delayMicros();
      long stepSeed = Hashes.of(seed, delayed.delayMicros());
      long end = itemsBefore(toMicros - origin);
      for (long item = itemsBefore(fromMicros - origin); item < end; item++) {
        long due = Math.clamp(origin + (long) (item * spacingMicros), fromMicros, toMicros - 1);
        var random = new SplittableRandom(Hashes.of(stepSeed, item));
        delayed.step().emit(item, random, task -> sink.accept(due, task));
      }
    }
  }

  private long itemsBefore(long elapsedMicros) {
    return Math.clamp((long) Math.ceil(elapsedMicros / spacingMicros), 0, count);
  }
}
