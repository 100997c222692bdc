package dev.unpick.storage.history;

/** Searches in rising clock values. */
final class Clocks {
  private Clocks() {}

  /** The index of the last of the first {@code size} values that is at most the clock, or -1. */
  static int floor(long[] clocks, int size, long clock) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (clocks[middle] <= clock) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low - 1;
  }
}
