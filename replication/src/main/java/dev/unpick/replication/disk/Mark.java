package dev.unpick.replication.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.replication.Position;
import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a replica has promised, noted in memory-backed storage outside its folder.
 *
 * <p>The mark moves after each write to disk and before the acknowledgement or vote that follows.
 * It outlives the process but not the machine, so it cannot be rolled back with a disk. A disk that
 * holds all that the mark names has lost nothing. A mark exists only for a disk that was proven
 * current, and losing it is always safe.
 *
 * <pre>
 * long version | long term | long voted | long last term | long last index | lines of "serial node"
 * </pre>
 */
public final class Mark implements Closeable {
  /** Marks of version 1 have no serial numbers, and prove nothing. */
  private static final long VERSION = 2;

  private static final int BYTES = 5 * Long.BYTES;
  private static final byte[] NO_BYTES = {};

  /**
   * The latest term, whether a vote was cast in it, and the last entry on disk.
   *
   * @param serials the number of each replica's latest mark, by node
   */
  public record Promises(long term, boolean voted, Position last, Map<String, Long> serials) {}

  private final @Nullable Path path;
  private Promises promises = new Promises(0, false, Position.START, Map.of());
  private @Nullable RandomAccessFile file;
  private boolean closed;

  /**
   * Finds the mark of a replica's folder.
   *
   * @param marks null if this machine has no memory-backed storage, so that nothing can be proven
   */
  public Mark(@Nullable Path marks, Path replicaDirectory) throws IOException {
    if (marks == null) {
      path = null;
      return;
    }
    // By path, because any identity that is stored in the folder would be rolled back with it.
    path = prepare(marks).resolve(nameOf(replicaDirectory));
  }

  /**
   * Call it before a replica promises anything. If it last ran in another folder, the mark of that
   * one would go on vouching for it, however old it became.
   *
   * @param replica names it among all that run on this machine
   */
  public static void forgetOtherFolders(@Nullable Path marks, String replica, Path directory)
      throws IOException {
    if (marks == null) {
      return;
    }
    Path latest = prepare(marks).resolve(UUID.nameUUIDFromBytes(replica.getBytes(UTF_8)) + ".in");
    String name = nameOf(directory);
    String before = Files.exists(latest) ? Files.readString(latest) : "";
    if (!before.equals(name)) {
      if (!before.isEmpty()) {
        Files.deleteIfExists(marks.resolve(before));
      }
      Files.writeString(latest, name);
    }
  }

  private static String nameOf(Path directory) {
    byte[] path = directory.toAbsolutePath().normalize().toString().getBytes(UTF_8);
    return UUID.nameUUIDFromBytes(path).toString();
  }

  private static Path prepare(Path marks) throws IOException {
    Files.createDirectories(
        marks, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    checkPrivate(marks);
    return marks;
  }

  /** This user's directory in the machine's memory-backed storage, if it has any. */
  public static @Nullable Path defaultFolder() {
    Path memory = Path.of("/dev/shm");
    return Files.isWritable(memory)
        ? memory.resolve("unpick-marks-" + System.getProperty("user.name"))
        : null;
  }

  /** Anybody can make the folder first, and a forged mark would vouch for a rolled-back disk. */
  private static void checkPrivate(Path marks) throws IOException {
    var folder = Files.readAttributes(marks, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    Path own = Files.createTempFile(marks, ".", ".tmp");
    try {
      if (!folder.isDirectory()
          || !folder.owner().equals(Files.getOwner(own))
          || folder.permissions().contains(PosixFilePermission.GROUP_WRITE)
          || folder.permissions().contains(PosixFilePermission.OTHERS_WRITE)) {
        throw new IOException(
            "Other users can write to " + marks + ". Stop this user's nodes, and delete it");
      }
    } finally {
      Files.deleteIfExists(own);
    }
  }

  /** What the last process promised, if that is known. */
  public @Nullable Promises read() throws IOException {
    if (path == null || !Files.exists(path)) {
      return null;
    }
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(path));
    if (bytes.remaining() < BYTES || bytes.getLong() != VERSION) {
      return null;
    }
    return new Promises(
        bytes.getLong(),
        bytes.getLong() != 0,
        new Position(bytes.getLong(), bytes.getLong()),
        SerialsFile.decode(UTF_8.decode(bytes).toString()));
  }

  /** There is no mark until it is armed again. */
  public synchronized void erase() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
    if (path != null) {
      Files.deleteIfExists(path);
    }
  }

  /** Starts writing the mark, now that the disk is known to be current. */
  public synchronized void arm() throws IOException {
    if (path != null && file == null && !closed) {
      file = new RandomAccessFile(path.toFile(), "rw");
      write(SerialsFile.encode(promises.serials()));
    }
  }

  public synchronized void noteVote(long term, boolean voted) throws IOException {
    promises = new Promises(term, voted, promises.last(), promises.serials());
    write(NO_BYTES);
  }

  public synchronized void noteLast(Position last) throws IOException {
    promises = new Promises(promises.term(), promises.voted(), last, promises.serials());
    write(NO_BYTES);
  }

  /** Neither the nodes nor their numbers ever shrink, so the file need not be cut. */
  public synchronized void noteSerials(Map<String, Long> serials) throws IOException {
    promises = new Promises(promises.term(), promises.voted(), promises.last(), serials);
    write(SerialsFile.encode(promises.serials()));
  }

  @Override
  public synchronized void close() throws IOException {
    closed = true;
    if (file != null) {
      file.close();
    }
  }

  private void write(byte[] rest) throws IOException {
    if (file != null) {
      ByteBuffer bytes = ByteBuffer.allocate(BYTES + rest.length).putLong(VERSION);
      bytes.putLong(promises.term()).putLong(promises.voted() ? 1 : 0);
      bytes.putLong(promises.last().term()).putLong(promises.last().index());
      file.seek(0);
      file.write(bytes.put(rest).array());
    }
  }
}
