package dev.unpick.core.replay;

import dev.unpick.core.partition.Workers;
import dev.unpick.core.state.Prefetched;
import dev.unpick.model.Quota;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.StoreReader;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The store as one job reads it. It weighs the long values that the job loads and all that it
 * builds, since nobody knows those beforehand. Past its allowance, the job waits for the host's
 * room.
 */
public final class JobStore implements StoreReader {
  /** Ordinary pages and blocks are shorter, and are let go as the job goes on. */
  private static final int LONG_BYTES = 64 << 10;

  private final StoreReader store;
  private final Workers workers;
  private final long allowance;
  private Workers.@Nullable Room room;
  private long bytes;

  private final Prefetched prefetched;
  private boolean keepsReads;
  private boolean ahead;

  public JobStore(StoreReader store, Workers workers, Prefetched prefetched) {
    this.prefetched = prefetched;
    this.store = store;
    this.workers = workers;
    allowance = workers.jobBytes();
  }

  /** All that it reads from now on is for another job. */
  void readAhead() {
    ahead = true;
  }

  void hold(long more) {
    if (needsRoomFor(more)) {
      room = workers.awaitRoom();
    }
    bytes += more;
  }

  private boolean needsRoomFor(long more) {
    return room == null && bytes + more > allowance;
  }

  /** A job lets go of the value while it waits, or every worker would hold one. */
  private byte @Nullable [] weighed(Supplier<byte @Nullable []> loader) {
    byte[] value = loader.get();
    if (value == null || value.length < LONG_BYTES) {
      return value;
    }
    int length = value.length;
    if (needsRoomFor(length)) {
      value = null;
    }
    hold(length);
    return value != null ? value : loader.get();
  }

  /** The job's merge is likely to need what it reads from now on. */
  public void keepReads() {
    keepsReads = true;
  }

  /** The job has run. Returns the room that it still takes, if it is a large one. */
  public Workers.@Nullable Room finish() {
    if (room != null) {
      room.shrinkTo(bytes);
    }
    return room;
  }

  @Override
  public byte @Nullable [] get(int space, byte[] key) {
    byte[] value = weighed(() -> ahead ? store.getAhead(space, key) : store.get(space, key));
    if (keepsReads) {
      prefetched.add(space, key, value);
    }
    return value;
  }

  @Override
  public byte @Nullable [] record(long clock) {
    return weighed(() -> store.record(clock));
  }

  @Override
  public List<Store.Entry> scan(int space, byte[] from, byte @Nullable [] to, Quota quota) {
    return store.scan(space, from, to, quota);
  }

  @Override
  public long lastBatch() {
    return store.lastBatch();
  }

  @Override
  public long next(long term, long mask, long afterClock) {
    return store.next(term, mask, afterClock);
  }
}
