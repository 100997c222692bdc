package dev.unpick.replication.snapshot;

import dev.unpick.replication.CorruptionException;
import dev.unpick.replication.LogListener;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a peer's snapshot to this replica. The listener chooses what to fetch, and the replica's
 * own snapshot is replaced only by one that has been checked.
 */
public final class SnapshotFetch {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotFetch.class);

  private final String group;
  private final LogListener listener;
  private final Snapshots snapshots;
  private final Path staging;
  private final ReentrantLock running = new ReentrantLock();

  /** The staging folder holds what has arrived so far. */
  public SnapshotFetch(String group, LogListener listener, Snapshots snapshots, Path staging) {
    this.group = group;
    this.listener = listener;
    this.snapshots = snapshots;
    this.staging = staging;
  }

  /** The peer of a fetch that has not ended, unless the note of that cannot be read. */
  public @Nullable String lastSource() {
    try {
      return Files.readString(staging.resolve(StagedSnapshot.SOURCE));
    } catch (IOException _) {
      return null;
    }
  }

  /**
   * Returns once the latest snapshot is at least the one offered.
   *
   * @throws CorruptionException if the peer's snapshot is damaged
   */
  public void run(String peer, Downloads downloads) throws IOException {
    running.lock();
    try {
      Files.writeString(Files.createDirectories(staging).resolve(StagedSnapshot.SOURCE), peer);
      fetch(downloads);
    } finally {
      running.unlock();
    }
  }

  /** For a replica that has caught up by other means than the fetch that it once began. */
  public void dropStagedUnlessRunning() throws IOException {
    if (running.tryLock()) {
      try {
        StagedSnapshot.clear(staging);
      } finally {
        running.unlock();
      }
    }
  }

  private void fetch(Downloads downloads) throws IOException {
    long startNanos = System.nanoTime();
    Seal offer = Seal.decode("The peer's snapshot", downloads.read(Seal.FILE));
    var staged = new StagedSnapshot(downloads, offer.files(), staging);
    try (Snapshots.Snapshot own = snapshots.borrowLatest()) {
      try {
        build(offer, staged, own);
      } catch (CorruptionException e) {
        if (staged.arrivedDamaged() || (!staged.dropKept() && own == null)) {
          throw e;
        }
        LOG.warn(
            "{}: fetching all of the snapshot, since its own is no use: {}", group, e.getMessage());
        build(offer, staged, null);
      }
    } catch (CorruptionException e) {
      staged.dropUnlessCulpritIsKnown();
      throw e;
    }
    StagedSnapshot.clear(staging);
    LOG.info(
        "{}: fetched {} MB for a snapshot in {} ms",
        group,
        downloads.bytes() >> 20,
        (System.nanoTime() - startNanos) / 1_000_000);
  }

  private void build(Seal offer, StagedSnapshot staged, Snapshots.@Nullable Snapshot own)
      throws IOException {
    Path draft = snapshots.newDraft();
    try {
      Map<String, String> files =
          listener.buildSnapshot(staged.into(draft, own), own == null ? null : own.folder(), draft);
      snapshots.commit(draft, new Seal(offer.last(), offer.members(), files));
    } finally {
      Snapshots.delete(draft);
    }
  }
}
