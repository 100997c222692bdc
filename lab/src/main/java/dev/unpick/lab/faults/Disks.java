package dev.unpick.lab.faults;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.UserDefinedFileAttributeView;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;

/** What can happen to the files of a node. */
final class Disks {
  private static final int MOST_SPOILED_BYTES = 64;
  private static final String UNSYNCED = "unsynced";

  private Disks() {}

  /** Loading links the replicas to the same files, so that damage to one would hit them all. */
  static void unlink(Path data) throws IOException {
    Path copy = copy(data);
    restore(data, copy);
  }

  /** Copies a stopped node's folder beside itself. */
  static Path copy(Path data) throws IOException {
    Path copy = Files.createDirectories(data.resolveSibling(data.getFileName() + ".copy"));
    PathUtils.copyDirectory(data, copy);
    return copy;
  }

  static void restore(Path data, Path copy) throws IOException {
    PathUtils.deleteDirectory(data);
    Files.move(copy, data);
  }

  /**
   * Loses all but the first bytes of what a stopped node wrote to each file since its last sync, as
   * the shim has noted. That is what a power cut does to files that are only appended to.
   */
  static void dropUnsynced(Path data, int keptBytes) throws IOException {
    for (Path path : files(data)) {
      var notes = Files.getFileAttributeView(path, UserDefinedFileAttributeView.class);
      if (notes != null && notes.list().contains(UNSYNCED)) {
        ByteBuffer from = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
        notes.read(UNSYNCED, from);
        notes.delete(UNSYNCED);
        try (FileChannel file = FileChannel.open(path, StandardOpenOption.WRITE)) {
          file.truncate(from.getLong(0) + keptBytes);
        }
      }
    }
  }

  /** Inverts some bytes of one of a stopped replica's files, cuts it short, or deletes it. */
  static String corrupt(Path replica, RandomGenerator random) throws IOException {
    List<Path> files =
        files(replica).stream()
            .filter(file -> file.toFile().length() > 0 && !file.toString().contains(".scratch"))
            .toList();
    Path victim = Loops.pick(files, random);
    long offset = random.nextLong(Files.size(victim));
    int dice = random.nextInt(6);
    if (dice == 0) {
      Files.delete(victim);
      return "Deleted " + victim;
    }
    try (var file = new RandomAccessFile(victim.toFile(), "rw")) {
      if (dice == 1) {
        file.setLength(offset);
        return "Cut " + victim + " at " + offset;
      }
      var bytes = new byte[1 + random.nextInt(MOST_SPOILED_BYTES)];
      file.seek(offset);
      int count = file.read(bytes);
      for (int index = 0; index < count; index++) {
        bytes[index] = (byte) ~bytes[index];
      }
      file.seek(offset);
      file.write(bytes, 0, count);
      return "Inverted " + count + " bytes of " + victim + " at " + offset;
    }
  }

  private static List<Path> files(Path folder) throws IOException {
    try (Stream<Path> all = Files.walk(folder)) {
      return all.filter(Files::isRegularFile).sorted().toList();
    }
  }
}
