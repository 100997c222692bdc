package dev.unpick.lab.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;

/** Kinds of task, each drawn with a fixed weight. */
public final class Mix {
  private final List<Function<SplittableRandom, Task>> slots = new ArrayList<>();

  /** Call it only while setting up. */
  public Mix with(int weight, Function<SplittableRandom, Task> kind) {
    slots.addAll(Collections.nCopies(weight, kind));
    return this;
  }

  public Task draw(SplittableRandom random) {
    return slots.get(random.nextInt(slots.size())).apply(random);
  }

  /** Makes each item of a series one task from this mix. */
  public Series over(Series series) {
    return series.each((_, random) -> draw(random));
  }
}
