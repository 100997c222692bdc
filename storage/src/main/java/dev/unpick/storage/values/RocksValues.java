package dev.unpick.storage.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.model.Quota;
import dev.unpick.storage.error.CorruptStoreException;
import dev.unpick.storage.error.DiskFullException;
import dev.unpick.storage.error.StoreException;
import dev.unpick.storage.values.SpaceBuffer.Change;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;

/**
 * The flushed values. A stored key is its space, in four big-endian bytes, and then the key. The
 * owning thread reads, and one background thread writes.
 */
final class RocksValues implements AutoCloseable {
  private static final int MAX_WRITE_BYTES = 256 << 10;
  private static final String FILLER = "-".repeat(128 << 10);

  private final Path folder;
  private final RocksSettings settings;
  private final RocksDB database;
  private final RocksWriter writer;
  private final StoredKeys storedKeys;

  RocksValues(Path folder, Values.Budget budget, boolean readOnly) {
    this.folder = folder;
    storedKeys = new StoredKeys(budget.filterBytes());
    settings = new RocksSettings(budget.rocksBytes(), budget.blocks(), budget.openTables());
    try {
      database =
          readOnly
              ? RocksDB.openReadOnly(settings.options, folder.toString())
              : RocksDB.open(settings.options, folder.toString());
    } catch (RocksDBException e) {
      settings.close();
      throw failure(e);
    }
    writer = new RocksWriter(database, settings);
    try {
      findSpaces();
    } catch (RocksDBException e) {
      close();
      throw failure(e);
    }
  }

  boolean mayHold(int space, long hash) {
    return storedKeys.mayHold(space, hash);
  }

  byte @Nullable [] get(int space, byte[] key) {
    try {
      return database.get(stored(space, key));
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** The first entries of a range. */
  List<Change> page(int space, byte[] from, byte @Nullable [] to, Quota quota) {
    var page = new ArrayList<Change>();
    if (storedKeys.isEmpty(space)) {
      return page;
    }
    try (var bound = new Slice(to == null ? endOf(space) : stored(space, to));
        var range = new ReadOptions().setIterateUpperBound(bound);
        RocksIterator entries = database.newIterator(range)) {
      for (entries.seek(stored(space, from)); entries.isValid(); entries.next()) {
        byte[] key = entries.key();
        byte[] value = entries.value();
        page.add(new Change(Arrays.copyOfRange(key, Integer.BYTES, key.length), value));
        quota.spend(key.length + value.length);
        if (quota.isSpent()) {
          break;
        }
      }
      entries.status();
      return page;
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Not atomic: the generation goes on hiding these keys from readers until this returns. */
  void write(Generation generation) {
    try (var batch = new WriteBatch()) {
      for (var space : new TreeMap<>(generation.spaces).entrySet()) {
        clear(space.getKey(), space.getValue(), batch);
        writeEntries(space.getKey(), space.getValue(), batch);
      }
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** For the writing thread. It holds from the next memtable and filter on. */
  void resize(Values.Budget budget) {
    storedKeys.resize(budget.filterBytes());
    try {
      database.setOptions(
          MutableColumnFamilyOptions.builder()
              .setWriteBufferSize(RocksSettings.memtableBytes(budget.rocksBytes()))
              .build());
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Creates a folder of durable files that hold all that has been written. */
  void checkpoint(Path target) {
    try {
      writer.checkpoint(target);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  /** Any one thread may. */
  void compact() {
    try {
      database.compactRange(database.getDefaultColumnFamily(), null, null, settings.rewriting);
    } catch (RocksDBException e) {
      throw failure(e);
    }
  }

  void cancelCompaction() {
    settings.rewriting.setCanceled(true);
  }

  /**
   * RocksDB's manifest has the first and last keys of tables that are gone. It starts another only
   * when that is full, so this fills it. For the writing thread, which makes the checkpoints.
   */
  void renewManifest() {
    try {
      String old = Files.readString(folder.resolve("CURRENT"));
      var filler = new ColumnFamilyDescriptor(FILLER.getBytes(UTF_8), settings.filler);
      while (Files.readString(folder.resolve("CURRENT")).equals(old)) {
        try (ColumnFamilyHandle family = database.createColumnFamily(filler)) {
          database.dropColumnFamily(family);
        }
      }
    } catch (RocksDBException e) {
      throw failure(e);
    } catch (IOException e) {
      throw new StoreException("Cannot read " + folder, e);
    }
  }

  @Override
  public void close() {
    database.close();
    settings.close();
  }

  private void findSpaces() throws RocksDBException {
    try (RocksIterator entries = database.newIterator()) {
      for (entries.seekToFirst(); entries.isValid(); ) {
        int space = ByteBuffer.wrap(entries.key()).getInt();
        storedKeys.addUnknownKeys(space);
        entries.seek(endOf(space));
      }
      entries.status();
    }
  }

  private void clear(int space, SpaceBuffer buffer, WriteBatch batch) throws RocksDBException {
    if (storedKeys.isEmpty(space)) {
      return;
    }
    byte[] start = stored(space, Keys.LEAST);
    if (buffer.clearedWhole) {
      batch.deleteRange(start, endOf(space));
      writer.write(batch);
      storedKeys.clear(space);
    } else if (buffer.clearedBelow().length > 0) {
      batch.deleteRange(start, stored(space, buffer.clearedBelow()));
      writer.write(batch);
    }
  }

  private void writeEntries(int space, SpaceBuffer buffer, WriteBatch batch)
      throws RocksDBException {
    long bytes = 0;
    for (SpaceBuffer.DirtyKey dirty : buffer.dirtyKeys()) {
      byte[] key = stored(space, dirty.key());
      byte[] value = buffer.table.value(dirty.entry());
      long hash = Keys.hash(dirty.key());
      if (value != null) {
        storedKeys.add(space, hash);
        batch.put(key, value);
        bytes += key.length + value.length;
      } else if (storedKeys.mayHold(space, hash)
          && (storedKeys.isFiltered(space) || database.keyMayExist(key, null))) {
        // Most deleted keys were never stored, and their tombstones would slow every scan.
        batch.delete(key);
        bytes += key.length;
      }
      if (bytes >= MAX_WRITE_BYTES) {
        writer.write(batch);
        bytes = 0;
      }
    }
    if (bytes > 0) {
      writer.write(batch);
    }
  }

  private static byte[] stored(int space, byte[] key) {
    return ByteBuffer.allocate(Integer.BYTES + key.length).putInt(space).put(key).array();
  }

  /** After the last space this overflows to 0x80000000, which still sorts above it. */
  private static byte[] endOf(int space) {
    return stored(space + 1, Keys.LEAST);
  }

  private StoreException failure(RocksDBException cause) {
    return failure(folder, cause);
  }

  static StoreException failure(Path folder, RocksDBException cause) {
    Status status = cause.getStatus();
    if (status != null && status.getCode() == Status.Code.Corruption) {
      return new CorruptStoreException(folder, String.valueOf(cause.getMessage()), cause);
    }
    // RocksDB has no code for a quota.
    if ((status != null && status.getSubCode() == Status.SubCode.NoSpace)
        || DiskFullException.isMeantBy(cause)) {
      return new DiskFullException(folder, cause);
    }
    return new StoreException("RocksDB failed in " + folder + ": " + cause.getMessage(), cause);
  }
}
