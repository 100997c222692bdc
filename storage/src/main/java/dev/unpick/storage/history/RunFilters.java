package dev.unpick.storage.history;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Decides which runs have their Bloom filter in memory. Any filter saves one read per look-up, so
 * the smallest come first.
 */
final class RunFilters {
  private RunFilters() {}

  static void load(List<IndexRun> runs, long budgetBytes) {
    var bySize = new ArrayList<>(runs);
    bySize.sort(Comparator.comparingLong(run -> run.part.bytes()));
    long room = budgetBytes;
    for (IndexRun run : bySize) {
      long[] loaded = run.filter;
      if (loaded != null) {
        room -= (long) loaded.length * Long.BYTES;
        run.filter = room >= 0 ? loaded : null;
      } else if (room > 0) {
        try (var reader = new RunReader(run.readThrough())) {
          room -= reader.filterBytes();
          run.filter = room >= 0 ? reader.filter() : null;
        }
      }
    }
  }
}
