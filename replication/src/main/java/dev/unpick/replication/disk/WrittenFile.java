package dev.unpick.replication.disk;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * The last entry that a replica's own log is known to have synced. A log alone cannot tell a torn
 * write from a damaged or missing end, and the {@link Mark} is lost in a reboot.
 *
 * <p>It is raised after the log's sync and without one of its own, so a power cut may leave it too
 * low, but never too high. A file that is missing or damaged says nothing.
 *
 * <pre>
 * long index | long the index with every bit inverted
 * </pre>
 */
final class WrittenFile implements Closeable {
  private static final int BYTES = 2 * Long.BYTES;

  private final Path path;
  private final RandomAccessFile file;
  private long index;

  WrittenFile(Path directory) throws IOException {
    path = directory.resolve("written");
    file = new RandomAccessFile(path.toFile(), "rw");
    try {
      ByteBuffer bytes = ByteBuffer.allocate(BYTES);
      if (file.read(bytes.array()) == BYTES && bytes.getLong(0) == ~bytes.getLong(Long.BYTES)) {
        index = bytes.getLong(0);
      }
    } catch (IOException e) {
      file.close();
      throw e;
    }
  }

  Path path() {
    return path;
  }

  long index() {
    return index;
  }

  void raiseTo(long synced) throws IOException {
    if (synced > index) {
      write(synced);
    }
  }

  /** Comes before the log is cut. */
  void lowerTo(long kept) throws IOException {
    write(Math.min(index, kept));
    file.getFD().sync();
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void write(long next) throws IOException {
    file.seek(0);
    file.write(ByteBuffer.allocate(BYTES).putLong(next).putLong(~next).array());
    index = next;
  }
}
