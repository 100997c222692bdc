package dev.unpick.node.replica;

import static java.util.stream.Collectors.toMap;

import dev.unpick.model.Hashes;
import dev.unpick.model.Quota;
import dev.unpick.model.store.Spaces;
import dev.unpick.replication.CorruptionException;
import dev.unpick.replication.LogListener;
import dev.unpick.replication.PeerSnapshot;
import dev.unpick.storage.Checkpoint;
import dev.unpick.storage.CheckpointCopy;
import dev.unpick.storage.DiskStore;
import dev.unpick.storage.StoreOptions;
import dev.unpick.storage.error.CorruptStoreException;
import dev.unpick.storage.file.Folders;
import dev.unpick.storage.history.Part;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ties a store to its log. The log's snapshot is the only truth: the store always starts from it,
 * or empty, so the two can never disagree about where replay begins.
 */
final class ReplicaStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaStore.class);
  private static final int DIGESTED_VALUES = 256;

  private final Path folder;
  private final NodeMemory memory;
  private StoreOptions options;
  private volatile @Nullable DiskStore store;
  private volatile @Nullable Checkpoint snapshot;
  private boolean loaded;

  ReplicaStore(Path folder, NodeMemory memory) {
    this.folder = folder;
    this.memory = memory;
    options = memory.storeOptions(0);
  }

  DiskStore get() {
    return Objects.requireNonNull(store);
  }

  void resize(long lentBytes) {
    options = memory.storeOptions(lentBytes);
    get().resize(options);
  }

  boolean holdsBulkLoad() {
    store = DiskStore.open(folder, options);
    return store.checkpointIndex() == 0 && store.lastBatch() != 0;
  }

  /** For a log that has no snapshot, and so replays from its first entry. */
  void startEmptyUnlessLoaded() {
    if (loaded) {
      return;
    }
    if (store == null) {
      store = DiskStore.open(folder, options);
    }
    if (store.lastBatch() != 0) {
      LOG.warn("Emptying {}, because the log has no snapshot that vouches for it", folder);
      close();
      Folders.delete(folder);
      store = DiskStore.open(folder, options);
    }
  }

  CompletableFuture<Map<String, String>> save(long logIndex, Path directory) {
    return get()
        .checkpoint(logIndex)
        .thenApply(
            checkpoint -> {
              Checkpoint linked = checkpoint.linkInto(directory);
              snapshot = linked;
              return checksums(linked);
            });
  }

  /** What a new snapshot would free of the last one's files. Any thread may ask. */
  long replacedBytes() {
    DiskStore open = store;
    Checkpoint last = snapshot;
    return open == null || last == null ? 0 : open.replacedBytes(last);
  }

  /** Any thread may ask. */
  @Nullable Checkpoint latestCheckpoint() {
    DiskStore open = store;
    return open == null ? null : open.latestCheckpoint();
  }

  /** Of its tables, as of the last snapshot. Any thread may ask. */
  long rowBytes() {
    Checkpoint last = snapshot;
    return last == null
        ? 0
        : last.files().stream()
            .filter(file -> file.name().endsWith(".sst"))
            .mapToLong(Checkpoint.File::bytes)
            .sum();
  }

  /** Any thread may ask. */
  List<Part> historyFiles() {
    DiskStore open = store;
    return open == null ? List.of() : open.historyFiles();
  }

  /** Any thread may build. See {@link LogListener#buildSnapshot}. */
  Map<String, String> build(PeerSnapshot offered, @Nullable Path own, Path directory)
      throws IOException {
    try {
      Checkpoint built = CheckpointCopy.make(sourceOf(offered), own, directory);
      tryOpening(built);
      return checksums(built);
    } catch (CorruptStoreException e) {
      throw damage(e);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  /** Of the last batch, and the first values where a partition or the coordinator has its clock. */
  long digest() {
    DiskStore open = Objects.requireNonNull(store);
    long digest = open.lastBatch();
    for (int space : List.of(Spaces.META, Spaces.CONTROL, Spaces.ROWS)) {
      for (var entry : open.scan(space, new byte[0], null, Quota.page(DIGESTED_VALUES))) {
        digest = Hashes.of(digest, entry.value(), entry.value().length);
      }
    }
    return digest;
  }

  /** Any thread may verify. */
  void verify(Checkpoint checkpoint) {
    checkpoint.verify();
    tryOpening(checkpoint);
  }

  /**
   * Checksums are not enough: a working file that was damaged before the checkpoint copied it has a
   * matching one, and only opening the copy shows the damage.
   */
  private synchronized void tryOpening(Checkpoint checkpoint) {
    Path trial = folder.resolveSibling("trial");
    try {
      DiskStore.install(checkpoint, trial);
      DiskStore.open(trial, StoreOptions.ofMemory(memory.ownBytes())).close();
    } finally {
      Folders.delete(trial);
    }
  }

  void load(Checkpoint checkpoint) {
    close();
    DiskStore.install(checkpoint, folder);
    store = DiskStore.open(folder, options);
    snapshot = checkpoint;
    loaded = true;
  }

  @Override
  public void close() {
    DiskStore open = store;
    store = null;
    if (open != null) {
      open.close();
    }
  }

  private static CheckpointCopy.Source sourceOf(PeerSnapshot offered) {
    return new CheckpointCopy.Source() {
      @Override
      public Set<String> names() {
        return offered.files().keySet();
      }

      @Override
      public Path kept() {
        return offered.kept();
      }

      @Override
      public void fetch(String name, Consumer<Path> check) {
        try {
          offered.fetch(
              name,
              file -> {
                try {
                  check.accept(file);
                } catch (CorruptStoreException e) {
                  throw damage(e);
                }
              });
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      }
    };
  }

  private static CorruptionException damage(CorruptStoreException cause) {
    return new CorruptionException(String.valueOf(cause.getMessage()), cause);
  }

  private static Map<String, String> checksums(Checkpoint checkpoint) {
    return checkpoint.files().stream()
        .collect(toMap(Checkpoint.File::name, ReplicaStore::checksum));
  }

  /** Of the file with that checksum. */
  static long sizeOf(String checksum) {
    return Long.parseLong(checksum.substring(0, checksum.indexOf('-')));
  }

  private static String checksum(Checkpoint.File file) {
    return file.bytes() + "-" + Integer.toHexString(file.crc32c());
  }
}
