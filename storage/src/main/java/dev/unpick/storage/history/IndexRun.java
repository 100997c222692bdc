package dev.unpick.storage.history;

import dev.unpick.model.store.Store;
import dev.unpick.storage.file.FrameReader;
import dev.unpick.storage.file.Hashing;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The postings of one stretch of clock values. */
final class IndexRun extends HistoryFile {
  /** Set and dropped in the background by {@link RunFilters}. */
  volatile long @Nullable [] filter;

  /** Negative until {@link RunFilters} has read it. */
  long filterBytes = -1;

  IndexRun(Path folder, Part part) {
    super(folder, part);
  }

  /** Writes one run in place of neighbouring ones, without their expired postings. */
  static Part merge(Path folder, List<IndexRun> inputs, long expireBefore) {
    return write(folder, inputs, inputs.getFirst().part.slice(), expireBefore, cursor -> cursor);
  }

  /** The same, and without the short-lived ones. */
  static Part close(Path folder, List<IndexRun> inputs, long expireBefore) {
    Slice closed = inputs.getFirst().part.slice().asClosed();
    return write(folder, inputs, closed, expireBefore, TermCursor::lasting);
  }

  private static Part write(
      Path folder,
      List<IndexRun> inputs,
      Slice slice,
      long expireBefore,
      UnaryOperator<TermCursor> filter) {
    var readers = new ArrayList<RunReader>();
    try {
      inputs.forEach(input -> readers.add(new RunReader(input.readThrough())));
      return RunWriter.write(
          folder,
          () -> filter.apply(new MergingCursor(readers.stream().map(RunReader::cursor).toList())),
          inputs.getFirst().part.firstClock(),
          inputs.getLast().part.lastClock(),
          slice,
          expireBefore);
    } finally {
      readers.forEach(RunReader::close);
    }
  }

  /** Writes a run of the postings above a clock value. */
  static Part after(Path folder, Part whole, long clock) {
    try (var reader = new RunReader(FrameReader.sequential(folder.resolve(whole.name())))) {
      return RunWriter.write(
          folder, reader::cursor, clock + 1, whole.lastClock(), whole.slice(), clock + 1);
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
