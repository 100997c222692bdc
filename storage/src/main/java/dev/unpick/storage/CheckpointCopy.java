package dev.unpick.storage;

import dev.unpick.storage.error.CorruptStoreException;
import dev.unpick.storage.file.Folders;
import dev.unpick.storage.history.Graft;
import dev.unpick.storage.history.HistoryState;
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
    var files = new ArrayList<Checkpoint.File>();
    history.fileNames().forEach(name -> files.add(describe(name)));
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
    Manifest held = own == null ? Manifest.EMPTY : Manifest.read(Manifest.locate(own));
    if (own == null || !Graft.fits(held.history(), wanted)) {
      wanted.fileNames().forEach(this::fetch);
      return wanted;
    }
    Set<String> names = Set.copyOf(held.history().fileNames());
    for (Checkpoint.File file : held.files()) {
      if (names.contains(file.name())) {
        file.checkSize(own);
        Folders.link(own.resolve(file.name()), target.resolve(file.name()));
        described.put(file.name(), file);
      }
    }
    return Graft.join(target, held.history(), wanted, this::fetch);
  }

  private void fetch(String name) {
    Checkpoint.File file = described.get(name);
    if (file == null) {
      throw new CorruptStoreException(target.resolve(name), "its manifest gives no checksum");
    }
    source.fetch(name, file::verifyAt);
  }

  private Checkpoint.File describe(String name) {
    Checkpoint.File known = described.get(name);
    return known == null ? Checkpoint.File.ofNew(target.resolve(name)) : known;
  }
}
