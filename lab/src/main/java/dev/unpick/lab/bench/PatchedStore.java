package dev.unpick.lab.bench;

import dev.unpick.model.Quota;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Store;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A view of a store in which one existing key has another value, or none. */
final class PatchedStore implements Store {
  private final Store store;
  private final int space;
  private final byte[] key;
  private final byte @Nullable [] value;

  PatchedStore(Store store, int space, byte[] key, byte @Nullable [] value) {
    this.store = store;
    this.space = space;
    this.key = key;
    this.value = value;
  }

  @Override
  public byte @Nullable [] get(int inSpace, byte[] wanted) {
    return inSpace == space && Arrays.equals(wanted, key) ? value : store.get(inSpace, wanted);
  }

  @Override
  public List<Entry> scan(int inSpace, byte[] from, byte @Nullable [] to, Quota quota) {
    var entries = new ArrayList<Entry>();
    Iterator<Entry> stored = store.entries(inSpace, from, to, quota.itemsLeft());
    while (!quota.isSpent() && stored.hasNext()) {
      Entry entry = stored.next();
      byte[] patched = inSpace == space && Arrays.equals(entry.key(), key) ? value : entry.value();
      if (patched != null) {
        entries.add(new Entry(entry.key(), patched));
        quota.spend(entries.getLast().bytes());
      }
    }
    return entries;
  }

  @Override
  public boolean apply(Batch batch) {
    throw new UnsupportedOperationException("A patched store is only for reading");
  }

  @Override
  public long lastBatch() {
    return store.lastBatch();
  }

  @Override
  public byte @Nullable [] record(long clock) {
    return store.record(clock);
  }

  @Override
  public List<byte[]> records(long afterClock, Quota quota) {
    return store.records(afterClock, quota);
  }

  @Override
  public long recordCount() {
    return store.recordCount();
  }

  @Override
  public long next(long term, long mask, long afterClock) {
    return store.next(term, mask, afterClock);
  }

  @Override
  public long previous(long term, long mask, long beforeClock) {
    return store.previous(term, mask, beforeClock);
  }
}
