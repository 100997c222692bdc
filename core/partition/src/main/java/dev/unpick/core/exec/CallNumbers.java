package dev.unpick.core.exec;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives a run's new calls rising numbers. As many as possible keep those that they had, since the
 * others move. New numbers leave room on both sides for later repairs.
 */
final class CallNumbers {
  static final int NONE = -1;
  private static final int GAP = 16;

  /**
   * One new call.
   *
   * @param turn its place among all the calls of its run
   * @param had its number so far, or {@link #NONE}
   */
  record Wish(int turn, int had) {}

  private CallNumbers() {}

  static int[] of(List<Wish> calls) {
    int[] numbers = kept(calls);
    for (int start = 0; start < numbers.length; ) {
      int end = start;
      while (end < numbers.length && numbers[end] == NONE) {
        end++;
      }
      int before = start == 0 ? NONE : numbers[start - 1];
      for (int at = start; at < end; at++) {
        int count = at - start + 1;
        numbers[at] =
            end < numbers.length
                ? before + (int) ((long) count * (numbers[end] - before) / (end - start + 1))
                : Math.max(before + count * GAP, GAP * (calls.get(at).turn + 1) - 1);
      }
      start = end + 1;
    }
    return numbers;
  }

  /**
   * The longest sequence of old numbers that has room for the calls in between: one in which the
   * count of unused numbers so far never falls.
   */
  private static int[] kept(List<Wish> calls) {
    int[] previous = new int[calls.size()];
    // The best last call for each length, by that count and then by its place.
    var ends = new TreeMap<Long, Integer>();
    for (int at = 0; at < calls.size(); at++) {
      long unused = (long) calls.get(at).had - at;
      if (unused >= 0) {
        long key = unused << Integer.SIZE | at;
        previous[at] = callOf(ends.lowerEntry(key));
        ends.tailMap(key, false).pollFirstEntry();
        ends.put(key, at);
      }
    }
    int[] numbers = new int[calls.size()];
    Arrays.fill(numbers, NONE);
    for (int at = callOf(ends.lastEntry()); at != NONE; at = previous[at]) {
      numbers[at] = calls.get(at).had;
    }
    return numbers;
  }

  private static int callOf(Map.@Nullable Entry<Long, Integer> end) {
    return end == null ? NONE : end.getValue();
  }
}
