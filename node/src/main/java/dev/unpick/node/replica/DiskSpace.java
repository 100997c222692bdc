package dev.unpick.node.replica;

import dev.unpick.core.topology.NodeReport;
import java.io.IOException;
import java.nio.file.FileStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a reserve on the data disk, so that writes are refused before files fail halfway. */
final class DiskSpace {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSpace.class);

  private final FileStore disk;
  private final String node;
  private volatile @Nullable String shortage;
  private volatile long totalBytes;
  private volatile long freeBytes;

  DiskSpace(FileStore disk, String node) {
    this.disk = disk;
    this.node = node;
  }

  /** Null while there is room. */
  @Nullable String shortage() {
    return shortage;
  }

  NodeReport.Disk report(boolean reclaiming) {
    return new NodeReport.Disk(totalBytes, freeBytes, shortage != null, reclaiming);
  }

  static String describe(String node, long reserveBytes) {
    return "The disk of " + node + " has under " + (reserveBytes >> 20) + " MiB free";
  }

  /** Any thread may measure. */
  synchronized NodeReport.Disk measure() {
    try {
      totalBytes = disk.getTotalSpace();
      freeBytes = disk.getUsableSpace();
      long reserve = report(false).reserveBytes();
      boolean full = freeBytes < reserve;
      if (full && shortage == null) {
        LOG.warn("The data disk is nearly full. Writes are refused until there is room");
      }
      shortage = full ? describe(node, reserve) : null;
    } catch (IOException e) {
      shortage = "The disk of " + node + " cannot be read: " + e.getMessage();
    }
    return report(false);
  }
}
