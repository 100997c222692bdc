package dev.unpick.lab.simulate;

import dev.unpick.model.Hashes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * A seeded source of choices. Each part of a run has its own, so that parts do not shift others.
 */
final class Dice {
  private final SplittableRandom random;

  Dice(long seed, String part) {
    random = new SplittableRandom(Hashes.of(seed, part));
  }

  /** From 0, the bound excluded. */
  int below(int bound) {
    return random.nextInt(bound);
  }

  /** Both ends included. */
  int between(int low, int high) {
    return random.nextInt(low, high + 1);
  }

  boolean percent(int chance) {
    return below(100) < chance;
  }

  /** Like {@link #below}, with low numbers far more likely. */
  int skewed(int bound) {
    return below(below(bound) + 1);
  }

  /** A delay with a mean and a long tail. */
  long around(long meanMicros) {
    return 1 + (long) (random.nextExponential() * (double) meanMicros);
  }

  <T> T pick(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  <T> List<T> shuffled(List<T> items) {
    var copy = new ArrayList<>(items);
    Collections.shuffle(copy, random);
    return copy;
  }

  int oneOf(int... choices) {
    return choices[below(choices.length)];
  }
}
