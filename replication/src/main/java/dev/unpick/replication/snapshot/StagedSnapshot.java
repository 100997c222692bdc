package dev.unpick.replication.snapshot;

import dev.unpick.replication.CorruptionException;
import dev.unpick.replication.PeerSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a peer's snapshot that have arrived so far, whole or in part. Their folder outlasts
 * a kill, and they serve any later snapshot that lists the same name and checksum.
 */
final class StagedSnapshot {
  /** The file with the name of the peer. */
  static final String SOURCE = "source";

  private static final String KEPT = "kept";

  /** Ends the name of a file that has been synced and checked. */
  private static final String WHOLE = ".whole";

  private final Downloads downloads;
  private final Map<String, String> checksums;
  private final Path staging;
  private boolean arrivedDamaged;

  StagedSnapshot(Downloads downloads, Map<String, String> checksums, Path staging)
      throws IOException {
    this.downloads = downloads;
    this.checksums = Map.copyOf(checksums);
    this.staging = Files.createDirectories(staging);
    for (String name : checksums.keySet()) {
      if (!name.matches("\\w[\\w.-]*")) {
        throw new CorruptionException("It lists a file outside its folder");
      }
    }
    var wanted = new HashSet<>(Set.of(staging.resolve(SOURCE), staging.resolve(KEPT)));
    for (String name : checksums.keySet()) {
      wanted.addAll(Set.of(pathOf(name, ""), pathOf(name, WHOLE)));
    }
    deleteIf(staging, file -> !wanted.contains(file));
  }

  static void clear(Path staging) throws IOException {
    if (Files.exists(staging)) {
      deleteIf(staging, _ -> true);
    }
  }

  /** Whether a file from the peer failed its check, which clears the replica's own of blame. */
  boolean arrivedDamaged() {
    return arrivedDamaged;
  }

  /** Returns whether the listener had kept anything. */
  boolean dropKept() throws IOException {
    boolean existed = Files.exists(staging.resolve(KEPT));
    Snapshots.delete(staging.resolve(KEPT));
    return existed;
  }

  void dropUnlessCulpritIsKnown() throws IOException {
    if (!arrivedDamaged) {
      clear(staging);
    }
  }

  /** Fetches into a folder. A file that the replica's own snapshot has is only linked. */
  PeerSnapshot into(Path folder, Snapshots.@Nullable Snapshot own) {
    return new PeerSnapshot() {
      @Override
      public Map<String, String> files() {
        return checksums;
      }

      @Override
      public Path kept() {
        return staging.resolve(KEPT);
      }

      @Override
      public long held(String name) throws IOException {
        Path file = ownCopy(name);
        file = file != null ? file : pathOf(name, Files.exists(pathOf(name, WHOLE)) ? WHOLE : "");
        return Files.exists(file) ? Files.size(file) : 0;
      }

      @Override
      public void discard() throws IOException {
        clear(staging);
      }

      @Override
      public void fetch(String name, Check check) throws IOException {
        Path file = ownCopy(name);
        Files.createLink(folder.resolve(name), file != null ? file : download(name, check));
      }

      private @Nullable Path ownCopy(String name) {
        return own != null
                && Objects.equals(own.seal().files().get(name), checksums.get(name))
                && Files.exists(own.folder().resolve(name))
            ? own.folder().resolve(name)
            : null;
      }
    };
  }

  private Path download(String name, PeerSnapshot.Check check) throws IOException {
    Path whole = pathOf(name, WHOLE);
    Path file = Files.exists(whole) ? whole : pathOf(name, "");
    try {
      if (!file.equals(whole)) {
        downloads.complete(name, file);
      }
      check.accept(file);
      return Files.move(file, whole);
    } catch (CorruptionException e) {
      arrivedDamaged = true;
      Files.deleteIfExists(file);
      throw e;
    }
  }

  private Path pathOf(String name, String suffix) {
    return staging.resolve(
        name + "." + Integer.toHexString(checksums.getOrDefault(name, "").hashCode()) + suffix);
  }

  private static void deleteIf(Path folder, Predicate<Path> unwanted) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.filter(unwanted).toList()) {
        Snapshots.delete(file);
      }
    }
  }
}
