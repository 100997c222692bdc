package dev.unpick.storage.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * A file that stays open if there is a permit for that, and is otherwise opened for each read. A
 * process with thousands of stores would run out of descriptors if each kept all its files open.
 */
final class ReadOnlyFile implements Closeable {
  static final Semaphore LOOK_UP_PERMITS = new Semaphore(OpenFiles.OF_HISTORY);

  private final Path path;
  private final Semaphore permits;
  private @Nullable FileChannel kept;

  ReadOnlyFile(Path path, Semaphore permits) {
    this.path = path;
    this.permits = permits;
  }

  long size() throws IOException {
    FileChannel channel = open();
    try {
      return channel.size();
    } finally {
      closeUnlessKept(channel);
    }
  }

  int read(ByteBuffer buffer, long position) throws IOException {
    FileChannel channel = open();
    try {
      return channel.read(buffer, position);
    } finally {
      closeUnlessKept(channel);
    }
  }

  @Override
  public void close() throws IOException {
    FileChannel channel = kept;
    if (channel != null) {
      kept = null;
      permits.release();
      channel.close();
    }
  }

  private FileChannel open() throws IOException {
    if (kept != null) {
      return kept;
    }
    FileChannel channel = FileChannel.open(path);
    kept = permits.tryAcquire() ? channel : null;
    return channel;
  }

  private void closeUnlessKept(FileChannel channel) throws IOException {
    if (kept == null) {
      channel.close();
    }
  }
}
