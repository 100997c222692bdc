package dev.unpick.storage.history;

import dev.unpick.storage.file.Background;
import dev.unpick.storage.file.FrameReader;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** What the owning thread's reads of all history files share. */
final class Lookups {
  private static final int BYTES_PER_ROOT = 192;
  private static final int BYTES_PER_NODE = 1200;
  private static final int WARMING_THREADS = 2;
  private static final int WARMING_READ_BYTES = 256 << 10;

  /** By run and key. Most have an entry or two. */
  final ReadCache<Node> roots;

  /** By file and pointer. Most are full. */
  final ReadCache<Node> nodes;

  /** Takes a file at most once each time that it is opened. */
  private final Background.Lane warming;

  Lookups(long cacheBytes, Background background) {
    roots = new ReadCache<>((int) (cacheBytes / 2 / BYTES_PER_ROOT) + 1);
    nodes = new ReadCache<>((int) (cacheBytes / 2 / BYTES_PER_NODE) + 1);
    warming = background.lane("warm", WARMING_THREADS);
  }

  FrameReader open(Path path) {
    return FrameReader.scattered(path, cold -> warming.run(() -> warm(cold)));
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
