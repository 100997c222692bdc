package dev.unpick.storage.values;

import java.nio.file.Path;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/** RocksDB's table files, apart from any database. */
public final class RocksTables {
  private RocksTables() {}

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
