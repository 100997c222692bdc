package dev.unpick.storage.history;

import dev.unpick.model.store.Store;
import dev.unpick.storage.file.FrameReader;
import dev.unpick.storage.file.Hashing;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The postings of one stretch of clock values. */
final class IndexRun extends HistoryFile {
  /** Set and dropped in the background by {@link RunFilters}. */
  volatile long @Nullable [] filter;

  IndexRun(Path folder, Part part) {
    super(folder, part);
  }

  /** Writes one run in place of neighbouring ones, without their expired postings. */
  static Part merge(Path folder, List<IndexRun> inputs, long expireBefore) {
    var readers = new ArrayList<RunReader>();
    try {
      inputs.forEach(input -> readers.add(new RunReader(input.readThrough())));
      return RunWriter.write(
          folder,
          () -> new MergingCursor(readers.stream().map(RunReader::cursor).toList()),
          inputs.getFirst().part.firstClock(),
          inputs.getLast().part.lastClock(),
          expireBefore);
    } finally {
      readers.forEach(RunReader::close);
    }
  }

  /** Writes a run of the postings above a clock value. */
  static Part after(Path folder, Part whole, long clock) {
    try (var reader = new RunReader(FrameReader.sequential(folder.resolve(whole.name())))) {
      return RunWriter.write(folder, reader::cursor, clock + 1, whole.lastClock(), clock + 1);
    }
  }

  long next(long key, long mask, long afterClock, Lookups lookups) {
    return mayHold(key)
        ? lookups.root(this, key).next(mask, afterClock, at -> lookups.node(this, at))
        : Store.NONE;
  }

  long previous(long key, long mask, long beforeClock, Lookups lookups) {
    return mayHold(key)
        ? lookups.root(this, key).previous(mask, beforeClock, at -> lookups.node(this, at))
        : Store.NONE;
  }

  private boolean mayHold(long key) {
    long[] words = filter;
    return words == null || Hashing.mayContain(words, TermCursor.hashOf(key));
  }
}
