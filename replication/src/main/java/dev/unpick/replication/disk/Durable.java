package dev.unpick.replication.disk;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/** File operations that survive a power cut. */
public final class Durable {
  private static final int COPY_BYTES = 256 << 10;

  private Durable() {}

  /** Syncs a file, or the names in a directory. */
  public static void sync(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }

  /** A power cut leaves the file's old contents, or the new. */
  public static void replace(Path file, byte[] contents) throws IOException {
    Path draft = Files.write(file.resolveSibling(file.getFileName() + ".tmp"), contents);
    sync(draft);
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Also syncs the name of a directory that exists, since its maker may not have got that far. */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent == null) {
      return;
    }
    if (!Files.isDirectory(parent)) {
      createDirectories(parent);
    }
    Files.createDirectories(directory);
    if (Files.isReadable(parent)) {
      sync(parent);
    }
  }

  /**
   * Copies a range of one file to the same place in another, or in the same one, and syncs it.
   *
   * <p>That bytes can be read does not show that a disk has them. After a failed sync, Linux keeps
   * them in its cache, marked as clean, and the next sync succeeds without writing them.
   */
  public static void writeAgain(FileChannel from, FileChannel to, long start, long end)
      throws IOException {
    // Not transferTo, which may share the old blocks and write nothing.
    ByteBuffer buffer = ByteBuffer.allocate(COPY_BYTES);
    for (long done = start; done < end; ) {
      buffer.clear().limit((int) Math.min(COPY_BYTES, end - done));
      if (from.read(buffer, done) < 0) {
        throw new EOFException("The file has become shorter than " + end + " bytes");
      }
      for (buffer.flip(); buffer.hasRemaining(); ) {
        done += to.write(buffer, done);
      }
    }
    to.force(false);
  }
}
