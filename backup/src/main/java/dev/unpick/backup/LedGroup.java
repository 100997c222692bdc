package dev.unpick.backup;

import dev.unpick.model.store.Batch;
import dev.unpick.model.store.CommitTime;
import dev.unpick.storage.Checkpoint;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** A group that this node leads, for one term. Any thread may use it. */
public interface LedGroup {
  /**
   * A committed batch.
   *
   * @param index of its entry in the log
   */
  record Point(long index, long batch, CommitTime time) {
    /** Before the first. */
    public static final Point START = new Point(0, 0, CommitTime.NONE);
  }

  /** The last batch, and a commit time up to which no leader will ever add another. */
  record End(Point last, long through) {}

  /** A node's commit clock, and how far its wall clock is behind that. */
  record Clocks(long commitMicros, long leadMicros) {}

  /** The store as of a batch. */
  record Snapshot(Point last, Checkpoint checkpoint) {}

  /** Takes batches in the order of the log, void ones too. */
  interface Reader {
    /** Returns whether it wants the next. */
    boolean take(long index, Batch batch);
  }

  int number();

  /** For the coordinator, how many groups may serve, though this node may know of fewer. */
  int enlistedGroups();

  /** Reads those of this node. */
  Clocks clocks();

  /** Puts this node's later commit times above one. A restart forgets those that no batch has. */
  void passTime(long commitMicros);

  /** Zero, or when the group was last resumed. Only logs of one lineage fit together. */
  long lineage();

  /** The result comes within a second or so, and never fails. */
  CompletableFuture<End> end();

  /** As much as the log still holds. */
  void readAfter(long index, Reader reader);

  /** Links the store's files into a new folder. It blocks. */
  Snapshot snapshot(Path folder);
}
