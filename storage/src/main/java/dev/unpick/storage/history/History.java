package dev.unpick.storage.history;

import dev.unpick.model.Quota;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Slicing;
import dev.unpick.model.store.Store;
import dev.unpick.storage.file.Background;
import dev.unpick.storage.file.Gate;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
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
  private long bytesPerBuffer;
  private final Gate gate;

  /** Oldest first. All but the last are frozen, and have their task in {@link #seals}. */
  private final List<HistoryBuffer> buffers = new ArrayList<>(List.of(new HistoryBuffer()));

  private final ArrayDeque<CompletableFuture<?>> seals = new ArrayDeque<>();

  /** The last one sealed. Its arrays are used again, or they would soon fill the old generation. */
  private @Nullable HistoryBuffer spare;

  private long recordCount;
  private long lastClock;
  private volatile long expireBefore;
  private Slicing slicing;

  /** That of the last record, and so of all in the newest buffer. */
  private Slice slice;

  /** The files have every record below this, so reading one of those takes no lock. */
  private volatile long bufferedFrom;

  /** Opens the files that the state lists, which are in the folder. */
  public History(Path folder, HistoryState state, Budget budget, Background background, Gate gate) {
    this.gate = gate;
    bufferedFrom = state.lastClock() + 1;
    archive = new Archive(folder, state, budget, background);
    bytesPerBuffer = budget.bufferBytes() / (MAX_FROZEN_BUFFERS + 1);
    recordCount = state.recordCount();
    lastClock = state.lastClock();
    expireBefore = state.expireBefore();
    slicing = state.slicing();
    slice = state.lastSlice();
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

  /** What is over a smaller budget is written and freed now, since no write may come to do it. */
  public void resize(Budget budget) {
    long before = bytesPerBuffer;
    bytesPerBuffer = budget.bufferBytes() / (MAX_FROZEN_BUFFERS + 1);
    archive.resize(budget);
    if (bytesPerBuffer < before) {
      spare = null;
      shedIfOver(0);
      dropSealed(0);
      spare = null;
    }
  }

  /** Waits if sealing has fallen behind. */
  public void makeRoom() {
    if (buffers.getLast().bytes() >= bytesPerBuffer) {
      freeze();
    }
    dropSealed(MAX_FROZEN_BUFFERS);
  }

  /** Writes the buffers out and frees them, if the newest is over its size by more than this. */
  public void shedIfOver(long slackBytes) {
    if (buffers.getLast().bytes() > bytesPerBuffer + slackBytes) {
      freeze();
      dropSealed(0);
      spare = null;
    }
  }

  private void dropSealed(int mostFrozen) {
    while (!seals.isEmpty() && (seals.size() > mostFrozen || seals.element().isDone())) {
      Background.await(seals.element());
      var _ = seals.remove();
      gate.change(() -> spare = buffers.removeFirst());
      bufferedFrom = Objects.requireNonNull(spare).lastClock() + 1;
    }
    archive.deleteRetired();
  }

  /** The caller holds the gate. */
  public void append(Batch batch) {
    Slicing next = slicing.then(batch.slicing());
    // Once slices are to be shorter, the present one takes no more than that.
    long end = Math.min(slice.end(), next.endOfSlice(lastClock));
    for (Batch.Append record : batch.records()) {
      if (record.clock() >= end) {
        if (!buffers.getLast().isEmpty()) {
          replaceBuffer(takeSpare());
        }
        end = next.endOfSlice(record.clock());
        slice = new Slice(end, false);
      }
      buffers.getLast().append(record);
      lastClock = record.clock();
    }
    recordCount += batch.records().size();
    expireBefore = Math.max(expireBefore, batch.expireBefore());
    slicing = next;
  }

  public long recordCount() {
    return recordCount;
  }

  public byte @Nullable [] record(long clock) {
    byte[] buffered = clock < bufferedFrom ? null : bufferedRecord(clock);
    return buffered != null ? buffered : filedRecord(clock, archive.lookups);
  }

  private byte @Nullable [] bufferedRecord(long clock) {
    for (int index = buffers.size() - 1; index >= 0 && clock >= expireBefore; index--) {
      if (buffers.get(index).firstClock() <= clock) {
        return buffers.get(index).record(clock);
      }
    }
    return null;
  }

  private byte @Nullable [] filedRecord(long clock, Lookups lookups) {
    List<Segment> segments = archive.segments.files();
    int index = FileSet.firstReaching(segments, clock);
    return clock >= expireBefore
            && index < segments.size()
            && segments.get(index).part.firstClock() <= clock
        ? lookups.records.record(segments.get(index), clock)
        : null;
  }

  public List<byte[]> records(long afterClock, Quota quota) {
    var found = new ArrayList<byte[]>();
    long after = Math.max(afterClock, expireBefore - 1);
    List<Segment> segments = archive.segments.files();
    int index = FileSet.firstReaching(segments, after);
    for (; index < segments.size() && !quota.isSpent(); index++) {
      archive.lookups.records.collect(segments.get(index), after, quota, found);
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
    long found = RunSearch.next(archive.runs.files(), key, mask, after, archive.lookups);
    return found != Store.NONE ? found : nextBuffered(key, mask, after);
  }

  private long nextBuffered(long key, long mask, long after) {
    long found = Store.NONE;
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
        found = runs.get(index).previous(key, mask, beforeClock, archive.lookups);
      }
    }
    return found < expireBefore ? Store.NONE : found;
  }

  /** For any thread. */
  public List<Part> files() {
    return Stream.concat(archive.segments.files().stream(), archive.runs.files().stream())
        .map(file -> file.part)
        .toList();
  }

  public boolean isIndexCold() {
    return archive.coldReads.areRecent();
  }

  /** For any thread. */
  public void prefetch(long[] terms, long afterClock) {
    Lookups lookups = archive.others.lend();
    lookups.warmsFiles = false;
    try {
      for (long term : terms) {
        var _ =
            RunSearch.next(archive.runs.files(), TermCursor.keyOf(term), -1, afterClock, lookups);
      }
    } finally {
      lookups.warmsFiles = true;
      archive.others.takeBack(lookups);
    }
  }

  /** For another thread than the owner. It must be closed. */
  public final class Reader implements AutoCloseable {
    private final Lookups lookups = archive.others.lend();

    public byte @Nullable [] record(long clock) {
      byte[] buffered = clock < bufferedFrom ? null : gate.read(() -> bufferedRecord(clock));
      return buffered != null ? buffered : filedRecord(clock, lookups);
    }

    /** A buffer may leave for the files at any moment, and then they are asked for the rest. */
    public long next(long term, long mask, long afterClock) {
      long key = TermCursor.keyOf(term);
      for (long after = Math.max(afterClock, expireBefore - 1); ; ) {
        List<IndexRun> runs = archive.runs.files();
        long found = RunSearch.next(runs, key, mask, after, lookups);
        if (found != Store.NONE) {
          return found;
        }
        long searched = runs.isEmpty() ? after : Math.max(after, runs.getLast().part.lastClock());
        found = gate.read(() -> nextBuffered(key, mask, searched));
        List<IndexRun> since = archive.runs.files();
        if (since.isEmpty() || since.getLast().part.lastClock() <= searched) {
          return found;
        }
        after = searched;
      }
    }

    @Override
    public void close() {
      archive.others.takeBack(lookups);
    }
  }

  /** Links files that hold exactly the present history into a folder. They are not yet synced. */
  public CompletableFuture<HistoryState> linkInto(Path checkpoint) {
    freeze();
    archive.deleteRetired();
    return archive.linkInto(checkpoint, recordCount, lastClock, expireBefore, slicing);
  }

  public long expireBefore() {
    return expireBefore;
  }

  /** Waits until everything is in files, and those are merged and closed. */
  public void settle() {
    freeze();
    archive.settle(expireBefore, slicing);
    makeRoom();
  }

  /** Background work must have ended. */
  @Override
  public void close() {
    archive.close();
  }

  private void freeze() {
    if (!buffers.getLast().isEmpty()) {
      HistoryBuffer fresh = takeSpare();
      gate.change(() -> replaceBuffer(fresh));
    }
  }

  private HistoryBuffer takeSpare() {
    HistoryBuffer fresh = spare == null ? new HistoryBuffer() : spare.emptied();
    spare = null;
    return fresh;
  }

  /** The caller holds the gate. */
  private void replaceBuffer(HistoryBuffer fresh) {
    seals.add(archive.seal(buffers.getLast(), slice, expireBefore, slicing));
    buffers.add(fresh);
  }
}
