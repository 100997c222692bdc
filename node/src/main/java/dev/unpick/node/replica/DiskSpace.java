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

  private static final long MAX_RESERVE_BYTES = 256 << 20;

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

  static long reserveOf(long totalBytes) {
    return Math.min(MAX_RESERVE_BYTES, totalBytes / 20);
  }

  void measure() {
    try {
      totalBytes = disk.getTotalSpace();
      freeBytes = disk.getUsableSpace();
      long reserve = reserveOf(totalBytes);
      boolean full = freeBytes < reserve;
      if (full && shortage == null) {
        LOG.warn("The data disk is nearly full. Writes are refused until there is room");
      }
      shortage =
          full ? "The disk of " + node + " has under " + (reserve >> 20) + " MiB free" : null;
    } catch (IOException e) {
      shortage = "The disk of " + node + " cannot be read: " + e.getMessage();
    }
  }
}
