package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.entity.LocalStorageOutter.LocalSnapshotPbMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.unpick.replication.CorruptionException;
import dev.unpick.replication.LogListener;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a leader's snapshot to this replica, in place of JRaft's copier. The listener chooses what
 * to fetch, and the replica's own snapshot is replaced only by one that has been checked.
 */
final class SnapshotFetch extends SnapshotCopier {
  private static final Logger LOG = LoggerFactory.getLogger(SnapshotFetch.class);

  private final RaftGroup group;
  private final LogListener listener;
  private final SnapshotStorage storage;
  private final Downloads downloads;
  private final Path staging;
  private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
  private volatile @Nullable SnapshotReader reader;

  SnapshotFetch(
      RaftGroup group,
      LogListener listener,
      SnapshotStorage storage,
      Downloads downloads,
      Path staging) {
    this.group = group;
    this.listener = listener;
    this.storage = storage;
    this.downloads = downloads;
    this.staging = staging;
  }

  @Override
  public void start() {
    Thread.ofPlatform().name("snapshot-fetch").daemon().start(this::run);
  }

  @Override
  public void cancel() {
    downloads.cancel();
  }

  @Override
  public void join() {
    ended.join();
  }

  @Override
  public @Nullable SnapshotReader getReader() {
    return reader;
  }

  @Override
  public void close() {
    cancel();
    join();
  }

  private void run() {
    try {
      fetch();
      reader = storage.open();
      LOG.info("{}: fetched {} MB for a snapshot", group.name(), downloads.bytes() >> 20);
    } catch (Downloads.Interrupted e) {
      setError(RaftError.EAGAIN, "%s", e.getMessage());
    } catch (CorruptionException e) {
      LOG.warn("{}: the leader's snapshot arrived damaged: {}", group.name(), e.getMessage());
      setError(SnapshotFiles.DAMAGED, "%s", e.getMessage());
    } catch (IOException | RuntimeException e) {
      // A full disk, or a later release's format. An operator has to see either.
      setError(RaftError.EINTERNAL, "%s", e.getMessage());
      group.fail(e);
    } finally {
      ended.complete(true);
    }
  }

  private void fetch() throws IOException {
    LocalSnapshotPbMeta offer;
    try {
      offer = LocalSnapshotPbMeta.parseFrom(downloads.read(Snapshot.JRAFT_SNAPSHOT_META_FILE));
    } catch (InvalidProtocolBufferException e) {
      throw new CorruptionException("Its description is unreadable", e);
    }
    var checksums = new HashMap<String, String>();
    offer
        .getFilesList()
        .forEach(file -> checksums.put(file.getName(), file.getMeta().getChecksum()));
    SnapshotFiles.checkFormat("The leader's snapshot", checksums.keySet());
    SnapshotFiles.checkSeal(
        "The leader's snapshot",
        downloads.read(SnapshotFiles.SEAL),
        offer.getMeta(),
        checksums.keySet());
    checksums.remove(SnapshotFiles.SEAL);
    var staged = new StagedSnapshot(downloads, checksums, staging);
    try (SnapshotReader own = storage.open()) {
      try {
        build(offer, staged, own);
      } catch (CorruptionException e) {
        if (own == null || staged.arrivedDamaged()) {
          throw e;
        }
        LOG.warn(
            "{}: fetching all of the snapshot, since its own is no use: {}",
            group.name(),
            e.getMessage());
        build(offer, staged, null);
      }
    } catch (CorruptionException e) {
      staged.dropUnlessCulpritIsKnown();
      throw e;
    }
    StagedSnapshot.clear(staging);
  }

  private void build(LocalSnapshotPbMeta offer, StagedSnapshot staged, @Nullable SnapshotReader own)
      throws IOException {
    SnapshotWriter writer = storage.create();
    if (writer == null) {
      throw new IOException("No folder can be made for the leader's snapshot");
    }
    try (writer) {
      // Closing commits the folder, unless this error stands.
      writer.setError(RaftError.ECANCELED, "The snapshot is incomplete");
      Path folder = Path.of(writer.getPath());
      Map<String, String> files =
          listener.buildSnapshot(
              staged.into(folder, own), own == null ? null : Path.of(own.getPath()), folder);
      SnapshotFiles.seal(writer, offer.getMeta(), files);
      writer.saveMeta(offer.getMeta());
      writer.reset();
    }
  }
}
