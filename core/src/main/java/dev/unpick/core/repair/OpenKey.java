package dev.unpick.core.repair;

import dev.unpick.core.replay.KeyDraft;
import dev.unpick.core.replay.Publication;
import dev.unpick.core.replay.ScanIndex;
import dev.unpick.core.replay.Segment;
import dev.unpick.core.state.PendingLog;
import dev.unpick.model.Position;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What the partition's thread knows of a key that an epoch has queued or drafted. */
final class OpenKey {
  final String name;

  /** The visits that no job has taken. Null while there are none. */
  @Nullable TreeMap<Position, PendingLog.Entry<RepairQueue.Queued>> queue;

  /** Its place among the keys that can be drafted, if it is there. */
  @Nullable Position readyAt;

  /** Its place among the keys that wait for the frontier, if it is there. */
  @Nullable Position dueAt;

  /** A job has it. */
  boolean busy;

  /** Its turn to switch has come and gone, because its draft had grown again. */
  boolean overdue;

  /** The batch that last switched it. No job may see the store before that. */
  long switchedIn;

  /** The last batch that indexed one of its drafts, and the last draft that has been. */
  long indexedIn;

  Position indexedThrough = Position.START;

  final List<PendingLog.Entry<Segment>> segments = new ArrayList<>(1);
  Segment.@Nullable Status status;
  Publication.Progress progress = Publication.Progress.NONE;

  /** Only a cache of its segments. */
  @Nullable KeyDraft draft;

  int draftSize;

  /** The rows that live actions have inserted or deleted after a clock value, oldest first. */
  @Nullable ArrayDeque<ScanIndex.Replaced> replaced;

  long replacedAfter;

  /** Its draft's scans have missed some of those. */
  boolean scansAreStale;

  OpenKey(String name, long clock) {
    this.name = name;
    replacedAfter = clock;
  }

  static Comparator<OpenKey> by(Function<OpenKey, @Nullable Position> place) {
    return (one, other) -> {
      int order =
          Objects.requireNonNull(place.apply(one))
              .compareTo(Objects.requireNonNull(place.apply(other)));
      return order != 0 ? order : one.name.compareTo(other.name);
    };
  }

  /** The index has gained an entry of this key, in a batch that jobs may not see yet. */
  void indexed(Position position, long batch) {
    indexedIn = Math.max(indexedIn, batch);
    indexedThrough = Position.max(indexedThrough, position);
  }
}
