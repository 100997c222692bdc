package dev.unpick.storage;

import dev.unpick.storage.file.Folders;
import dev.unpick.storage.history.Graft;
import dev.unpick.storage.history.HistoryState;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The equal of a checkpoint that shares its history files with an earlier one, which is kept
 * elsewhere and may be another replica's. It is {@link CheckpointCopy} from the sender's side.
 *
 * @param files all that it consists of. Those that the earlier one lacks are in the folder
 * @param joint a checksum of the last record, by which the next increment knows this history
 * @param valueBytes of the files that are not history, which the next may have to bring anew
 */
public record CheckpointIncrement(List<Checkpoint.File> files, int joint, long valueBytes) {
  /**
   * Rewrites the manifest, and the two files that straddle the end of the earlier history.
   *
   * @param own in a folder that is given over to this
   * @param earlier a folder with the {@link #manifest} of the earlier increment, if there is one
   */
  public static CheckpointIncrement make(Checkpoint own, @Nullable Path earlier, int earlierJoint) {
    Path folder = own.directory();
    Path replaced = Manifest.locate(folder);
    Manifest whole = Manifest.read(replaced);
    Manifest before = earlier == null ? Manifest.EMPTY : Manifest.read(Manifest.locate(earlier));
    HistoryState shared = Graft.usable(before.history(), whole.history());
    if (checksumAt(folder, whole.history(), shared.lastClock()) != earlierJoint) {
      shared = HistoryState.EMPTY;
    }
    int joint = checksumAt(folder, whole.history(), whole.history().lastClock());
    HistoryState history = new Graft(folder, shared, whole.history()).joinUnseen().unexpired();

    var files = new ArrayList<>(whole.files());
    Set<String> ownHistory = Set.copyOf(whole.history().fileNames());
    files.removeIf(file -> ownHistory.contains(file.name()));
    long valueBytes = files.stream().mapToLong(Checkpoint.File::bytes).sum();
    var described = new HashMap<String, Checkpoint.File>();
    Stream.concat(whole.files().stream(), before.files().stream())
        .forEach(file -> described.put(file.name(), file));
    for (String name : history.fileNames()) {
      files.add(described.computeIfAbsent(name, _ -> Checkpoint.File.ofNew(folder.resolve(name))));
    }
    Folders.delete(replaced);
    new Manifest(whole.logIndex(), whole.lastBatch(), history, files).write(folder);
    files.add(Checkpoint.File.of(Manifest.locate(folder)));
    return new CheckpointIncrement(List.copyOf(files), joint, valueBytes);
  }

  public Checkpoint.File manifest() {
    return files.getLast();
  }

  private static int checksumAt(Path folder, HistoryState history, long clock) {
    return Graft.recordAt(folder, history, clock).map(Arrays::hashCode).orElse(0);
  }
}
