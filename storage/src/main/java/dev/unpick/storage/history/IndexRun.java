package dev.unpick.storage.history;

import dev.unpick.storage.file.FrameReader;
import dev.unpick.storage.file.Hashing;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** The postings of one stretch of clock values. */
final class IndexRun extends HistoryFile {
  private final Lookups lookups;
  private final LongFunction<Node> children = this::child;
  private @Nullable RunReader reader;

  /** Set and dropped in the background by {@link RunFilters}. */
  volatile long @Nullable [] filter;

  IndexRun(Path folder, Part part, Lookups lookups) {
    super(folder, part);
    this.lookups = lookups;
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

  long next(long key, long mask, long afterClock) {
    return root(key).next(mask, afterClock, children);
  }

  long previous(long key, long mask, long beforeClock) {
    return root(key).previous(mask, beforeClock, children);
  }

  @Override
  void release() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  private Node root(long key) {
    long[] words = filter;
    if (words != null && !Hashing.mayContain(words, TermCursor.hashOf(key))) {
      return Node.EMPTY;
    }
    Node root = lookups.roots.get(id, key);
    if (root == null) {
      root = reader().find(key);
      lookups.roots.put(id, key, root);
    }
    return root;
  }

  private Node child(long pointer) {
    Node node = lookups.nodes.get(id, pointer);
    if (node == null) {
      node = reader().node(pointer);
      lookups.nodes.put(id, pointer, node);
    }
    return node;
  }

  private RunReader reader() {
    if (reader == null) {
      reader = new RunReader(lookups.open(path));
    }
    return reader;
  }
}
