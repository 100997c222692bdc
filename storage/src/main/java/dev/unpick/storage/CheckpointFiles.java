package dev.unpick.storage;

import dev.unpick.storage.file.Folders;
import dev.unpick.storage.history.HistoryState;
import dev.unpick.storage.values.RocksTables;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Moves files between a checkpoint and the working folders. History files keep their names.
 * RocksDB's names recur on every replica, so in a checkpoint they get a unique prefix.
 */
final class CheckpointFiles {
  private static final String ROCKS_MARK = ".rocks.";

  /** The immutable files of the latest checkpoint, by working name. They are synced and summed. */
  private Map<String, Checkpoint.File> known = new HashMap<>();

  /** Puts a checkpoint's files where a store works on them. Only a few small ones are read. */
  void restore(
      Path checkpoint, List<Checkpoint.File> files, Path history, Path rocks, boolean readOnly) {
    for (Checkpoint.File file : files) {
      Path source = checkpoint.resolve(file.name());
      String name = workingName(file);
      Path target = (name.equals(file.name()) ? history : rocks).resolve(name);
      file.checkSize(checkpoint);
      if (!isImmutable(file)) {
        file.verify(checkpoint);
        Folders.run(target, () -> Files.copy(source, target));
      } else if (readOnly) {
        Folders.run(target, () -> Files.createSymbolicLink(target, source));
      } else {
        Folders.link(source, target);
      }
    }
    remember(files);
  }

  /**
   * Completes a folder that holds links to the history's files. The cost follows the bytes that are
   * new since the last checkpoint.
   */
  List<Checkpoint.File> gather(Path staging, HistoryState history, Path rocksCheckpoint) {
    var files = new ArrayList<Checkpoint.File>();
    for (String name : history.fileNames()) {
      files.add(describe(staging.resolve(name), known.get(name)));
    }
    RocksTables.verifyManifest(rocksCheckpoint);
    for (Path source : Folders.list(rocksCheckpoint)) {
      Checkpoint.File earlier = known.get(Folders.name(source));
      Path target =
          staging.resolve(
              earlier != null
                  ? earlier.name()
                  : Folders.uniqueName(ROCKS_MARK + Folders.name(source)));
      Folders.run(target, () -> Files.move(source, target));
      files.add(describe(target, earlier));
    }
    Folders.delete(rocksCheckpoint);
    remember(files);
    return files;
  }

  /** Of a checkpoint's files, the bytes of those that the store no longer works on. */
  static long replacedBytes(List<Checkpoint.File> files, Set<String> history, Path rocks) {
    return files.stream()
        .filter(file -> isImmutable(file) && !file.name().endsWith(Manifest.SUFFIX))
        .filter(file -> !history.contains(file.name()))
        .filter(file -> !Files.exists(rocks.resolve(workingName(file))))
        .mapToLong(Checkpoint.File::bytes)
        .sum();
  }

  private static Checkpoint.File describe(Path path, Checkpoint.@Nullable File earlier) {
    return earlier == null ? Checkpoint.File.ofNew(path) : earlier;
  }

  private void remember(List<Checkpoint.File> files) {
    known = new HashMap<>();
    files.stream()
        .filter(CheckpointFiles::isImmutable)
        .forEach(file -> known.put(workingName(file), file));
  }

  private static boolean isImmutable(Checkpoint.File file) {
    return !file.name().contains(ROCKS_MARK) || file.name().endsWith(".sst");
  }

  private static String workingName(Checkpoint.File file) {
    int mark = file.name().indexOf(ROCKS_MARK);
    return mark < 0 ? file.name() : file.name().substring(mark + ROCKS_MARK.length());
  }
}
