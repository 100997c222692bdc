package dev.unpick.verify;

import dev.unpick.backup.Cut;
import dev.unpick.core.upgrade.Upgrade;
import dev.unpick.model.Catalog;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.node.services.KeptCode;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.StoreOptions;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** A cut on the local disk, with its stores open and its code loaded. */
final class LocalCut implements AutoCloseable {
  private static final int HEAP_PER_STORE_BYTE = 16;
  private static final long LEAST_STORE_BYTES = 1 << 20;
  private static final long MOST_STORE_BYTES = 96 << 20;

  private final String cluster;
  private final List<DiskStore> stores = new ArrayList<>();
  private final ClusterCopy copy;

  /**
   * @param folders the stores', by group
   * @param files like a node's data folder, with the layout and the kept releases
   */
  LocalCut(Instant time, Collection<Path> folders, Path files, long release) throws IOException {
    LayoutRecord layout = LayoutRecord.readFrom(files);
    cluster = layout.cluster();
    var kept = new KeptCode(files);
    Catalog catalog =
        Cluster.catalog(LayoutRecord.fileIn(files), layout.services(), kept.loadOrThrow(release))
            .withFingerprint(release)
            .withKeptCode(kept::load);
    try {
      folders.forEach(
          folder -> stores.add(DiskStore.openReadOnly(folder, storeOptions(folders.size()))));
      copy = new ClusterCopy(time, catalog, stores);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  static LocalCut restore(Cut cut, Path folder) throws IOException {
    Cut.Restored restored = cut.restoreInto(Folders.create(folder), Upgrade::convertCopy);
    return new LocalCut(
        restored.time(), restored.stores().values(), restored.files(), cut.deployed().release());
  }

  /** For each of some stores that are open together. */
  static StoreOptions storeOptions(int count) {
    return StoreOptions.ofMemory(
        Math.clamp(
            Runtime.getRuntime().maxMemory() / HEAP_PER_STORE_BYTE / count,
            LEAST_STORE_BYTES,
            MOST_STORE_BYTES));
  }

  String cluster() {
    return cluster;
  }

  ClusterCopy copy() {
    return copy;
  }

  @Override
  public void close() {
    stores.forEach(DiskStore::close);
  }
}
