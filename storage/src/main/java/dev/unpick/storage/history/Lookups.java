package dev.unpick.storage.history;

import dev.unpick.storage.file.Background;
import dev.unpick.storage.file.FrameReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** One thread's open history files, and its caches of them. */
final class Lookups {
  private static final int BYTES_PER_ROOT = 192;
  private static final int BYTES_PER_NODE = 1200;

  private static final int WARMING_READ_BYTES = 256 << 10;

  /** By run and key. Most have an entry or two. */
  private final ReadCache<Node> roots;

  /** By file and pointer. Most are full. */
  final ReadCache<Node> nodes;

  /** Takes a file at most once each time that it is opened. */
  private final Background.Lane warming;

  final RecordFinder records;
  private final Map<IndexRun, RunReader> runs = new HashMap<>();

  Lookups(long cacheBytes, Background.Lane warming) {
    roots = new ReadCache<>((int) (cacheBytes / 2 / BYTES_PER_ROOT) + 1);
    nodes = new ReadCache<>((int) (cacheBytes / 2 / BYTES_PER_NODE) + 1);
    records = new RecordFinder(this, cacheBytes);
    this.warming = warming;
  }

  Node root(IndexRun run, long key) {
    Node root = roots.get(run.id, key);
    if (root == null) {
      root = reader(run).find(key);
      roots.put(run.id, key, root);
    }
    return root;
  }

  Node node(IndexRun run, long pointer) {
    Node node = nodes.get(run.id, pointer);
    if (node == null) {
      node = reader(run).node(pointer);
      nodes.put(run.id, pointer, node);
    }
    return node;
  }

  private RunReader reader(IndexRun run) {
    return runs.computeIfAbsent(run, _ -> new RunReader(open(run.path)));
  }

  /** Closes a file, if it is open. */
  void forget(HistoryFile file) {
    switch (file) {
      case Segment segment -> records.forget(segment);
      case IndexRun run -> {
        RunReader reader = runs.remove(run);
        if (reader != null) {
          reader.close();
        }
      }
    }
  }

  void close() {
    records.close();
    runs.values().forEach(RunReader::close);
    runs.clear();
  }

  FrameReader open(Path path) {
    return FrameReader.scattered(path, cold -> warming.run(() -> warm(cold)));
  }

  /** Brings a file into the system's cache, where a repair would wait for it a page at a time. */
  private static void warm(Path path) {
    try (var channel = FileChannel.open(path)) {
      var buffer = ByteBuffer.allocate(WARMING_READ_BYTES);
      while (channel.read(buffer) >= 0) {
        buffer.clear();
      }
    } catch (IOException _) {
      // The file was merged away. Any other trouble is for the read that needs it to report.
    }
  }
}
