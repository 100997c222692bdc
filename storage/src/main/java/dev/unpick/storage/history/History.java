package dev.unpick.storage.history;

import dev.unpick.model.Quota;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Store;
import dev.unpick.storage.file.Background;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The history as the store's owning thread sees it: files, then frozen buffers, then the buffer
 * that takes appends. A buffer that was just sealed is in both places for a while.
 *
 * <p>Expiry is exact to a reader, whenever the files go, so that all replicas answer alike.
 */
public final class History implements AutoCloseable {
  private static final int MAX_FROZEN_BUFFERS = 2;
  private static final int MAX_RECORD_BYTES = 128 << 20;

  /**
   * Memory for history, in bytes.
   *
   * @param bufferBytes all buffers together
   * @param filterBytes Bloom filters of index runs
   * @param cacheBytes decoded tree nodes
   */
  public record Budget(long bufferBytes, long filterBytes, long cacheBytes) {}

  private final Archive archive;
  private final long bytesPerBuffer;

  /** Oldest first. All but the last are frozen, and have their task in {@link #seals}. */
  private final List<HistoryBuffer> buffers = new ArrayList<>(List.of(new HistoryBuffer()));

  private final ArrayDeque<CompletableFuture<?>> seals = new ArrayDeque<>();

  /** The last one sealed. Its arrays are used again, or they would soon fill the old generation. */
  private @Nullable HistoryBuffer spare;

  private long recordCount;
  private long lastClock;
  private long expireBefore;

  /** Opens the files that the state lists, which are in the folder. */
  public History(Path folder, HistoryState state, Budget budget, Background background) {
    archive = new Archive(folder, state, budget, background);
    bytesPerBuffer = budget.bufferBytes() / (MAX_FROZEN_BUFFERS + 1);
    recordCount = state.recordCount();
    lastClock = state.lastClock();
    expireBefore = state.expireBefore();
  }

  /** Refuses records that {@link #append} could not take. */
  public void validate(List<Batch.Append> records) {
    long previous = lastClock;
    for (Batch.Append record : records) {
      if (record.clock() <= previous) {
        throw new IllegalArgumentException(
            "A record's clock " + record.clock() + " is not above " + previous);
      }
      if (record.bytes().length > MAX_RECORD_BYTES || record.postings().length % 2 != 0) {
        throw new IllegalArgumentException(
            "The record at " + record.clock() + " is over 128 MiB, or has a term without a mask");
      }
      previous = record.clock();
    }
  }

  /** Waits if sealing has fallen behind. */
  public void makeRoom() {
    if (buffers.getLast().bytes() >= bytesPerBuffer) {
      freeze();
    }
    while (!seals.isEmpty() && (seals.size() > MAX_FROZEN_BUFFERS || seals.element().isDone())) {
      Background.await(seals.element());
      var _ = seals.remove();
      spare = buffers.removeFirst();
    }
    archive.deleteRetired();
  }

  public void append(List<Batch.Append> records, long expiry) {
    HistoryBuffer buffer = buffers.getLast();
    for (Batch.Append record : records) {
      buffer.append(record);
      lastClock = record.clock();
    }
    recordCount += records.size();
    expireBefore = Math.max(expireBefore, expiry);
  }

  public long recordCount() {
    return recordCount;
  }

  public byte @Nullable [] record(long clock) {
    if (clock < expireBefore) {
      return null;
    }
    for (int index = buffers.size() - 1; index >= 0; index--) {
      if (buffers.get(index).firstClock() <= clock) {
        return buffers.get(index).record(clock);
      }
    }
    List<Segment> segments = archive.segments.files();
    int index = Shelf.firstReaching(segments, clock);
    return index < segments.size() && segments.get(index).part.firstClock() <= clock
        ? archive.records.record(segments.get(index), clock)
        : null;
  }

  public List<byte[]> records(long afterClock, Quota quota) {
    var found = new ArrayList<byte[]>();
    long after = Math.max(afterClock, expireBefore - 1);
    List<Segment> segments = archive.segments.files();
    int index = Shelf.firstReaching(segments, after);
    for (; index < segments.size() && !quota.isSpent(); index++) {
      archive.records.collect(segments.get(index), after, quota, found);
      after = Math.max(after, segments.get(index).part.lastClock());
    }
    for (HistoryBuffer buffer : buffers) {
      buffer.collect(after, quota, found);
    }
    return found;
  }

  public long next(long term, long mask, long afterClock) {
    long key = TermCursor.keyOf(term);
    long after = Math.max(afterClock, expireBefore - 1);
    long found = Store.NONE;
    List<IndexRun> runs = archive.runs.files();
    for (int index = 0; index < runs.size() && found == Store.NONE; index++) {
      if (runs.get(index).part.lastClock() > after) {
        found = runs.get(index).next(key, mask, after);
      }
    }
    for (int index = 0; index < buffers.size() && found == Store.NONE; index++) {
      if (buffers.get(index).lastClock() > after) {
        found = buffers.get(index).postings.next(key, mask, after);
      }
    }
    return found;
  }

  public long previous(long term, long mask, long beforeClock) {
    long key = TermCursor.keyOf(term);
    long found = Store.NONE;
    for (int index = buffers.size() - 1; index >= 0 && found == Store.NONE; index--) {
      if (buffers.get(index).firstClock() < beforeClock) {
        found = buffers.get(index).postings.previous(key, mask, beforeClock);
      }
    }
    List<IndexRun> runs = archive.runs.files();
    for (int index = runs.size() - 1; index >= 0 && found == Store.NONE; index--) {
      if (runs.get(index).part.firstClock() < beforeClock) {
        found = runs.get(index).previous(key, mask, beforeClock);
      }
    }
    return found < expireBefore ? Store.NONE : found;
  }

  /** Links files that hold exactly the present history into a folder. They are not yet synced. */
  public CompletableFuture<HistoryState> linkInto(Path checkpoint) {
    freeze();
    archive.deleteRetired();
    return archive.linkInto(checkpoint, recordCount, lastClock, expireBefore);
  }

  /** Waits until everything is in files, and those are merged. */
  public void settle() {
    freeze();
    archive.settle();
    makeRoom();
  }

  /** Background work must have ended. */
  @Override
  public void close() {
    archive.releaseAll();
  }

  private void freeze() {
    if (!buffers.getLast().isEmpty()) {
      seals.add(archive.seal(buffers.getLast(), expireBefore));
      buffers.add(spare == null ? new HistoryBuffer() : spare.emptied());
      spare = null;
    }
  }
}
