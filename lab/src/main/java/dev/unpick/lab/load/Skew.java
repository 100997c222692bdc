package dev.unpick.lab.load;

import java.util.SplittableRandom;

/** Picks keys as real traffic does: a few of them very often. */
public final class Skew {
  private Skew() {}

  /**
   * A rank below the count. The first 0.1% of the ranks get 10% of the picks, and 12.5% get half.
   */
  public static int pick(SplittableRandom random, int count) {
    double uniform = random.nextDouble();
    return (int) (count * uniform * uniform * uniform);
  }
}
