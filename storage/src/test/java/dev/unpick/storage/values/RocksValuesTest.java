package dev.unpick.storage.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;
import static org.junit.jupiter.api.condition.OS.LINUX;

import dev.unpick.model.Quota;
import dev.unpick.storage.RocksLibrary;
import dev.unpick.storage.error.DiskFullException;
import dev.unpick.storage.error.StoreException;
import dev.unpick.storage.file.BytePages;
import dev.unpick.storage.file.Folders;
import dev.unpick.storage.file.OpenFiles;
import dev.unpick.testsupport.Descriptors;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.Env;
import org.rocksdb.Priority;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** RocksDB is made to fall behind by taking its threads away. */
@Timeout(value = 60, threadMode = SEPARATE_THREAD)
class RocksValuesTest {
  private static final int SPACE = 1;
  private static final int MEMTABLE_BYTES = 64 << 10;
  private static final int OPEN_TABLES = OpenFiles.tablesOfOneAmong(Integer.MAX_VALUE);
  private static final int ROUNDS = RocksSettings.MAX_LEVEL0_FILES + 4;

  @TempDir Path folder;
  @TempDir Path checkpoints;
  private RocksValues rocks;

  @BeforeEach
  void open() {
    RocksLibrary.load();
    rocks =
        new RocksValues(
            folder, new Values.Budget(0, 0, 4 * MEMTABLE_BYTES, null, OPEN_TABLES), false);
  }

  @AfterEach
  @Timeout(value = 60, threadMode = SEPARATE_THREAD)
  void close() {
    setThreads(1, 1);
    rocks.close();
    Folders.list(folder).forEach(Folders::delete);
  }

  @Test
  void aStalledWriteGoesOnOnceTheFlushHasRun() throws Exception {
    setThreads(0, 0);
    var writing = new Work(this::fillAMemtable).untilItWaits();
    setThreads(1, 1);
    writing.task.get();
    for (int round = 0; round < ROUNDS; round++) {
      assertThat(rocks.get(SPACE, key(round))).isEqualTo(value(round));
    }
  }

  @Test
  @EnabledOnOs(LINUX)
  void aStoreAmongManyKeepsOnlyItsShareOfTablesOpen() throws IOException {
    setThreads(1, 0);
    int tables = 3 * OPEN_TABLES;
    IntStream.range(0, tables).forEach(this::checkpointAChange);

    assertThat(rocks.page(SPACE, new byte[0], null, Quota.page(tables))).isNotEmpty();

    assertThat(folder.toFile().list()).filteredOn(it -> it.endsWith(".sst")).hasSize(tables);
    assertThat(Descriptors.under(folder))
        .filteredOn(it -> it.endsWith(".sst"))
        .hasSizeBetween(1, OPEN_TABLES);
  }

  @Test
  void aStalledWriteCanBeInterrupted() {
    setThreads(0, 0);
    var writing = new Work(this::fillAMemtable).untilItWaits();
    writing.thread.interrupt();
    assertThatThrownBy(writing.task::get).hasCauseExactlyInstanceOf(StoreException.class);
  }

  @Test
  @EnabledOnOs(LINUX)
  void aStalledWriteFailsIfTheFlushMeetsAFullDisk() throws IOException {
    setThreads(0, 0);
    var writing = new Work(this::fillAMemtable).untilItWaits();
    fillTheDisk();
    setThreads(1, 1);
    assertThatThrownBy(writing.task::get).hasCauseInstanceOf(DiskFullException.class);
  }

  @Test
  @EnabledOnOs(LINUX)
  void aStalledCheckpointFailsIfTheCompactionMeetsAFullDisk() throws IOException {
    // Until a lower level holds the key, a compaction just moves a file, and needs no room.
    IntStream.range(0, ROUNDS).forEach(this::checkpointAChange);
    setThreads(1, 0);
    var saving = new Work(this::checkpointAChange).untilItWaits();
    fillTheDisk();
    setThreads(1, 1);
    assertThatThrownBy(saving.task::get)
        .hasCauseInstanceOf(DiskFullException.class)
        .hasRootCauseMessage("No room to compact");
  }

  @Test
  void aQuotaCountsAsAFullDisk() {
    var status = new Status(Status.Code.IOError, Status.SubCode.None, "");
    var quota = new RocksDBException("While appending to file: 9.sst: Disk quota exceeded", status);
    assertThat(RocksValues.failure(folder, quota)).isInstanceOf(DiskFullException.class);
  }

  private void fillAMemtable(int round) {
    put(key(round), value(round));
  }

  private void checkpointAChange(int round) {
    put(key(0), key(round));
    rocks.checkpoint(checkpoints.resolve(Folders.uniqueName("")));
  }

  private void put(byte[] key, byte[] value) {
    var generation = new Generation(new BytePages.Pool(0));
    generation.space(SPACE).put(key, Keys.hash(key), value, true);
    rocks.write(generation);
  }

  /** Each table that RocksDB will write next leads to the device that is always full. */
  private void fillTheDisk() throws IOException {
    for (int number = 0; number < 5 * ROUNDS; number++) {
      Path table = folder.resolve("%06d.sst".formatted(number));
      if (!Files.exists(table, LinkOption.NOFOLLOW_LINKS)) {
        Files.createSymbolicLink(table, Path.of("/dev/full"));
      }
    }
  }

  private static void setThreads(int flushing, int compacting) {
    Env.getDefault().setBackgroundThreads(flushing, Priority.HIGH);
    Env.getDefault().setBackgroundThreads(compacting, Priority.LOW);
  }

  private static byte[] key(int round) {
    return new byte[] {(byte) round};
  }

  private static byte[] value(int round) {
    byte[] value = new byte[2 * MEMTABLE_BYTES];
    new SplittableRandom(round).nextBytes(value);
    return value;
  }

  /** Does more rounds than RocksDB can take without its threads. */
  private static final class Work {
    final FutureTask<?> task;
    final Thread thread;

    Work(IntConsumer round) {
      task = new FutureTask<>(() -> IntStream.range(0, ROUNDS).forEach(round), true);
      thread = Thread.ofPlatform().daemon().start(task);
    }

    Work untilItWaits() {
      while (thread.getState() != Thread.State.TIMED_WAITING) {
        assertThat(task).isNotDone();
        LockSupport.parkNanos(100_000);
      }
      return this;
    }
  }
}
