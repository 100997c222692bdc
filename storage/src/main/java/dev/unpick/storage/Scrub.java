package dev.unpick.storage;

import dev.unpick.storage.error.CorruptStoreException;
import dev.unpick.storage.error.StoreException;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Goes round a store's files a little at a time, and checks each against its checksum. Old history
 * is seldom read, so without this every replica's copy of it could rot unnoticed.
 */
public final class Scrub {

  private static final int STEP_BYTES = 64 << 10;

  private final Supplier<@Nullable Checkpoint> latest;
  private final CRC32C checksum = new CRC32C();

  /** Files go by name, from a random one, so that frequent restarts neglect none. */
  private String name = Folders.uniqueName("");

  private long offset;
  private double creditBytes;

  /** The supplier must let go of a checkpoint before its files are deleted. */
  public Scrub(Supplier<@Nullable Checkpoint> latest) {
    this.latest = latest;
  }

  /**
   * Reads the next share of the store's bytes. One thread at a time may call it.
   *
   * @throws CorruptStoreException if a file is missing, unreadable or altered
   */
  public void advance(double share) {
    Checkpoint checkpoint = latest.get();
    if (checkpoint == null) {
      return;
    }
    creditBytes += share * checkpoint.bytes();
    try {
      while (creditBytes > 0) {
        read(checkpoint.directory(), current(checkpoint));
      }
    } catch (CorruptStoreException e) {
      creditBytes = 0;
      if (checkpoint.equals(latest.get())) {
        offset = 0;
        throw e;
      }
    }
  }

  private Checkpoint.File current(Checkpoint checkpoint) {
    Checkpoint.File file =
        checkpoint.files().stream()
            .min(
                Comparator.comparing((Checkpoint.File it) -> it.name().compareTo(name) < 0)
                    .thenComparing(Checkpoint.File::name))
            .orElseThrow();
    if (offset == 0 || !file.name().equals(name)) {
      name = file.name();
      offset = 0;
      checksum.reset();
    }
    return file;
  }

  private void read(Path directory, Checkpoint.File file) {
    Path path = directory.resolve(name);
    var buffer = ByteBuffer.allocate(STEP_BYTES);
    int count = STEP_BYTES;
    try (FileChannel channel = FileChannel.open(path)) {
      while (creditBytes > 0 && count == STEP_BYTES && offset < file.bytes()) {
        count = Math.max(0, readAt(channel, buffer.clear(), path));
        checksum.update(buffer.flip());
        offset += count;
        creditBytes -= count;
      }
    } catch (NoSuchFileException e) {
      throw new CorruptStoreException(path, "it is missing", e);
    } catch (IOException e) {
      throw StoreException.of(path, e);
    }
    if (count < STEP_BYTES || offset >= file.bytes()) {
      if (offset != file.bytes() || (int) checksum.getValue() != file.crc32c()) {
        throw new CorruptStoreException(path, "its checksum fails");
      }
      // The least name after this one.
      name += '\0';
      offset = 0;
    }
  }

  private int readAt(FileChannel channel, ByteBuffer target, Path path) {
    try {
      return channel.read(target, offset);
    } catch (IOException e) {
      throw new CorruptStoreException(path, "the disk cannot read it: " + e.getMessage(), e);
    }
  }
}
