package dev.unpick.core.repair;

import dev.unpick.core.replay.FinalRows;
import dev.unpick.core.replay.KeyDraft;
import dev.unpick.core.replay.Publication;
import dev.unpick.core.replay.ScanIndex;
import dev.unpick.core.replay.Segment;
import dev.unpick.core.replay.Spill;
import dev.unpick.core.state.PendingLog;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What the partition's thread knows of a key that an epoch has queued or drafted. */
final class OpenKey {
  final String name;

  /** The visits that no job has taken, in position order. Null while there are none. */
  @Nullable List<PendingLog.Entry<RepairQueue.Queued>> queue;

  /** Its place among the keys that can be drafted, if it is there. */
  @Nullable Position readyAt;

  /** Its place among the keys that wait for the frontier, if it is there. */
  @Nullable Position dueAt;

  /** Its place among those that are due at the repair's order, if it is one. */
  @Nullable Position dueRank;

  /** Null unless it has been looked at during an outage. */
  @Nullable PartialProgress partial;

  /** A job has it. */
  boolean busy;

  /** Its last job made many visits. */
  boolean hot;

  /** Its turn to switch has come and gone, because its draft had grown again. */
  boolean overdue;

  /** The batch that last switched it. No job may see the store before that. */
  long switchedIn;

  /** The batch that last spilled its draft. Nor before that, unless the draft still holds it. */
  long spilledIn;

  /** What lies in the store beneath its segments. */
  @Nullable Spill spill;

  /** The last batch that indexed one of its drafts, and the last draft that the store may lack. */
  long indexedIn;

  Position indexedThrough = Position.START;

  /** No live action of this key is above this clock value. */
  long ranThrough;

  /** Its first segments, if it has been out of memory. */
  StoredDrafts.@Nullable Draft stored;

  /** About how much memory its segments and the rest of it take. */
  long weight;

  long storedWeight;

  /** Those after the stored ones, as they are logged. */
  final List<PendingLog.Entry<byte[]>> segments = new ArrayList<>(1);

  /** Those of its segments. Null while its draft is small, and nobody has asked about its rows. */
  @Nullable Map<RowRef, OpenKeys.Marked> marks;

  Segment.@Nullable Status status;
  Publication.Progress progress = Publication.Progress.NONE;

  /** Null unless it is switching, and only rows are left. */
  @Nullable FinalRows finalRows;

  /** Only a cache of its segments. */
  @Nullable KeyDraft draft;

  int draftSize;
  long draftBytes;

  /** The rows that live actions have inserted or deleted after a clock value, oldest first. */
  @Nullable ArrayDeque<ScanIndex.Replaced> replaced;

  long replacedAfter;

  /** Its draft's scans have missed some of those. */
  boolean scansAreStale;

  OpenKey(String name, long clock) {
    this.name = name;
    replacedAfter = clock;
    ranThrough = clock;
  }

  List<byte[]> allSegments() {
    var logged = new ArrayList<byte[]>(stored == null ? List.of() : stored.segments());
    for (int index = 0; index < segments.size(); index++) {
      logged.add(segments.get(index).item());
    }
    return logged;
  }

  /** Visits up to a position need a batch that jobs may not see yet, as for an index entry. */
  void indexed(Position position, long batch, long committedBatch) {
    indexedThrough = indexedIn <= committedBatch ? Position.START : indexedThrough;
    indexedIn = Math.max(indexedIn, batch);
    indexedThrough = Position.max(indexedThrough, position);
  }
}
