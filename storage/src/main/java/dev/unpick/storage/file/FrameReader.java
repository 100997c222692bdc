package dev.unpick.storage.file;

import dev.unpick.storage.error.CorruptStoreException;
import dev.unpick.storage.error.StoreException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import java.util.function.Predicate;

/**
 * Reads and checks the {@link Frames} of one file, for one thread. It reads rather than maps,
 * because mapped pages count as resident memory, which would then grow with the history.
 */
public final class FrameReader implements AutoCloseable {
  private static final int SCATTERED_WINDOW_BYTES = 4096;
  private static final int SEQUENTIAL_WINDOW_BYTES = 128 << 10;

  /** A read that takes longer may have gone to the disk. */
  private static final long COLD_READ_NANOS = 40_000;

  /** On a crowded machine a cached read takes as long, but its thread does not sleep. */
  private static final long SLEEP_NANOS = 10_000;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** A disk streams about a byte a nanosecond, so this is 3% of the time to read a whole file. */
  private static final int BYTES_PER_NANO_WAITED = 32;

  private static final int MIN_COLD_READS = 32;

  private final Path path;
  private final ReadOnlyFile file;
  private final long size;
  private long version;
  private final byte[] window;
  private final Predicate<Path> whenCold;
  private long windowOffset;
  private int windowLength;
  private long coldNanos;
  private int coldStreak;
  private boolean reportedCold;

  private FrameReader(Path path, int windowBytes, Semaphore permits, Predicate<Path> whenCold) {
    this.path = path;
    this.whenCold = whenCold;
    window = new byte[windowBytes];
    file = new ReadOnlyFile(path, permits);
    try {
      size = file.size();
    } catch (NoSuchFileException e) {
      throw new CorruptStoreException(path, "it is missing", e);
    } catch (IOException e) {
      throw StoreException.of(path, e);
    }
  }

  /** For going through a file roughly from start to end. */
  public static FrameReader sequential(Path path) {
    return new FrameReader(path, SEQUENTIAL_WINDOW_BYTES, new Semaphore(1), _ -> true);
  }

  /**
   * For look-ups. The file must not be deleted before its last read.
   *
   * @param whenCold told, until it says yes, that so many reads wait for the disk that reading it
   *     all would pay
   */
  public static FrameReader scattered(Path path, Predicate<Path> whenCold) {
    return new FrameReader(path, SCATTERED_WINDOW_BYTES, ReadOnlyFile.LOOK_UP_PERMITS, whenCold);
  }

  /** The footer's payload, valid until the next read. */
  public Decoder footer(Frames.Kind kind) {
    long offset = size - Frames.TRAILER_PAYLOAD - Frames.CHECKSUM_BYTES;
    if (offset < 0) {
      throw new CorruptStoreException(path, "it is too short to have a trailer");
    }
    Decoder trailer = frame(Frames.pointer(offset, Frames.TRAILER_PAYLOAD));
    long footer = trailer.fixedLong();
    long tagAndVersion = trailer.fixedLong();
    if ((int) tagAndVersion != kind.tag) {
      throw new CorruptStoreException(path, "it is not a file of kind " + kind);
    }
    version = tagAndVersion >>> Integer.SIZE;
    if (version < 1 || version > kind.version) {
      throw new StoreException(
          "%s has format version %d, and this release reads only up to version %d"
              .formatted(path, version, kind.version),
          null);
    }
    return frame(footer);
  }

  /** The file's format, once its footer has been read. */
  public long version() {
    return version;
  }

  /** A frame's payload, valid until the next read. */
  public Decoder frame(long pointer) {
    long offset = Frames.offset(pointer);
    int length = Frames.length(pointer);
    int stored = length + Frames.CHECKSUM_BYTES;
    byte[] bytes = window;
    int start = 0;
    if (stored > window.length / 2) {
      bytes = new byte[stored];
      readUnchecked(offset, bytes, stored);
    } else {
      if (offset < windowOffset || offset + stored > windowOffset + windowLength) {
        moveWindow(offset, stored);
      }
      start = (int) (offset - windowOffset);
    }
    check(bytes, start, length, offset);
    return new Decoder(bytes, start, start + length);
  }

  /** Reads several frames at once. The caller must {@link #check} each one that it uses. */
  public void readUnchecked(long offset, byte[] target, int length) {
    // Asking for CPU time is a system call, so it is done only after slow reads.
    boolean suspect = coldStreak > 2;
    long cpuBefore = suspect ? THREADS.getCurrentThreadCpuTime() : 0;
    long start = System.nanoTime();
    var buffer = ByteBuffer.wrap(target, 0, length);
    try {
      while (buffer.hasRemaining()) {
        if (file.read(buffer, offset + buffer.position()) < 0) {
          throw new CorruptStoreException(path, "it ends before offset " + (offset + length));
        }
      }
    } catch (IOException e) {
      throw StoreException.of(path, e);
    }
    long nanos = System.nanoTime() - start;
    noteRead(nanos, suspect ? THREADS.getCurrentThreadCpuTime() - cpuBefore : 0);
  }

  /** Whether the last few reads have mostly waited for the disk. */
  public boolean isCold() {
    return coldStreak >= MIN_COLD_READS / 4;
  }

  public void check(byte[] bytes, int start, int payloadLength, long fileOffset) {
    int stored = Bytes.getInt(bytes, start + payloadLength);
    if (stored != Frames.checksum(bytes, start, payloadLength, fileOffset)) {
      throw new CorruptStoreException(path, "the checksum fails at offset " + fileOffset);
    }
  }

  @Override
  public void close() {
    Folders.run(path, file::close);
  }

  private void moveWindow(long offset, int stored) {
    int length = stored;
    windowLength = 0;
    windowOffset = offset;
    if (window.length == SEQUENTIAL_WINDOW_BYTES) {
      // A tree's node is read before its children, which lie just behind it.
      windowOffset = Math.max(0, offset - window.length / 4);
      length = (int) Math.min(window.length, Math.max(size, offset + stored) - windowOffset);
    }
    readUnchecked(windowOffset, window, length);
    windowLength = length;
  }

  /** A warm read can be slow too, if its thread is preempted, so slow ones must be the rule. */
  void noteRead(long nanos, long cpuNanos) {
    if (nanos < COLD_READ_NANOS || nanos - cpuNanos < SLEEP_NANOS) {
      coldStreak = Math.max(0, coldStreak - 1);
    } else {
      coldStreak = Math.min(coldStreak + 2, 2 * MIN_COLD_READS);
      coldNanos += nanos;
      if (!reportedCold
          && coldStreak >= 2 * MIN_COLD_READS
          && coldNanos * BYTES_PER_NANO_WAITED >= size) {
        reportedCold = whenCold.test(path);
      }
    }
  }
}
