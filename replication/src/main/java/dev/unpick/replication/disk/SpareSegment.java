package dev.unpick.replication.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * A log's next file, filled with zeros in the background. An append that has to write the zeros
 * itself takes several times as long as others, and sets the tail latency. For the log's writer.
 */
final class SpareSegment implements Closeable {
  /** In steps, so that other files' syncs never queue behind all of it. */
  private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(512 << 10);

  private static final Duration PAUSE = Duration.ofMillis(5);

  private final Path path;
  private final long bytes;
  private @Nullable Thread filler;
  private volatile boolean ready;
  private volatile boolean closed;

  SpareSegment(Path directory, long bytes) {
    path = directory.resolve("spare.tmp");
    this.bytes = bytes;
  }

  /** Starts on one, unless that has been done since the last call of {@link #moveTo}. */
  void prepare() {
    if (filler == null) {
      filler = Thread.ofPlatform().name("log-zeros").daemon().start(this::fill);
    }
  }

  boolean isReady() {
    return ready;
  }

  /** Does nothing unless it is ready. The caller syncs the directory. */
  void moveTo(Path segment) throws IOException {
    boolean failed = filler != null && !filler.isAlive() && !ready;
    if (ready) {
      ready = false;
      filler = null;
      Files.move(path, segment, StandardCopyOption.ATOMIC_MOVE);
    } else if (failed) {
      filler = null;
    }
  }

  @Override
  public void close() throws IOException {
    closed = true;
    try {
      if (filler != null) {
        filler.join();
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    Files.deleteIfExists(path);
  }

  private void fill() {
    try (FileChannel file = FileChannel.open(path, CREATE, WRITE, TRUNCATE_EXISTING)) {
      for (long done = 0; done < bytes && !closed; LockSupport.parkNanos(PAUSE.toNanos())) {
        done += file.write(ZEROS.slice(0, (int) Math.min(ZEROS.capacity(), bytes - done)), done);
        file.force(false);
      }
    } catch (IOException _) {
      // The log does without, and finds out for itself if the disk is full.
      var _ = path.toFile().delete();
      return;
    }
    ready = !closed;
  }
}
