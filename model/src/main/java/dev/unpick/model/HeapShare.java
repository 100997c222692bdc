package dev.unpick.model;

/** How a node divides its heap. Each share is a limit, and they are seldom full together. */
public enum HeapShare {
  /** The stores' buffers and caches, on a node with few replicas. */
  STORES(3),

  /** The same on a node with many, which has the next three shares too. */
  POOLED_STORES(6),

  /** Lent to the stores that apply most. */
  STORE_LOANS(6),

  /** Blocks of all stores' files. */
  BLOCK_CACHE(16),

  /** Lent to the leaders that repair most. */
  LEADER_LOANS(12),

  /** The leaders' caches and drafts. */
  LEADERS(8),

  /** One action. Those that run together get one and a half times that. */
  LARGEST_ACTION(24),

  /** The bodies of HTTP requests. */
  REQUESTS(16),
  /** The reads that MCP writes cite. */
  CITED_READS(16),

  /** Commands that wait for their partitions' threads. */
  WAITING_COMMANDS(16),

  /** Messages that wait for them. */
  WAITING_MESSAGES(16),

  /** Large entries on their way from other nodes to this one's disk. */
  ARRIVING_ENTRIES(16),

  /** The data of the logs' latest entries. */
  LOG_CACHE(16),

  /** What each entry of a log takes until a snapshot, without its data. */
  LOG_INDEX(16),

  /** Messages that wait to be sent on one link. */
  UNSENT_MESSAGES(64);

  private final int divisor;

  HeapShare(int divisor) {
    this.divisor = divisor;
  }

  public long of(long heapBytes) {
    return heapBytes / divisor;
  }
}
