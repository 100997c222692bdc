package dev.unpick.storage;

import dev.unpick.storage.error.CorruptStoreException;
import dev.unpick.storage.file.Folders;
import dev.unpick.storage.file.SummedNames;
import dev.unpick.storage.values.RocksTables;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * A store as of one batch: immutable files in one flat folder. A file's name is unique across
 * replicas and time, so whoever has a file of that name has its bytes.
 *
 * @param logIndex what the host passed to {@link DiskStore#checkpoint}
 * @param files all that a copy needs, the manifest included
 */
public record Checkpoint(Path directory, long logIndex, long lastBatch, List<File> files) {
  /** One file of a checkpoint. */
  public record File(String name, long bytes, int crc32c) {
    static File of(Path path) {
      return new File(Folders.name(path), Folders.size(path), Folders.crc32c(path));
    }

    /** Syncs a working file, and checks that it is still what was written. */
    static File ofNew(Path path) {
      Folders.sync(path);
      File file = of(path);
      SummedNames.check(path, file.crc32c);
      if (file.name.endsWith(".sst")) {
        RocksTables.verify(path);
      }
      return file;
    }

    void checkSize(Path directory) {
      checkSizeAt(directory.resolve(name));
    }

    private void checkSizeAt(Path path) {
      if (!Files.exists(path)) {
        throw new CorruptStoreException(path, "it is missing");
      }
      long size = Folders.size(path);
      if (size != bytes) {
        throw new CorruptStoreException(path, "it has " + size + " bytes, not " + bytes);
      }
    }

    void verify(Path directory) {
      verifyAt(directory.resolve(name));
    }

    void verifyAt(Path path) {
      checkSizeAt(path);
      if (Folders.crc32c(path) != crc32c) {
        throw new CorruptStoreException(path, "its checksum fails");
      }
    }
  }

  /**
   * Reads the checkpoint in a folder, which may hold other files too.
   *
   * @throws CorruptStoreException if a file is missing or has the wrong size
   */
  public static Checkpoint read(Path directory) {
    Path path = Manifest.locate(directory);
    Manifest manifest = Manifest.read(path);
    var files = new ArrayList<>(manifest.files());
    files.forEach(file -> file.checkSize(directory));
    files.add(File.of(path));
    return new Checkpoint(directory, manifest.logIndex(), manifest.lastBatch(), List.copyOf(files));
  }

  /**
   * Reads every byte.
   *
   * @throws CorruptStoreException if any differs from what was written
   */
  public void verify() {
    files.forEach(file -> file.verify(directory));
  }

  /** Makes a durable copy in another folder: hard links, if it is on the same file system. */
  public Checkpoint linkInto(Path target) {
    Folders.create(target);
    boolean canLink =
        Folders.get(target, () -> Files.getFileStore(target).equals(Files.getFileStore(directory)));
    for (File file : files) {
      Path source = directory.resolve(file.name());
      Path copy = target.resolve(file.name());
      if (canLink) {
        Folders.link(source, copy);
      } else {
        Folders.run(copy, () -> Files.copy(source, copy));
        Folders.sync(copy);
      }
    }
    Folders.sync(target);
    return new Checkpoint(target, logIndex, lastBatch, files);
  }

  public long bytes() {
    return files.stream().mapToLong(File::bytes).sum();
  }
}
