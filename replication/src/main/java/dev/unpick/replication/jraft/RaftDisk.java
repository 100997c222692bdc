package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import dev.unpick.replication.CorruptionException;
import dev.unpick.replication.LogListener;
import dev.unpick.replication.Position;
import dev.unpick.replication.disk.Durable;
import dev.unpick.replication.disk.Mark;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's folder, as JRaft's storage: {@code vote}, {@code log/}, {@code snapshots/}, and
 * {@code fetching/} for what has arrived of a leader's snapshot.
 */
final class RaftDisk implements JRaftServiceFactory, Closeable {
  /** Prepares to fetch the snapshot at a leader's address. */
  interface Fetcher {
    SnapshotCopier create(SnapshotStorage storage, String uri, Path staging);
  }

  private final Path snapshots;
  private final Path staging;
  private final Fetcher fetcher;
  private final Mark mark;
  private final VoteStore votes;
  private final LogStore log;
  private final boolean provenCurrent;
  private volatile @Nullable SnapshotStorage storage;

  RaftDisk(Path directory, @Nullable Path marks, Fetcher fetcher, Consumer<IOException> onFailure)
      throws IOException {
    this.fetcher = fetcher;
    staging = directory.resolve("fetching");
    snapshots = directory.resolve("snapshots");
    Durable.createDirectories(directory);
    Durable.createDirectories(snapshots);
    // The latest snapshot may have been renamed but not synced, and all before it is about to go.
    Durable.sync(snapshots);
    SnapshotFiles.checkFormats(snapshots);
    mark = new Mark(marks, directory);
    Mark.Promises promised = mark.read();
    votes = new VoteStore(directory, mark, onFailure);
    log = new LogStore(directory.resolve("log"), mark, onFailure);
    provenCurrent = promised != null && votes.holds(promised) && log.holds(promised.last());
    if (!provenCurrent) {
      // It would not follow what this disk promises from now on.
      mark.erase();
    }
  }

  /** Whether the mark showed, at opening, that nothing promised was lost. */
  boolean provenCurrent() {
    return provenCurrent;
  }

  boolean isBlank() throws IOException {
    return log.last().index() == 0 && !SnapshotFiles.anyIn(snapshots);
  }

  /** Saves the listener's state as if it were the first entry, which no log will ever hold. */
  void seed(NodeOptions options, LogListener listener) throws IOException {
    if (term() == 0 && !votes.setTerm(1)) {
      throw new IOException("The first term could not be saved");
    }
    SnapshotStorage first = createSnapshotStorage(options);
    SnapshotWriter writer = first.init(null) ? first.create() : null;
    if (writer == null) {
      throw new IOException("No snapshot can be started in " + snapshots);
    }
    var meta = SnapshotMeta.newBuilder().setLastIncludedTerm(1).setLastIncludedIndex(1);
    options.getInitialConf().forEach(member -> meta.addPeers(member.toString()));
    SnapshotFiles.seal(
        writer, meta.build(), listener.saveSnapshot(Path.of(writer.getPath())).join());
    writer.saveMeta(meta.build());
    writer.close();
  }

  void verifySnapshot(LogListener listener) throws IOException {
    try (SnapshotReader reader = Objects.requireNonNull(storage).open()) {
      if (reader == null) {
        throw new CorruptionException("The snapshot in " + snapshots + " cannot be opened");
      }
      SnapshotFiles.checkSeal(reader);
      listener.verifySnapshot(Path.of(reader.getPath()));
    }
  }

  /** For a replica that has caught up by other means than the fetch that it once began. */
  void dropStaged() throws IOException {
    StagedSnapshot.clear(staging);
  }

  void trust() throws IOException {
    mark.arm();
  }

  long term() {
    return votes.getTerm();
  }

  long firstIndex() {
    return log.getFirstLogIndex();
  }

  Position lastEntry() {
    return log.last();
  }

  void configure(NodeOptions options) {
    options.setServiceFactory(this);
    options.setSnapshotUri(snapshots.toString());
  }

  @Override
  public LogStorage createLogStorage(String uri, RaftOptions options) {
    return log;
  }

  @Override
  public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
    return votes;
  }

  @Override
  public SnapshotStorage createSnapshotStorage(NodeOptions options) {
    var created =
        new LocalSnapshotStorage(snapshots.toString(), null, options.getRaftOptions()) {
          @Override
          public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions copying) {
            SnapshotCopier fetch = fetcher.create(this, uri, staging);
            fetch.start();
            return fetch;
          }
        };
    storage = created;
    return created;
  }

  @Override
  public LogEntryCodecFactory createLogEntryCodecFactory() {
    return LogStore.CODEC;
  }

  @Override
  public void close() throws IOException {
    try (mark) {
      log.close();
    }
  }
}
