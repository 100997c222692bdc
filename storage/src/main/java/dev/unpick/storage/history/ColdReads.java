package dev.unpick.storage.history;

import dev.unpick.storage.file.Background;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;

/** What a store's readers know, and do, about files that are not in the system's cache. */
final class ColdReads {
  private static final int WARMING_THREADS = 2;
  private static final int WARMING_READ_BYTES = 256 << 10;
  private static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Background.Lane warming;
  private volatile long lastNanos = System.nanoTime() - RECENT_NANOS;

  ColdReads(Background background) {
    warming = background.lane("warm", WARMING_THREADS);
  }

  /** Look-ups in the index are waiting for the disk. */
  void note() {
    lastNanos = System.nanoTime();
  }

  boolean areRecent() {
    return System.nanoTime() - lastNanos < RECENT_NANOS;
  }

  void warmSoon(Path path) {
    warming.run(() -> warm(path));
  }

  /** Brings a file into the system's cache, where a repair would wait for it a page at a time. */
  private static void warm(Path path) {
    try (var channel = FileChannel.open(path)) {
      var buffer = ByteBuffer.allocate(WARMING_READ_BYTES);
      while (channel.read(buffer) >= 0) {
        buffer.clear();
      }
    } catch (IOException _) {
      // The file was merged away. Any other trouble is for the read that needs it to report.
    }
  }
}
