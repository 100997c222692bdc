package dev.unpick.storage.history;

import dev.unpick.storage.file.FrameReader;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;

/** An immutable file of history. It is opened on first use, so that a restart reads none. */
abstract sealed class HistoryFile permits IndexRun, Segment {
  private static final AtomicLong IDS = new AtomicLong();

  /** Positive, and never reused, so that cached pieces of a deleted file are never mistaken. */
  final long id = IDS.incrementAndGet();

  final Part part;
  final Path path;

  HistoryFile(Path folder, Part part) {
    this.part = part;
    this.path = folder.resolve(part.name());
  }

  FrameReader readThrough() {
    return FrameReader.sequential(path);
  }
}
