package dev.unpick.storage.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Decides which runs have their Bloom filter in memory. Each write looks for its key in the open
 * slices, so those come first. Any filter saves one read per look-up, so then the smallest do.
 */
final class RunFilters {
  private static final Comparator<IndexRun> BY_WORTH =
      Comparator.comparing((IndexRun run) -> run.part.slice().closed())
          .thenComparingLong(run -> run.part.bytes());

  private RunFilters() {}

  static void load(List<IndexRun> runs, long budgetBytes) {
    var sorted = new ArrayList<>(runs);
    sorted.sort(BY_WORTH);
    long room = budgetBytes;
    for (IndexRun run : sorted) {
      if (run.filter == null && run.filterBytes <= room) {
        try (var reader = new RunReader(run.readThrough())) {
          run.filterBytes = reader.filterBytes();
          run.filter = run.filterBytes <= room ? reader.filter() : null;
        }
      }
      if (run.filterBytes <= room) {
        room -= run.filterBytes;
      } else {
        run.filter = null;
      }
    }
  }
}
