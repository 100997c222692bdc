package dev.unpick.node.replica;

import dev.unpick.core.control.Purges;
import dev.unpick.replication.ReplicatedLog;
import dev.unpick.replication.disk.Durable;
import dev.unpick.storage.DiskStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * Rids one replica's files of what is deleted, when its store {@linkplain Purges asks} for that.
 * The values are written anew, and then snapshots replace the older ones and the log.
 */
public final class Purge implements AutoCloseable {
  /** A snapshot keeps the log from the one before, and the first may be amid the old files. */
  private static final int SNAPSHOTS = 3;

  /** Between snapshots, so that followers keep up. */
  private static final long PAUSE_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final String FILE = "purged";

  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A process's stores share their threads for compaction, and live writes need some. */
  private static final Semaphore REWRITING = new Semaphore(1);

  /** It has the last round that was finished. */
  private final Path file;

  private final BooleanSupplier hasRoom;
  private long dueNanos = System.nanoTime();
  private long lookedAtIndex;

  /** True if it has saved a snapshot that is yet to be counted. */
  private volatile CompletableFuture<Boolean> step = CompletableFuture.completedFuture(false);

  /** The round that is under way or finished, or -1 until the file has been read. */
  private long round = -1;

  private int snapshotsLeft;

  /** The log up to here may have what the round is to remove. */
  private long askedAtIndex;

  Purge(Path replicaFolder, BooleanSupplier hasRoom) {
    file = replicaFolder.resolve(FILE);
    this.hasRoom = hasRoom;
  }

  /** On the replica's thread. Returns the nanoseconds until more is due. */
  long work(DiskStore store, ReplicatedLog log, long appliedIndex) {
    if (appliedIndex == lookedAtIndex && step.isDone() && !step.join()) {
      return Long.MAX_VALUE;
    }
    long now = System.nanoTime();
    if (now - dueNanos >= 0) {
      dueNanos =
          now + (step.isDone() && takeStep(store, log, appliedIndex) ? PAUSE_NANOS : RETRY_NANOS);
    }
    return dueNanos - now;
  }

  /** Returns false if it has to wait its turn. */
  private boolean takeStep(DiskStore store, ReplicatedLog log, long appliedIndex) {
    if (step.join() && --snapshotsLeft == 0) {
      // A snapshot that had nothing new to save has dropped none of the log.
      if (hasEntriesOfTheRound(log)) {
        snapshotsLeft = 1;
      } else {
        noteFinished();
      }
    }
    step = CompletableFuture.completedFuture(false);
    long asked = Purges.roundIn(store);
    round = round < 0 && asked != 0 ? read(file) : round;
    if (snapshotsLeft > 0 && appliedIndex != lookedAtIndex) {
      log.endFiles();
      step = log.snapshot();
    } else if (snapshotsLeft == 0 && asked != 0 && asked != round) {
      if (!hasRoom.getAsBoolean() || !REWRITING.tryAcquire()) {
        return false;
      }
      round = asked;
      askedAtIndex = appliedIndex;
      snapshotsLeft = SNAPSHOTS;
      var rewriting = new CompletableFuture<Boolean>();
      step = rewriting;
      var _ = rewriting.thenRun(REWRITING::release);
      log.endFiles();
      // A failure stops the replica, which then begins again.
      var _ = store.purge().whenComplete((_, _) -> rewriting.complete(false));
    }
    lookedAtIndex = appliedIndex;
    return true;
  }

  private boolean hasEntriesOfTheRound(ReplicatedLog log) {
    var first = new AtomicLong(Long.MAX_VALUE);
    log.readAfter(
        0,
        (index, _) -> {
          first.set(index);
          return false;
        });
    return first.get() <= askedAtIndex;
  }

  private void noteFinished() {
    try {
      Durable.replace(file, Long.toString(round).getBytes(StandardCharsets.US_ASCII));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The last round that a replica has finished, or 0. Any thread may ask. */
  public static long finishedIn(Path replicaFolder) {
    return read(replicaFolder.resolve(FILE));
  }

  private static long read(Path file) {
    try {
      return Long.parseLong(Files.readString(file));
    } catch (IOException | NumberFormatException _) {
      return 0;
    }
  }

  /** A peer's files replace the store's, and that peer may not have purged them yet. */
  void startOver() {
    close();
    step = CompletableFuture.completedFuture(false);
    round = 0;
    snapshotsLeft = 0;
    var _ = file.toFile().delete();
  }

  /** Any thread may. */
  @Override
  public void close() {
    step.complete(false);
  }
}
