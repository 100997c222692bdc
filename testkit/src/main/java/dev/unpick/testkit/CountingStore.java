package dev.unpick.testkit;

import dev.unpick.model.Quota;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Store;
import java.util.List;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Counts what a machine reads: one for each call, and one for each entry of a page. */
record CountingStore(Store store, IntConsumer reads) implements Store {
  @Override
  public long lastBatch() {
    return store.lastBatch();
  }

  @Override
  public boolean apply(Batch batch) {
    return store.apply(batch);
  }

  @Override
  public byte @Nullable [] get(int space, byte[] key) {
    reads.accept(1);
    return store.get(space, key);
  }

  @Override
  public List<Entry> scan(int space, byte[] from, byte @Nullable [] to, Quota quota) {
    return counted(store.scan(space, from, to, quota));
  }

  @Override
  public byte @Nullable [] record(long clock) {
    reads.accept(1);
    return store.record(clock);
  }

  @Override
  public List<byte[]> records(long afterClock, Quota quota) {
    return counted(store.records(afterClock, quota));
  }

  @Override
  public long recordCount() {
    return store.recordCount();
  }

  @Override
  public long next(long term, long mask, long afterClock) {
    reads.accept(1);
    return store.next(term, mask, afterClock);
  }

  @Override
  public long previous(long term, long mask, long beforeClock) {
    reads.accept(1);
    return store.previous(term, mask, beforeClock);
  }

  private <T> List<T> counted(List<T> page) {
    reads.accept(1 + page.size());
    return page;
  }
}
