package dev.unpick.storage.history;

import dev.unpick.storage.file.FrameReader;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** One thread's open history files, and its caches of them. */
final class Lookups {
  private static final int BYTES_PER_ROOT = 192;
  private static final int BYTES_PER_NODE = 1200;

  /** By run and key. Most have an entry or two. */
  private final ReadCache<Node> roots;

  /** By file and pointer. Most are full. */
  final ReadCache<Node> nodes;

  private final ColdReads coldReads;

  /** Off while it reads for live writes, which touch too little of a file for that to pay. */
  boolean warmsFiles = true;

  final RecordFinder records;
  private final Map<IndexRun, RunReader> runs = new HashMap<>();

  Lookups(long cacheBytes, ColdReads coldReads) {
    roots = new ReadCache<>((int) (cacheBytes / 2 / BYTES_PER_ROOT) + 1);
    nodes = new ReadCache<>((int) (cacheBytes / 2 / BYTES_PER_NODE) + 1);
    records = new RecordFinder(this, cacheBytes);
    this.coldReads = coldReads;
  }

  Node root(IndexRun run, long key) {
    Node root = roots.get(run.id, key);
    if (root == null) {
      RunReader reader = reader(run);
      root = reader.find(key);
      if (reader.isCold()) {
        coldReads.note();
      }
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
    return FrameReader.scattered(
        path,
        cold -> {
          if (warmsFiles) {
            coldReads.warmSoon(cold);
          }
          return warmsFiles;
        });
  }
}
