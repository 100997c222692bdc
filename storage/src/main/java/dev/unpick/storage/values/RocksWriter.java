package dev.unpick.storage.values;

import dev.unpick.storage.error.StoreException;
import java.nio.file.Path;
import java.time.Duration;
import org.rocksdb.Checkpoint;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * Changes RocksDB, and does the waiting when that has fallen behind. A write must never wait inside
 * RocksDB: if the flush that it waits for meets a full disk, the recovery queues behind the write,
 * and neither ever ends.
 */
final class RocksWriter {
  private static final Duration RETRY = Duration.ofMillis(1);

  /** What may join level 0 before a checkpoint's flush begins, and the file of that flush. */
  private static final int CHECKPOINT_FILES = RocksSettings.MEMTABLES + 1;

  private interface Attempt {
    boolean succeeds() throws RocksDBException;
  }

  private final RocksDB database;
  private final WriteOptions options;

  RocksWriter(RocksDB database, RocksSettings settings) {
    this.database = database;
    options = settings.writing;
  }

  /** Writes a batch, and empties it. */
  void write(WriteBatch batch) throws RocksDBException {
    repeat(() -> tryWrite(batch));
    batch.clear();
  }

  void checkpoint(Path target) throws RocksDBException {
    try (var nothing = new WriteBatch();
        var checkpoint = Checkpoint.create(database)) {
      // RocksDB would wait for room in level 0 itself, for as long as the disk is full.
      repeat(() -> tryWrite(nothing) && hasRoomForCheckpoint());
      checkpoint.createCheckpoint(target.toString());
    }
  }

  private boolean hasRoomForCheckpoint() throws RocksDBException {
    int files = Integer.parseInt(database.getProperty("rocksdb.num-files-at-level0"));
    return files + CHECKPOINT_FILES < RocksSettings.MAX_LEVEL0_FILES;
  }

  /** Returns false, with nothing written, during a stall. Throws what has stopped RocksDB. */
  private boolean tryWrite(WriteBatch batch) throws RocksDBException {
    try {
      database.write(options, batch);
      return true;
    } catch (RocksDBException e) {
      if (e.getStatus() != null && e.getStatus().getCode() == Status.Code.Incomplete) {
        return false;
      }
      throw e;
    }
  }

  private void repeat(Attempt attempt) throws RocksDBException {
    if (attempt.succeeds()) {
      return;
    }
    long failuresBefore = failures();
    while (true) {
      pause();
      boolean failed = failures() > failuresBefore;
      if (attempt.succeeds()) {
        return;
      }
      if (failed) {
        // Any other failure would have stopped RocksDB, and the attempt would have thrown it.
        throw new RocksDBException(
            "No room to compact", new Status(Status.Code.IOError, Status.SubCode.NoSpace, ""));
      }
    }
  }

  private long failures() throws RocksDBException {
    return database.getLongProperty("rocksdb.background-errors");
  }

  private static void pause() {
    try {
      Thread.sleep(RETRY);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new StoreException("The store closed while a write waited", e);
    }
  }
}
