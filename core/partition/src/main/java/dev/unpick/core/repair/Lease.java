package dev.unpick.core.repair;

import dev.unpick.core.replay.KeyDraft;
import dev.unpick.core.replay.Publication;
import dev.unpick.core.replay.ScanIndex;
import dev.unpick.model.store.StoreReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A key's draft, on its way to a job. */
final class Lease {
  /** A smaller draft is built again sooner than it is kept. */
  private static final int LEAST_CACHED = 24;

  final OpenKey key;
  final Publication.Progress progress;

  /** What the draft may weigh before it is spilled. */
  final long mostBytes;

  private final List<byte[]> segments;
  private final @Nullable List<ScanIndex.Replaced> replaced;
  private final int pageSteps;
  private final boolean settled;
  private final boolean hasMoreVisits;
  @Nullable KeyDraft draft;
  private int shedSize;

  /** Whether the draft holds a search that was paused, or anything else that would be missed. */
  boolean pinned;

  Lease(
      OpenKey key,
      @Nullable List<ScanIndex.Replaced> replaced,
      int pageSteps,
      long mostBytes,
      boolean settled) {
    this.settled = settled;
    this.key = key;
    this.replaced = replaced;
    this.pageSteps = pageSteps;
    this.mostBytes = mostBytes;
    hasMoreVisits = key.queue != null;
    progress = key.progress;
    draft = key.draft;
    segments = draft != null || key.status == null ? List.of() : key.allSegments();
  }

  /** For the job's thread, once. */
  KeyDraft open(StoreReader store) {
    if (draft == null) {
      draft = new KeyDraft(key.name, segments, store, pageSteps);
    }
    draft.readFrom(store);
    if (settled) {
      draft.letGo();
    }
    draft.scans.catchUp(replaced);
    return draft;
  }

  /** The job has no visit left. It lets go of a cheap draft, which a collection might copy. */
  void shed() {
    if (draft != null && !(pinned || hasMoreVisits || draft.isSpilled() || isDear())) {
      shedSize = draft.size();
      draft = null;
    }
  }

  int size() {
    return draft == null ? shedSize : draft.size();
  }

  boolean isDear() {
    return draft != null && (draft.size() >= LEAST_CACHED || draft.scans.havePassed(LEAST_CACHED));
  }
}
