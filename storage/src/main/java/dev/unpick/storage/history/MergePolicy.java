package dev.unpick.storage.history;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Which neighbouring files to merge. Each merge multiplies the size of the file that a byte is in
 * by at least {@code growth}, so both the number of files and the rewriting are logarithmic.
 *
 * @param maxSpanMicros a file expires whole, so its span is how late its oldest part may go
 */
record MergePolicy(int minInputs, int growth, long maxBytes, long maxSpanMicros, int threads) {
  static final int MAX_INPUTS = 24;

  /** Every run costs each look-up a probe, so runs are merged eagerly. */
  static final MergePolicy RUNS = new MergePolicy(6, 3, 8L << 30, Long.MAX_VALUE, 6);

  /** Segments cost only a link in each checkpoint, so they are merged seldom. */
  static final MergePolicy SEGMENTS =
      new MergePolicy(16, 4, 512 << 20, TimeUnit.MICROSECONDS.convert(Duration.ofDays(1)), 3);

  /** The most files that qualify, the newest among equals; or none. */
  <F extends HistoryFile> List<F> choose(List<F> files, Predicate<F> isBusy, long limitBytes) {
    List<F> best = List.of();
    for (int last = files.size() - 1; last > 0; last--) {
      Part newest = files.get(last).part;
      // Nothing will join a family that has been succeeded, so it need not wait for more files.
      int fewest = newest.family() == files.getLast().part.family() ? minInputs : growth;
      long total = 0;
      long largest = 0;
      for (int first = last; first >= 0 && last - first < MAX_INPUTS; first--) {
        Part part = files.get(first).part;
        total += part.bytes();
        largest = Math.max(largest, part.bytes());
        if (isBusy.test(files.get(first))
            || part.family() != newest.family()
            || total > Math.min(maxBytes, limitBytes)
            || newest.lastClock() - part.firstClock() > maxSpanMicros) {
          break;
        }
        int count = last - first + 1;
        if (count >= fewest && count > best.size() && total >= growth * largest) {
          best = files.subList(first, last + 1);
        }
      }
    }
    return best;
  }
}
