package dev.unpick.core.history;

import dev.unpick.core.state.Staging;
import dev.unpick.model.Hashes;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Store;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The store's append-only records and their index, with the leader's uncommitted ones on top. */
final class RecordLog {
  private static final int CACHE_SLOTS = 2048;

  /** Larger records are not cached, which bounds the cache in bytes too. */
  private static final int CACHED_BYTES = 1024;

  private final Staging staging;
  private final Store store;
  private final ArrayDeque<Staged> staged = new ArrayDeque<>();
  private final @Nullable Action[] cache = new Action[CACHE_SLOTS];
  private final long[] cachedClocks = new long[CACHE_SLOTS];

  private record Posting(long clock, long mask, @Nullable Posting earlier) {}

  private record Staged(
      long batch, long firstClock, Map<Long, Action> actions, Map<Long, Posting> postings) {}

  RecordLog(Staging staging) {
    this.staging = staging;
    store = staging.store();
  }

  void append(Action action, Postings postings) {
    long clock = action.position().clock();
    long[] pairs = postings.toPairs();
    staging.append(
        new Batch.Append(clock, HistoryCodec.ACTION.encode(action, staging.scratch()), pairs));
    if (staged.isEmpty() || staged.getLast().batch != staging.openBatch()) {
      staged.add(new Staged(staging.openBatch(), clock, new HashMap<>(), new HashMap<>()));
    }
    Staged open = staged.getLast();
    open.actions.put(clock, action);
    for (int i = 0; i < pairs.length; i += 2) {
      long mask = pairs[i + 1];
      open.postings.compute(pairs[i], (_, earlier) -> new Posting(clock, mask, earlier));
    }
  }

  void forgetCommitted() {
    while (!staged.isEmpty() && staged.getFirst().batch <= staging.committedBatch()) {
      staged.removeFirst();
    }
  }

  /** The clock value of the first action that the store lacks, or the greatest long. */
  long firstUncommitted() {
    return staged.isEmpty() ? Long.MAX_VALUE : staged.getFirst().firstClock;
  }

  @Nullable Action get(long clock) {
    int slot = (int) Hashes.of(0, clock) & (CACHE_SLOTS - 1);
    Action action = cachedClocks[slot] == clock ? cache[slot] : null;
    if (action != null) {
      return action;
    }
    cachedClocks[slot] = clock;
    cache[slot] = null;
    byte[] bytes = store.record(clock);
    if (bytes != null) {
      action = HistoryCodec.ACTION.decode(bytes);
      if (bytes.length <= CACHED_BYTES) {
        cache[slot] = action;
      } else {
        staging.hold(bytes.length);
      }
      return action;
    }
    for (Staged batch : staged) {
      if ((action = batch.actions.get(clock)) != null) {
        return action;
      }
    }
    return null;
  }

  long next(long term, long mask, long afterClock) {
    long found = store.next(term, mask, afterClock);
    for (var batches = staged.iterator(); found == Store.NONE && batches.hasNext(); ) {
      for (Posting p = batches.next().postings.get(term);
          p != null && p.clock > afterClock;
          p = p.earlier) {
        found = (p.mask & mask) != 0 ? p.clock : found;
      }
    }
    return found;
  }

  long previous(long term, long mask, long beforeClock) {
    for (Staged batch : staged.reversed()) {
      for (Posting p = batch.postings.get(term); p != null; p = p.earlier) {
        if (p.clock < beforeClock && (p.mask & mask) != 0) {
          return p.clock;
        }
      }
    }
    return store.previous(term, mask, beforeClock);
  }
}
