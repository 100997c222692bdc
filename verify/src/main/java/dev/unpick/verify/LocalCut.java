package dev.unpick.verify;

import dev.unpick.model.Catalog;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.node.services.KeptCode;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.StoreOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;

/** A cut on the local disk, with its stores open. */
final class LocalCut implements AutoCloseable {
  private static final int HEAP_PER_STORE_BYTE = 16;
  private static final long LEAST_STORE_BYTES = 1 << 20;
  private static final long MOST_STORE_BYTES = 96 << 20;

  private final List<DiskStore> stores = new ArrayList<>();
  private final ClusterCopy copy;

  private LocalCut(CutFiles cut, Catalog catalog) {
    List<Path> folders = cut.stores();
    Instant time = Instant.EPOCH.plus(cut.micros(), ChronoUnit.MICROS);
    try {
      folders.forEach(
          folder -> stores.add(DiskStore.openReadOnly(folder, storeOptions(folders.size()))));
      copy = new ClusterCopy(time, catalog, stores);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** It runs the cluster's jars. */
  static LocalCut withCode(CutFiles cut) throws IOException {
    var kept = new KeptCode(cut.files());
    return new LocalCut(
        cut,
        Cluster.catalog(
                LayoutRecord.fileIn(cut.files()),
                LayoutRecord.readFrom(cut.files()).services(),
                kept.loadOrThrow(cut.release()))
            .withFingerprint(cut.release())
            .withKeptCode(kept::load));
  }

  static LocalCut withoutCode(CutFiles cut) {
    return new LocalCut(cut, ClusterCopy.codeless(cut.stores().size() - 1));
  }

  /** For each of some stores that are open together. */
  static StoreOptions storeOptions(int count) {
    return StoreOptions.ofMemory(
        Math.clamp(
            Runtime.getRuntime().maxMemory() / HEAP_PER_STORE_BYTE / count,
            LEAST_STORE_BYTES,
            MOST_STORE_BYTES));
  }

  ClusterCopy copy() {
    return copy;
  }

  @Override
  public void close() {
    stores.forEach(DiskStore::close);
  }
}
