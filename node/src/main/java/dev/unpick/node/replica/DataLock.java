package dev.unpick.node.replica;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.unpick.replication.disk.Durable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;

/** The lock that a node holds on its data folder for as long as its process exists. */
final class DataLock {
  private static final String FILE = "replicas.lock";

  private DataLock() {}

  /** Closing the result releases it. */
  static FileChannel take(Path data) throws IOException {
    Durable.createDirectories(data);
    FileChannel channel = FileChannel.open(data.resolve(FILE), CREATE, WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("Another node is using the data folder " + data);
    }
    return channel;
  }

  /** For another node's folder. False if that cannot be read. */
  static boolean isHeld(Path data) {
    try (FileChannel channel = FileChannel.open(data.resolve(FILE))) {
      return channel.tryLock(0, Long.MAX_VALUE, true) == null;
    } catch (OverlappingFileLockException _) {
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
