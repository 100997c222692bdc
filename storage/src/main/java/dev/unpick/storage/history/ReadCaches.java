package dev.unpick.storage.history;

/**
 * What has been decoded of one store's history files. All threads share it, since a repair's jobs
 * read the same stretch of history at about the same time, whichever worker each one gets.
 */
final class ReadCaches {
  private static final int BYTES_PER_ROOT = 384;
  private static final int BYTES_PER_NODE = 1200;
  private static final int BYTES_PER_GAP = 72;
  private static final int MOST_BLOCKS = 4096;

  /** Of the roots, gaps and nodes. The blocks may take half as much again. */
  final long bytes;

  final ShortRoots shortRoots;

  /** The others, by run and key. */
  final ReadCache<Node> roots;

  /** By file and pointer. Most are full. */
  final ReadCache<Node> nodes;

  final ReadCache<RecordBlock> blocks;

  /** By mask and key. */
  final ReadCache<RunSearch.Gap> gaps;

  ReadCaches(long bytes) {
    this.bytes = bytes;
    shortRoots = new ShortRoots(bytes / 4);
    roots = new ReadCache<>((int) (bytes / 4 / BYTES_PER_ROOT) + 1);
    gaps = new ReadCache<>((int) (bytes / 4 / BYTES_PER_GAP) + 1);
    nodes = new ReadCache<>((int) (bytes / 4 / BYTES_PER_NODE) + 1);
    blocks = new ReadCache<>(Math.clamp(bytes / 2 / HistoryBuffer.BLOCK_BYTES, 1, MOST_BLOCKS));
  }
}
