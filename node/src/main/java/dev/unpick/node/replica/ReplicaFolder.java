package dev.unpick.node.replica;

import dev.unpick.replication.disk.Durable;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** A replica's folder, and the names under which it is put aside. */
record ReplicaFolder(Path path) {
  /** Until the replica has been rebuilt. Only for files that the group does not need. */
  Path putAsideDamaged() throws IOException {
    return replace(sibling(".damaged"));
  }

  Path putAsideMoved() throws IOException {
    return replace(sibling(".moved"));
  }

  /** For files that may hold the only copy of a write. Only an operator deletes them. */
  Path keep() throws IOException {
    int number = 1;
    while (Files.exists(sibling(".kept-" + number))) {
      number++;
    }
    return moveTo(sibling(".kept-" + number));
  }

  void deleteDamaged() {
    if (Files.exists(sibling(".damaged"))) {
      Folders.delete(sibling(".damaged"));
    }
  }

  /** Reads every byte in a folder, to find a bad sector. */
  static Optional<Path> findUnreadable(Path folder) {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(Files::isRegularFile).filter(ReplicaFolder::isUnreadable).findFirst();
    } catch (IOException | RuntimeException _) {
      return Optional.empty();
    }
  }

  private static boolean isUnreadable(Path file) {
    try (InputStream in = Files.newInputStream(file)) {
      in.transferTo(OutputStream.nullOutputStream());
      return false;
    } catch (IOException e) {
      return StorageFault.isDeviceError(e);
    }
  }

  private Path replace(Path target) throws IOException {
    Folders.delete(target);
    return moveTo(target);
  }

  private Path moveTo(Path target) throws IOException {
    Files.move(path, target);
    Durable.sync(path.resolve("..").normalize());
    return target;
  }

  private Path sibling(String suffix) {
    return path.resolveSibling(path.getFileName() + suffix);
  }
}
