package dev.unpick.replication.raft;

import static java.util.Objects.requireNonNull;

import dev.unpick.replication.CorruptionException;
import dev.unpick.replication.LogListener;
import dev.unpick.replication.Members;
import dev.unpick.replication.PeerSnapshot;
import dev.unpick.replication.Position;
import dev.unpick.replication.snapshot.Downloads;
import dev.unpick.replication.snapshot.Seal;
import dev.unpick.replication.snapshot.SnapshotFetch;
import dev.unpick.replication.snapshot.Snapshots;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A group's work on snapshots: saving its own, serving them, and installing a peer's. */
final class Snapshotter {
  private static final Logger LOG = LoggerFactory.getLogger(Snapshotter.class);

  private final String group;
  private final Host host;
  private final GroupLock lock;
  private final Consensus consensus;
  private final WriteQueue writes;
  private final Applier applier;
  private final Snapshots snapshots;
  private final SnapshotFetch fetch;
  private final RefillSource source;
  private final LogListener listener;
  private volatile @Nullable Downloads downloads;
  private CompletableFuture<Boolean> savedForPeer = CompletableFuture.completedFuture(true);
  private boolean refilling;
  private boolean tidying;
  private boolean verifying;

  Snapshotter(
      String group,
      Host host,
      GroupLock lock,
      Consensus consensus,
      WriteQueue writes,
      Applier applier,
      Snapshots snapshots,
      SnapshotFetch fetch,
      LogListener listener) {
    this.group = group;
    this.host = host;
    this.lock = lock;
    this.consensus = consensus;
    this.writes = writes;
    this.applier = applier;
    this.snapshots = snapshots;
    this.fetch = fetch;
    source = new RefillSource(fetch.lastSource());
    this.listener = listener;
  }

  void tick() {
    source.tick();
    if (!tidying && snapshots.hasUnused()) {
      tidying = true;
      lock.inBackground(
          () -> {
            snapshots.deleteUnused();
            lock.step(() -> tidying = false);
          });
    }
  }

  /** Saves what has committed so far. A failure stops nothing, since the log has it all. */
  void save(CompletableFuture<Boolean> result, boolean renews) {
    applier.call(
        () -> {
          Position last = applier.applied();
          Members members = applier.members();
          Position covered = snapshots.covered();
          if (last.index() <= covered.index() && !(renews && last.equals(covered))) {
            result.complete(true);
            return;
          }
          try {
            Path draft = snapshots.newDraft();
            var _ =
                listener
                    .saveSnapshot(draft)
                    .whenComplete(
                        (files, error) ->
                            lock.runTask(
                                () ->
                                    result.complete(
                                        seal(
                                            draft,
                                            error == null ? new Seal(last, members, files) : null,
                                            error))));
          } catch (IOException | RuntimeException e) {
            result.complete(complain(e));
          }
        });
  }

  /** The latest snapshot, if the log in memory goes on from it. Otherwise one is begun. */
  @Nullable Position toOffer() {
    Position covered = snapshots.covered();
    if (covered.index()
        >= Math.min(consensus.firstIndex(), consensus.state().log().snapshotIndex())) {
      return covered;
    }
    saveForPeer();
    return null;
  }

  /** Takes up a leader's offer of a snapshot. */
  void hear(String leader, Message.Append append, Message.Appended answer) {
    long previous = append.previous().index();
    if (!append.offersSnapshot()) {
      if (answer.matched() && previous > 0) {
        source.forget();
      }
    } else if (!answer.matched() && !refilling) {
      refilling = true;
      var ask = new Message.AskSnapshot(append.term(), leader, previous);
      // With its term lost in a crash, it could tell an earlier leader that their logs match.
      writes.whenDurable(() -> refill(ask));
    }
  }

  /** One that follows the same leader has the same history, and knows no later commit than it. */
  Message lend(Message.AskSnapshot ask) {
    if (ask.term() != consensus.term()
        || !ask.leader().equals(consensus.leader())
        || applier.applied().term() != ask.term()
        || applier.applied().index() < ask.index()) {
      return new Message.Refusal("This replica is not in step with that leader");
    }
    long covered = snapshots.covered().index();
    if (covered >= ask.index()) {
      return new Message.HasSnapshot(covered);
    }
    saveForPeer();
    return new Message.Refusal("This replica is saving a snapshot");
  }

  /** Any thread may cancel. */
  void cancelFetch() {
    Downloads running = downloads;
    if (running != null) {
      running.cancel();
    }
  }

  void serve(Message.ReadFile request, Consumer<Message> respond) {
    lock.inBackground(
        () -> {
          try {
            byte[] bytes =
                snapshots.readForPeer(
                    request.snapshot(), request.name(), request.offset(), Downloads.CHUNK_BYTES);
            respond.accept(
                bytes == null
                    ? new Message.Refusal("That snapshot is gone")
                    : new Message.Chunk(bytes));
          } catch (IOException e) {
            respond.accept(new Message.Refusal(e.toString()));
            lock.step(this::verify);
          }
        });
  }

  /** Reads all of the latest snapshot, and fails the replica if it is damaged. */
  void verify() {
    if (!verifying) {
      verifying = true;
      lock.inBackground(
          () -> {
            try (Snapshots.Snapshot latest = snapshots.borrowLatest()) {
              if (latest != null) {
                listener.verifySnapshot(latest.folder());
              }
            }
            lock.step(() -> verifying = false);
          });
    }
  }

  private boolean seal(Path draft, @Nullable Seal seal, @Nullable Throwable error) {
    try {
      boolean isRenewal;
      try {
        if (seal == null) {
          return complain(requireNonNull(error));
        }
        long previous = snapshots.covered().index();
        isRenewal = seal.last().index() == previous;
        if (isRenewal) {
          snapshots.replace(draft, seal);
        } else {
          snapshots.commit(draft, seal);
          lock.step(() -> dropLog(seal, previous));
        }
      } finally {
        Snapshots.delete(draft);
      }
      snapshots.deleteUnused();
      if (!isRenewal) {
        fetch.dropStagedUnlessRunning();
      }
      return true;
    } catch (IOException e) {
      return complain(e);
    }
  }

  /**
   * Keeps the log from the snapshot before, so that a follower that is a little behind needs none.
   */
  private void dropLog(Seal saved, long previousIndex) {
    long index = saved.last().index();
    consensus.compact(saved.last(), saved.members(), Math.min(previousIndex - 1, index));
    writes.dropBefore(Math.min(consensus.firstIndex(), index + 1));
  }

  private boolean complain(Throwable error) {
    LOG.warn("{}: no snapshot was saved: {}", group, error.getMessage());
    return false;
  }

  private void saveForPeer() {
    if (savedForPeer.isDone()) {
      savedForPeer = new CompletableFuture<>();
      save(savedForPeer, false);
    }
  }

  private void refill(Message.AskSnapshot ask) {
    String peer = source.choose(ask.leader());
    if (peer.equals(ask.leader())) {
      startFetch(peer, ask, new Message.HasSnapshot(ask.index()));
    } else {
      lock.request(peer, ask, answer -> startFetch(peer, ask, answer));
    }
  }

  private void startFetch(String peer, Message.AskSnapshot ask, Message answer) {
    if (answer instanceof Message.HasSnapshot(long index)
        && ask.term() == consensus.term()
        && ask.leader().equals(consensus.leader())) {
      var started =
          new Downloads((name, offset) -> ask(peer, new Message.ReadFile(index, name, offset)));
      downloads = started;
      lock.inBackground(
          () -> {
            fetchFrom(peer, index, started);
            lock.step(() -> endFetch(ask.leader(), started.bytes()));
          });
    } else {
      endFetch(ask.leader(), 0);
    }
  }

  private void endFetch(String leader, long bytes) {
    downloads = null;
    refilling = false;
    if (bytes > 0) {
      source.served();
    } else {
      source.failed(leader);
    }
  }

  private void fetchFrom(String peer, long index, Downloads files) throws IOException {
    try {
      if (snapshots.covered().index() < index) {
        fetch.run(peer, files);
      }
      Snapshots.Snapshot fetched = requireNonNull(snapshots.borrowLatest());
      lock.step(() -> install(fetched));
    } catch (Downloads.Interrupted e) {
      LOG.info("{}: the fetch of a snapshot was interrupted: {}", group, e.getMessage());
    } catch (PeerSnapshot.Postponed e) {
      LOG.debug("{}: the fetch of a snapshot was put off: {}", group, e.getMessage());
    } catch (CorruptionException e) {
      LOG.warn("{}: the snapshot of {} arrived damaged: {}", group, peer, e.getMessage());
      host.request(peer, group, new Message.CheckSnapshot(), _ -> {});
      lock.step(source::forget);
    }
    // Anything else is a full disk or a later release's format. An operator has to see either.
  }

  private void install(Snapshots.Snapshot fetched) {
    Seal seal = fetched.seal();
    if (consensus.has(seal.last())) {
      fetched.close();
      return;
    }
    consensus.stepDown();
    consensus.start(consensus.vote(), Model.snapshot(seal.last(), seal.members()), List.of());
    applier.load(fetched);
    writes.restartAfter(seal.last());
    LOG.info("{}: installing a snapshot up to entry {}", group, seal.last().index());
  }

  private CompletableFuture<byte[]> ask(String peer, Message.ReadFile request) {
    var chunk = new CompletableFuture<byte[]>();
    host.request(
        peer,
        group,
        request,
        answer -> {
          var _ =
              answer instanceof Message.Chunk(byte[] bytes)
                  ? chunk.complete(bytes)
                  : chunk.completeExceptionally(new IOException(peer + ": " + answer));
        });
    return chunk;
  }
}
