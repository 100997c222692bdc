package dev.unpick.storage.history;

import dev.unpick.model.store.Slicing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Which neighbouring files to merge. Each merge multiplies the size of the file that a byte is in
 * by at least {@code growth}, so both the number of files and the rewriting are logarithmic.
 */
record MergePolicy(int minInputs, int growth, long maxBytes, int threads) {
  static final int MAX_INPUTS = 24;

  /** A file expires whole, so its span is how late its oldest part may go. */
  private static final long MAX_UNSLICED_MICROS = Slicing.FIRST.sliceMicros();

  /** Every run costs each look-up a probe, so runs are merged eagerly. */
  static final MergePolicy RUNS = new MergePolicy(6, 3, 8L << 30, 6);

  /** Segments cost only a link in each checkpoint, so they are merged seldom. */
  static final MergePolicy SEGMENTS = new MergePolicy(16, 4, 512 << 20, 3);

  /** The most files that qualify, the newest among equals; or none. */
  <F extends HistoryFile> List<F> choose(List<F> files, Predicate<F> isBusy, long limitBytes) {
    List<F> best = List.of();
    for (int last = files.size() - 1; last > 0; last--) {
      Part newest = files.get(last).part;
      // Nothing will join a family that has been succeeded, so it need not wait for more files.
      int fewest = isKin(newest, files.getLast().part) ? minInputs : growth;
      long total = 0;
      long largest = 0;
      for (int first = last; first >= 0 && last - first < MAX_INPUTS; first--) {
        Part part = files.get(first).part;
        total += part.bytes();
        largest = Math.max(largest, part.bytes());
        if (isBusy.test(files.get(first))
            || !isKin(part, newest)
            || total > Math.min(maxBytes, limitBytes)
            || part.slice().closed()
            || (part.slice().equals(Slice.NONE)
                && newest.lastClock() - part.firstClock() > MAX_UNSLICED_MICROS)) {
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

  /** The open files of the oldest slice that is due, as far as they fit in one; or none. */
  <F extends HistoryFile> List<F> chooseToClose(List<F> files, long closeBefore) {
    var chosen = new ArrayList<F>();
    long total = 0;
    for (F file : files) {
      Slice slice = file.part.slice();
      if (chosen.isEmpty() && !slice.isDue(closeBefore)) {
        continue;
      }
      total += file.part.bytes();
      if (!chosen.isEmpty()
          && (!slice.equals(chosen.getFirst().part.slice()) || total > maxBytes)) {
        break;
      }
      chosen.add(file);
    }
    return chosen;
  }

  private static boolean isKin(Part one, Part other) {
    return one.family() == other.family() && one.slice().equals(other.slice());
  }
}
