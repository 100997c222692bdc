package dev.unpick.verify;

import dev.unpick.oracle.Scratch;
import dev.unpick.storage.DiskStore;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The stores that take what does not fit into a replay's share of the heap. */
public final class DiskScratch implements AutoCloseable {
  private static final int MOST_STORES = 8;

  private final Map<Integer, DiskStore> opened = new ConcurrentHashMap<>();
  private final Scratch scratch;

  /** The folder's owner deletes it, after closing this. */
  public DiskScratch(Path folder, long memoryBytes) {
    int count = Math.min(Runtime.getRuntime().availableProcessors(), MOST_STORES);
    scratch =
        new Scratch(
            memoryBytes,
            count,
            number ->
                opened.computeIfAbsent(
                    number,
                    _ ->
                        DiskStore.open(
                            folder.resolve("scratch-" + number), LocalCut.storeOptions(count))));
  }

  public Scratch scratch() {
    return scratch;
  }

  @Override
  public void close() {
    opened.values().forEach(DiskStore::close);
  }
}
