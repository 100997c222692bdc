package dev.unpick.storage.file;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * How stores share the files that their process may have open. The rest are for the ten that each
 * replica always holds, and for sockets.
 */
public final class OpenFiles {

  private static final int LIMIT =
      ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
          ? Math.clamp(unix.getMaxFileDescriptorCount(), 0, Integer.MAX_VALUE)
          : Integer.MAX_VALUE;

  /** For look-ups in history, of all stores together. */
  static final int OF_HISTORY = LIMIT / 8;

  /** RocksDB keeps no fewer. */
  private static final int LEAST_TABLES = 10;

  private static final int MOST_TABLES = 512;

  private OpenFiles() {}

  /** The tables that each of so many stores may keep open. */
  public static int tablesOfOneAmong(int stores) {
    return Math.clamp(LIMIT / 4 / Math.max(1, stores), LEAST_TABLES, MOST_TABLES);
  }
}
