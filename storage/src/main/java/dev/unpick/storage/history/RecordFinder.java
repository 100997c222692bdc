package dev.unpick.storage.history;

import dev.unpick.model.Quota;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads records from segments for one thread, with few of them open at a time. */
final class RecordFinder {
  private static final int MAX_OPEN_SEGMENTS = 64;
  private static final int MIN_OPEN_SEGMENTS = 4;

  /** Mostly its dictionary. */
  private static final int OPEN_SEGMENT_BYTES = 16 << 10;

  private static final int MAX_CACHED_BLOCK_BYTES = 4 * HistoryBuffer.BLOCK_BYTES;

  private final Lookups lookups;
  private final int mostOpen;

  private final LinkedHashMap<Segment, SegmentReader> open = new LinkedHashMap<>();

  /** Its open segments may take as much as the caches. */
  RecordFinder(Lookups lookups, long cacheBytes) {
    this.lookups = lookups;
    mostOpen = Math.clamp(cacheBytes / OPEN_SEGMENT_BYTES, MIN_OPEN_SEGMENTS, MAX_OPEN_SEGMENTS);
  }

  /** The clock value must be within the segment's. */
  byte @Nullable [] record(Segment segment, long clock) {
    SegmentReader reader = open(segment);
    Node node = reader.root;
    while (true) {
      int index = Clocks.floor(node.clocks(), node.clocks().length, clock);
      long pointer = node.pointers()[index];
      if (node.level() == 1) {
        return block(segment, reader, node.clocks()[index], pointer).record(clock);
      }
      Node child = lookups.caches.nodes.get(segment.id, pointer);
      if (child == null) {
        child = reader.node(pointer);
        lookups.caches.nodes.put(segment.id, pointer, child);
      }
      node = child;
    }
  }

  void collect(Segment segment, long afterClock, Quota quota, List<byte[]> found) {
    SegmentReader reader = open(segment);
    reader.visitBlocks(
        reader.root,
        afterClock,
        (firstClock, pointer) -> {
          reader.block(firstClock, pointer).collect(afterClock, quota, found);
          return !quota.isSpent();
        });
  }

  void forget(Segment segment) {
    SegmentReader reader = open.remove(segment);
    if (reader != null) {
      reader.close();
    }
  }

  void close() {
    open.values().forEach(SegmentReader::close);
    open.clear();
  }

  private RecordBlock block(Segment segment, SegmentReader reader, long firstClock, long pointer) {
    RecordBlock block = lookups.caches.blocks.get(segment.id, pointer);
    if (block == null) {
      block = reader.block(firstClock, pointer);
      if (block.length() <= MAX_CACHED_BLOCK_BYTES) {
        lookups.caches.blocks.put(segment.id, pointer, block);
      }
    }
    return block;
  }

  private SegmentReader open(Segment segment) {
    SegmentReader reader = open.get(segment);
    if (reader == null) {
      if (open.size() == mostOpen) {
        open.pollFirstEntry().getValue().close();
      }
      reader = new SegmentReader(lookups.open(segment.path));
      open.put(segment, reader);
    }
    return reader;
  }
}
