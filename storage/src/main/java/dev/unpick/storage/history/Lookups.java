package dev.unpick.storage.history;

import dev.unpick.storage.file.FrameReader;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** One thread's open history files. */
final class Lookups {
  final ReadCaches caches;
  private final ColdReads coldReads;

  /** Off while it reads for live writes, which touch too little of a file for that to pay. */
  boolean warmsFiles = true;

  final RecordFinder records;
  private final Map<IndexRun, RunReader> runs = new HashMap<>();

  Lookups(ReadCaches caches, ColdReads coldReads) {
    this.caches = caches;
    records = new RecordFinder(this, caches.bytes);
    this.coldReads = coldReads;
  }

  Node root(IndexRun run, long key) {
    Node root = caches.shortRoots.get(run.id, key);
    root = root != null ? root : caches.roots.get(run.id, key);
    if (root == null) {
      RunReader reader = reader(run);
      root = reader.find(key);
      if (reader.isCold()) {
        coldReads.note();
      }
      if (ShortRoots.fits(root)) {
        caches.shortRoots.put(run.id, key, root);
      } else {
        caches.roots.put(run.id, key, root);
      }
    }
    return root;
  }

  Node node(IndexRun run, long pointer) {
    Node node = caches.nodes.get(run.id, pointer);
    if (node == null) {
      node = reader(run).node(pointer);
      caches.nodes.put(run.id, pointer, node);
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
