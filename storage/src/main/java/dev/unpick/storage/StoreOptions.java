package dev.unpick.storage;

import dev.unpick.storage.file.OpenFiles;
import dev.unpick.storage.history.History;
import dev.unpick.storage.values.BlockCache;
import dev.unpick.storage.values.Values;
import org.jspecify.annotations.Nullable;

/** How much memory one store may use. Three quarters of it is on the heap. */
public record StoreOptions(Values.Budget values, History.Budget history) {
  private static final long MIN_BYTES = 1 << 20;
  private static final long MAX_BYTES = 8L << 30;

  public static final StoreOptions DEFAULT = ofMemory(96 << 20);

  /** Shares out one total. A store takes it only as it fills. */
  public static StoreOptions ofMemory(long bytes) {
    return ofMemory(bytes, null, 1);
  }

  /** The same for one of several stores, which may take its eighth for blocks from their cache. */
  public static StoreOptions ofMemory(long bytes, @Nullable BlockCache blocks, int stores) {
    if (bytes < MIN_BYTES || bytes > MAX_BYTES) {
      throw new IllegalArgumentException(
          "A store needs between 1 MiB and 8 GiB of memory, not " + bytes + " bytes");
    }
    long percent = bytes / 100;
    return new StoreOptions(
        new Values.Budget(
            27 * percent, 3 * percent, 25 * percent, blocks, OpenFiles.tablesOfOneAmong(stores)),
        new History.Budget(18 * percent, 19 * percent, 8 * percent));
  }
}
