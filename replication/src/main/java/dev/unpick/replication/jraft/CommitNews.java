package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;

/**
 * Lets a follower apply small entries several at a time, which saves waking two threads for each.
 * Learning of a commit late is always safe. Heartbeats pass unchanged, so the delay is at most one
 * of their periods. Only the event loop touches it.
 */
final class CommitNews {
  static final int MAX_HELD_ENTRIES = 8;
  static final int MAX_HELD_BYTES = 128 << 10;

  private int entries;
  private long bytes;

  /** The request, without its commit index unless enough has gathered. */
  AppendEntriesRequest ration(AppendEntriesRequest request) {
    entries += request.getEntriesCount();
    bytes += request.getData().size();
    if (request.getEntriesCount() > 0 && entries < MAX_HELD_ENTRIES && bytes < MAX_HELD_BYTES) {
      return request.toBuilder().setCommittedIndex(0).build();
    }
    entries = 0;
    bytes = 0;
    return request;
  }
}
