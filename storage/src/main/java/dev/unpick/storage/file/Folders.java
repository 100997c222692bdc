package dev.unpick.storage.file;

import dev.unpick.storage.error.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;
import java.util.zip.CRC32C;

/** File system operations that fail with a {@link StoreException}. */
public final class Folders {
  private static final int CHECKSUM_BUFFER_BYTES = 256 << 10;

  /** An operation on files. */
  public interface Action {
    void run() throws IOException;
  }

  /** An operation on files that has a result. */
  public interface Query<T> {
    T run() throws IOException;
  }

  private Folders() {}

  public static void run(Path path, Action action) {
    try {
      action.run();
    } catch (IOException e) {
      throw StoreException.of(path, e);
    }
  }

  public static <T> T get(Path path, Query<T> query) {
    try {
      return query.run();
    } catch (IOException e) {
      throw StoreException.of(path, e);
    }
  }

  /** A name that no other file has, on any replica. */
  public static String uniqueName(String suffix) {
    return UUID.randomUUID() + suffix;
  }

  public static String name(Path path) {
    return String.valueOf(path.getFileName());
  }

  public static Path create(Path folder) {
    return get(folder, () -> Files.createDirectories(folder));
  }

  /** Rows are not encrypted, so this keeps the machine's other users out. */
  public static Path createPrivate(Path folder) {
    return get(
        folder,
        () ->
            Files.createDirectories(
                folder,
                PosixFilePermissions.asFileAttribute(
                    PosixFilePermissions.fromString("rwxrwx---"))));
  }

  public static long size(Path file) {
    return get(file, () -> Files.size(file));
  }

  public static List<Path> list(Path folder) {
    try (var entries = Files.list(folder)) {
      return entries.sorted().toList();
    } catch (IOException e) {
      throw StoreException.of(folder, e);
    }
  }

  public static void link(Path existing, Path link) {
    run(link, () -> Files.createLink(link, existing));
  }

  /** Makes a file's contents, or a folder's entries, durable. */
  public static void sync(Path path) {
    try (var channel = FileChannel.open(path)) {
      channel.force(true);
    } catch (IOException e) {
      throw StoreException.of(path, e);
    }
  }

  /** Deletes a file, or a folder with all that it holds. */
  public static void delete(Path path) {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      list(path).forEach(Folders::delete);
    }
    run(path, () -> Files.deleteIfExists(path));
  }

  public static int crc32c(Path file) {
    var crc = new CRC32C();
    try (var channel = FileChannel.open(file)) {
      var buffer = ByteBuffer.allocate(Math.clamp(channel.size(), 1, CHECKSUM_BUFFER_BYTES));
      while (channel.read(buffer.clear()) >= 0) {
        crc.update(buffer.flip());
      }
    } catch (IOException e) {
      throw StoreException.of(file, e);
    }
    return (int) crc.getValue();
  }
}
