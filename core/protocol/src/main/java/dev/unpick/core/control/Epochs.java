package dev.unpick.core.control;

/**
 * How attempts are numbered. Epochs end in the order of their numbers, so one that overtakes
 * another needs a lower number, though it begins later. Ordinary attempts therefore get even
 * numbers with gaps below them, and overtaking ones the odd numbers in a gap. Each kind only rises.
 */
public final class Epochs {
  private Epochs() {}

  public static boolean isOdd(long epoch) {
    return epoch % 2 == 1;
  }

  /** The first even number after another. */
  public static long nextEven(long after) {
    return (after | 1) + 1;
  }

  public static long nextOdd(long after) {
    return (after + 1) | 1;
  }
}
