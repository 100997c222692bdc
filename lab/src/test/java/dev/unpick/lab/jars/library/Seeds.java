package dev.unpick.lab.jars.library;

/** A library that reads the clock for reasons of its own, as JSON parsers do for their hashes. */
public final class Seeds {
  private Seeds() {}

  public static long same(long number) {
    long seed = System.currentTimeMillis();
    return number ^ seed ^ seed;
  }
}
