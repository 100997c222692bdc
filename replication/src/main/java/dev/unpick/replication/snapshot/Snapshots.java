package dev.unpick.replication.snapshot;

import dev.unpick.replication.Position;
import dev.unpick.replication.disk.Durable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A replica's {@code snapshots/}. The folder with the highest index counts. An older one stays
 * while somebody reads it. Any thread may call it, and only {@link #latest} never blocks.
 */
public final class Snapshots {
  private static final String PREFIX = "snapshot_";

  /** A peer may pause between files, to check and merge them. */
  private static final long PEER_PATIENCE_NANOS = Duration.ofMinutes(1).toNanos();

  private final Path root;

  /** By index, which is negated for one that has been {@linkplain #replace replaced}. */
  private final Map<Long, Snapshot> kept = new ConcurrentHashMap<>();

  private final AtomicLong drafts = new AtomicLong();
  private volatile @Nullable Snapshot latest;

  /** One sealed folder. Closing it ends one {@link #borrowLatest borrowing}. */
  public static final class Snapshot implements AutoCloseable {
    private final Path folder;
    private final Seal seal;
    private final AtomicInteger borrowers = new AtomicInteger();
    private volatile long keepUntilNanos = System.nanoTime();

    private Snapshot(Path folder, Seal seal) {
      this.folder = folder;
      this.seal = seal;
    }

    public Path folder() {
      return folder;
    }

    public Seal seal() {
      return seal;
    }

    @Override
    public void close() {
      borrowers.decrementAndGet();
    }
  }

  /** Finds the latest snapshot, and changes nothing. */
  public Snapshots(Path root) throws IOException {
    this.root = root;
    Durable.createDirectories(root);
    Path newest =
        children(root).stream()
            .filter(folder -> folder.getFileName().toString().matches(PREFIX + "\\d+"))
            .max(Comparator.comparingLong(Snapshots::indexOf))
            .orElse(null);
    if (newest != null) {
      // It may have been renamed but not synced, and all before it is about to go.
      Durable.sync(root);
      adopt(new Snapshot(newest, Seal.read(newest)));
    }
  }

  /** Deletes what earlier runs left. */
  public void deleteLeftovers() throws IOException {
    Snapshot current = latest;
    for (Path child : children(root)) {
      if (current == null || !child.equals(current.folder)) {
        if (child.getFileName().toString().matches(PREFIX + "\\d+")) {
          discard(child);
        } else {
          delete(child);
        }
      }
    }
  }

  public @Nullable Seal latest() {
    Snapshot current = latest;
    return current == null ? null : current.seal;
  }

  /** The last entry of the latest snapshot. */
  public Position covered() {
    Seal seal = latest();
    return seal == null ? Position.START : seal.last();
  }

  /** Its files stay until it is closed. */
  public synchronized @Nullable Snapshot borrowLatest() {
    Snapshot current = latest;
    if (current != null) {
      current.borrowers.incrementAndGet();
    }
    return current;
  }

  /** An empty folder, to {@link #commit} or to {@link #delete}. */
  public Path newDraft() throws IOException {
    return Files.createDirectory(root.resolve("draft-" + drafts.incrementAndGet()));
  }

  /** Makes a draft of durable files the latest snapshot, unless there is a newer one by now. */
  public synchronized void commit(Path draft, Seal seal) throws IOException {
    if (seal.last().index() > covered().index()) {
      adopt(seal(draft, seal, PREFIX + seal.last().index()));
    }
  }

  /**
   * Makes a draft the latest snapshot in place of one that ends at the same entry, unless that
   * one's own forerunner is still in use. Their names differ by a leading zero, and either serves a
   * start.
   */
  public synchronized void replace(Path draft, Seal seal) throws IOException {
    Snapshot old = latest;
    long index = seal.last().index();
    if (old != null && old.seal.last().equals(seal.last()) && !kept.containsKey(-index)) {
      adopt(seal(draft, seal, PREFIX + (old.folder.endsWith(PREFIX + index) ? "0" : "") + index));
      kept.put(-index, old);
    }
  }

  private Snapshot seal(Path draft, Seal seal, String name) throws IOException {
    Durable.sync(Files.write(draft.resolve(Seal.FILE), seal.encode()));
    Durable.sync(draft);
    Path folder = root.resolve(name);
    // One whose name could not be synced.
    discard(folder);
    Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
    Durable.sync(root);
    return new Snapshot(folder, seal);
  }

  /** Half deleted, a folder with the latest index could be taken for the latest after a crash. */
  private void discard(Path folder) throws IOException {
    if (!Files.exists(folder) || indexOf(folder) != covered().index()) {
      delete(folder);
    } else {
      Path aside = root.resolve("draft-" + drafts.incrementAndGet());
      delete(aside);
      Files.move(folder, aside, StandardCopyOption.ATOMIC_MOVE);
      Durable.sync(root);
      delete(aside);
    }
  }

  /** Whether {@link #deleteUnused} has anything to do. */
  public boolean hasUnused() {
    return kept.size() > 1 && kept.values().stream().anyMatch(this::isUnused);
  }

  public synchronized void deleteUnused() throws IOException {
    for (Snapshot snapshot : List.copyOf(kept.values())) {
      if (isUnused(snapshot)) {
        kept.values().remove(snapshot);
        discard(snapshot.folder);
      }
    }
  }

  /**
   * Reads part of a file for a peer. The result is short only at the end of the file.
   *
   * @return null if there is no such snapshot any more
   */
  public byte @Nullable [] readForPeer(long index, String name, long offset, int count)
      throws IOException {
    Snapshot snapshot;
    synchronized (this) {
      snapshot = kept.get(index);
      if (snapshot == null) {
        return null;
      }
      snapshot.keepUntilNanos = System.nanoTime() + PEER_PATIENCE_NANOS;
    }
    if (name.equals(Seal.FILE)) {
      byte[] seal = snapshot.seal.encode();
      return Arrays.copyOfRange(
          seal, (int) Math.min(offset, seal.length), (int) Math.min(offset + count, seal.length));
    }
    if (!snapshot.seal.files().containsKey(name)) {
      throw new IOException("The snapshot has no file named " + name);
    }
    try (var file = new RandomAccessFile(snapshot.folder.resolve(name).toFile(), "r")) {
      byte[] bytes = new byte[Math.clamp(file.length() - offset, 0, count)];
      file.seek(offset);
      file.readFully(bytes);
      return bytes;
    }
  }

  /** Deletes a file or a folder, if it exists. */
  public static void delete(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      for (Path child : children(path)) {
        delete(child);
      }
    }
    Files.deleteIfExists(path);
  }

  static List<Path> children(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.toList();
    }
  }

  private boolean isUnused(Snapshot snapshot) {
    return !snapshot.equals(latest)
        && snapshot.borrowers.get() == 0
        && System.nanoTime() - snapshot.keepUntilNanos >= 0;
  }

  private void adopt(Snapshot snapshot) {
    latest = snapshot;
    kept.put(snapshot.seal.last().index(), snapshot);
  }

  private static long indexOf(Path folder) {
    return Long.parseLong(folder.getFileName().toString().substring(PREFIX.length()));
  }
}
