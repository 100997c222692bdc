package dev.unpick.storage.values;

import dev.unpick.storage.error.CorruptStoreException;
import dev.unpick.storage.file.Folders;
import dev.unpick.storage.file.OpenFiles;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** RocksDB's table files, apart from any database. */
public final class RocksTables {
  private static final long LEAST_MEMORY_BYTES = 1 << 20;

  private RocksTables() {}

  /**
   * Checks that a checkpoint's own manifest still names just the tables in its folder. RocksDB
   * takes some damage to that for a torn end, and opens an earlier state without a word.
   */
  public static void verifyManifest(Path checkpoint) {
    List<String> present =
        Folders.list(checkpoint).stream()
            .map(Folders::name)
            .filter(name -> name.endsWith(".sst"))
            .sorted()
            .toList();
    try (var settings = new RocksSettings(LEAST_MEMORY_BYTES, null, OpenFiles.tablesOfOneAmong(1));
        RocksDB database = RocksDB.openReadOnly(settings.options, checkpoint.toString())) {
      List<String> named =
          database.getLiveFilesMetaData().stream()
              .map(table -> Folders.name(Path.of(table.fileName())))
              .sorted()
              .toList();
      if (!named.equals(present)) {
        throw new CorruptStoreException(checkpoint, "RocksDB's manifest does not name its tables");
      }
    } catch (RocksDBException e) {
      throw new CorruptStoreException(checkpoint, String.valueOf(e.getMessage()), e);
    }
  }

  /** Checks each block against the checksum that it was written with. */
  public static void verify(Path table) {
    try (var options = new Options();
        var reader = new SstFileReader(options)) {
      reader.open(table.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      throw RocksValues.failure(table, e);
    }
  }
}
