package dev.unpick.storage;

import dev.unpick.storage.error.CorruptStoreException;
import dev.unpick.storage.file.Folders;
import dev.unpick.storage.history.Graft;
import dev.unpick.storage.history.HistoryState;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes the equal of another replica's checkpoint, and fetches no history that is here already. */
public final class CheckpointCopy {
  /** The other replica's checkpoint. */
  public interface Source {
    Set<String> names();

    /** A folder, perhaps not there yet, that a failed copy leaves to the next, from any replica. */
    Path kept();

    /** Puts a file into the target folder, durably. The check throws if its bytes are wrong. */
    void fetch(String name, Consumer<Path> check);
  }

  private final Source source;
  private final Path target;
  private final Map<String, Checkpoint.File> described = new HashMap<>();

  private CheckpointCopy(Source source, Path target) {
    this.source = source;
    this.target = target;
  }

  /**
   * Fills an empty folder.
   *
   * @param own an earlier checkpoint of the same log, on the same file system
   * @throws CorruptStoreException if a file of either is damaged, or their histories disagree
   */
  public static Checkpoint make(Source source, @Nullable Path own, Path target) {
    return new CheckpointCopy(source, target).make(own);
  }

  private Checkpoint make(@Nullable Path own) {
    Manifest theirs = fetchManifest();
    theirs.files().forEach(file -> described.put(file.name(), file));
    HistoryState history = history(theirs.history(), own);
    var files = new ArrayList<>(describe(history));
    Set<String> theirHistory = Set.copyOf(theirs.history().fileNames());
    for (Checkpoint.File file : theirs.files()) {
      if (!theirHistory.contains(file.name())) {
        fetch(file.name());
        files.add(file);
      }
    }
    new Manifest(theirs.logIndex(), theirs.lastBatch(), history, files).write(target);
    Folders.sync(target);
    return Checkpoint.read(target);
  }

  private Manifest fetchManifest() {
    List<Path> listed = source.names().stream().map(target::resolve).toList();
    Path path = Manifest.locate(target, listed);
    source.fetch(Folders.name(path), Manifest::read);
    Manifest manifest = Manifest.read(path);
    Folders.delete(path);
    return manifest;
  }

  private HistoryState history(HistoryState wanted, @Nullable Path own) {
    Path kept = source.kept().resolve("history");
    HistoryState held = Files.exists(kept) ? take(kept, wanted) : HistoryState.EMPTY;
    if (held.segments().isEmpty() && own != null) {
      held = take(own, wanted);
    }
    var graft = new Graft(target, held, wanted);
    try {
      return graft.join(this::fetch);
    } finally {
      if (!graft.soFar().fileNames().equals(held.fileNames())) {
        keep(graft.soFar(), kept);
      }
    }
  }

  /** Links into the target as much of a folder's history as the wanted one goes on from. */
  private HistoryState take(Path folder, HistoryState wanted) {
    Manifest held = Manifest.read(Manifest.locate(folder));
    HistoryState usable = Graft.usable(held.history(), wanted);
    Set<String> names = Set.copyOf(usable.fileNames());
    for (Checkpoint.File file : held.files()) {
      if (names.contains(file.name())) {
        file.checkSize(folder);
        Folders.link(folder.resolve(file.name()), target.resolve(file.name()));
        described.put(file.name(), file);
      }
    }
    return usable;
  }

  private void keep(HistoryState history, Path kept) {
    Path draft = kept.resolveSibling("draft");
    Path earlier = kept.resolveSibling("earlier");
    Folders.delete(draft);
    Folders.delete(earlier);
    Folders.create(draft);
    history.fileNames().forEach(name -> Folders.link(target.resolve(name), draft.resolve(name)));
    new Manifest(0, 0, history, describe(history)).write(draft);
    Folders.sync(draft);
    if (Files.exists(kept)) {
      Folders.run(kept, () -> Files.move(kept, earlier));
    }
    Folders.run(kept, () -> Files.move(draft, kept));
    Folders.delete(earlier);
  }

  private void fetch(String name) {
    Checkpoint.File file = described.get(name);
    if (file == null) {
      throw new CorruptStoreException(target.resolve(name), "its manifest gives no checksum");
    }
    source.fetch(name, file::verifyAt);
  }

  private List<Checkpoint.File> describe(HistoryState history) {
    return history.fileNames().stream()
        .map(
            name ->
                described.computeIfAbsent(name, _ -> Checkpoint.File.ofNew(target.resolve(name))))
        .toList();
  }
}
