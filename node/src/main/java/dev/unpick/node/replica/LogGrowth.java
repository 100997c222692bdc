package dev.unpick.node.replica;

import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;

/**
 * How much more of the disk one replica's log and snapshots can take, and how fast they and its
 * rows do. Any thread may use it.
 */
final class LogGrowth {
  /**
   * The log reaches back to the snapshot before the last. The last one also keeps the files that
   * the store has replaced since, which are taken to be as much as a snapshot's worth of log.
   */
  private static final int SNAPSHOTS_WORTH = 3;

  /** A log is dropped by whole files, and may have a spare one. */
  private static final long WHOLE_FILES_BYTES = 2 * (8 << 20);

  /** A start replays the log in a burst. */
  private static final Duration SHORTEST_BASIS = Duration.ofMinutes(1);

  /** The log grows evenly until it has taken its room, and the rows go on growing. */
  record Outlook(long roomBytes, double bytesPerSecond, double rowBytesPerSecond) {
    static final Outlook NONE = new Outlook(0, 0, 0);

    double after(double seconds) {
      return Math.min((double) roomBytes, bytesPerSecond * seconds) + rowBytesPerSecond * seconds;
    }
  }

  private final File folder;
  private final RowGrowth rows;
  private final long snapshotBytes;
  private final long startedNanos;
  private volatile long storedBytes;
  private final LongAdder appliedBytes = new LongAdder();
  private final LongAdder countedBytes = new LongAdder();

  LogGrowth(Path folder, long snapshotBytes, RowGrowth rows, long nowNanos) {
    this.rows = rows;
    this.folder = folder.toFile();
    this.snapshotBytes = snapshotBytes;
    startedNanos = nowNanos;
  }

  /**
   * Notes an entry.
   *
   * @param counted what the entry counts for towards a snapshot
   */
  void applied(long bytes, long counted) {
    appliedBytes.add(bytes);
    countedBytes.add(counted);
  }

  /** Since the replica was opened. */
  long appliedBytes() {
    return appliedBytes.sum();
  }

  /** As last measured. */
  long storedBytes() {
    return storedBytes;
  }

  /** It lists a folder, so a request does not wait for it. */
  void measure() {
    File[] files = folder.listFiles();
    storedBytes = files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum();
    rows.measure(System.nanoTime());
  }

  Outlook outlook(long nowNanos) {
    long nanos = nowNanos - startedNanos;
    if (nanos < SHORTEST_BASIS.toNanos() || countedBytes.sum() == 0) {
      return Outlook.NONE;
    }
    double betweenSnapshots = (double) snapshotBytes * appliedBytes() / countedBytes.sum();
    long most = (long) (SNAPSHOTS_WORTH * betweenSnapshots) + WHOLE_FILES_BYTES;
    return new Outlook(
        Math.max(0, most - storedBytes),
        (double) appliedBytes() * 1e9 / (double) nanos,
        rows.bytesPerSecond());
  }
}
