package dev.unpick.core.repair;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** Weighs the drafts that keys hold between their jobs, and drops the coldest of the cheap ones. */
final class CachedDrafts {
  /** A larger draft is never dropped. */
  private static final int MOST_DROPPED = 2048;

  private final MemoryBudget memoryBudget;

  /** Those whose drafts may be dropped, least recently used first. */
  private final SequencedSet<OpenKey> cached = new LinkedHashSet<>();

  private long cachedBytes;
  private long keptBytes;

  CachedDrafts(MemoryBudget memoryBudget) {
    this.memoryBudget = memoryBudget;
  }

  static boolean hasLongScans(OpenKey key) {
    return !key.busy && key.draft != null && key.draft.scans.havePassed(MOST_DROPPED);
  }

  /** Of the drafts that are too dear to drop. */
  long keptBytes() {
    return keptBytes;
  }

  /** See {@link Lease#pinned}. */
  void add(OpenKey key, boolean pinned) {
    key.draftBytes = key.draft == null ? 0 : key.draft.bytes();
    if (key.draft != null && !pinned && key.draftSize <= MOST_DROPPED && !hasLongScans(key)) {
      cached.add(key);
      cachedBytes += key.draftBytes;
    } else {
      keptBytes += key.draftBytes;
    }
    while (cachedBytes > memoryBudget.cachedDrafts()) {
      OpenKey coldest = cached.getFirst();
      remove(coldest);
      coldest.draft = null;
    }
  }

  void remove(OpenKey key) {
    if (key.draft != null && cached.remove(key)) {
      cachedBytes -= key.draftBytes;
    } else {
      keptBytes -= key.draftBytes;
    }
    key.draftBytes = 0;
  }
}
