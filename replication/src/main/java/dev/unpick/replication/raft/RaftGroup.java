package dev.unpick.replication.raft;

import dev.unpick.replication.Doubts;
import dev.unpick.replication.LogHistory;
import dev.unpick.replication.LogListener;
import dev.unpick.replication.LogRecord;
import dev.unpick.replication.LogStatus;
import dev.unpick.replication.Members;
import dev.unpick.replication.Position;
import dev.unpick.replication.ReplicatedLog;
import dev.unpick.replication.Resumption;
import dev.unpick.replication.Whereabouts;
import dev.unpick.replication.disk.ReplicaDisk;
import dev.unpick.replication.snapshot.Seal;
import dev.unpick.replication.snapshot.SnapshotFetch;
import io.microraft.model.log.LogEntry;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One replica of a log. All that it hears and says passes here, through its {@link DiskGate}. */
final class RaftGroup implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(RaftGroup.class);

  static final int TICK_MILLIS = 100;

  /** A vote that arrives later than this after it was asked for does not count. */
  static final int VOTE_LIFETIME_MILLIS = 2000;

  /** A leader with more than this in an entry has better things to do than to wait for its disk. */
  private static final int LIGHT_ENTRY_BYTES = 32 << 10;

  private static final String STOPPED = "The replica has stopped";

  private static final Message GONE = new Message.Refusal(STOPPED);

  private final String name;
  private final Whereabouts where;
  private final Host host;
  private final LogListener listener;
  private final DiskGate gate;
  private final Proposals proposals = new Proposals();
  private final Promises promises = new Promises();
  private final AtomicBoolean closed = new AtomicBoolean();
  private final GroupLock lock;
  private final ReplicaDisk disk;
  private final WriteQueue writes;
  private final Applier applier;
  private final Consensus consensus;
  private final Elections elections;
  private final Handover handover;
  private final Membership membership;
  private final Snapshotter snapshotter;
  private final GroupIdentity pedigree;
  private final DiskProver prover;
  private final Leading leading;
  private final Sleep sleep;
  private final Resuming resuming;
  private final PeerRequests requests;
  private boolean mayBlock;
  private volatile LogStatus status;
  private volatile boolean disputed;

  /** Opens the files. Nothing is heard or said before {@link #start}. */
  RaftGroup(String name, Path directory, Whereabouts where, LogListener listener, Host host)
      throws IOException {
    this.name = name;
    this.where = where;
    this.host = host;
    this.listener = listener;
    Members first = Members.of(where.placed());
    StoredReplica found = StoredReplica.read(directory, host, first, listener);
    Seal seal = found.seal();
    disk = found.disk();
    gate = new DiskGate(where, disk.lineage());
    lock =
        new GroupLock(
            name, host, new LineageEnvelope(gate, this::prover), this::settle, this::fail);
    writes = new WriteQueue(disk, lock, host, found.last());
    applier =
        new Applier(
            lock,
            disk,
            listener,
            found.snapshots().covered(),
            seal == null ? first : seal.members());
    consensus = new Consensus(name, host.self(), first, host.logWindow(), writes, this::committed);
    var serials = new MarkSerials(host, disk, writes);
    pedigree =
        new GroupIdentity(
            host, disk, writes, found.snapshots().covered(), found.last(), listener::stateDigest);
    elections = new Elections(host, lock, consensus, writes, gate, serials, applier);
    handover = new Handover(host.self(), lock, consensus, elections);
    membership = new Membership(host.self(), lock, consensus, handover);
    sleep = new Sleep(lock, consensus, writes, gate, elections, handover, membership);
    var fetch = new SnapshotFetch(name, listener, found.snapshots(), directory.resolve("fetching"));
    snapshotter =
        new Snapshotter(
            name, host, lock, consensus, writes, applier, found.snapshots(), fetch, listener);
    leading =
        new Leading(
            name,
            lock,
            consensus,
            elections,
            handover,
            membership,
            applier,
            listener,
            () -> new Followers(host, lock, consensus, writes, disk, snapshotter::toOffer));

    prover =
        new DiskProver(
            name,
            lock,
            gate,
            consensus,
            elections,
            writes,
            disk,
            serials,
            pedigree,
            applier,
            this::describe,
            host::contestedBy);
    resuming =
        new Resuming(
            name,
            host.self(),
            lock,
            gate,
            prover,
            consensus,
            elections,
            membership,
            snapshotter,
            writes);
    requests =
        new PeerRequests(
            lock,
            gate,
            prover,
            consensus,
            writes,
            applier,
            elections,
            snapshotter,
            leading,
            sleep,
            resuming,
            serials,
            pedigree,
            this::describe,
            this::changeMembers,
            () -> mayBlock = host.maySyncInline());
    try {
      consensus.start(
          found.vote(host.self()),
          seal == null ? null : Model.snapshot(seal.last(), seal.members()),
          found.entries());
    } catch (RuntimeException e) {
      disk.close();
      throw e;
    }
    status = describe();
  }

  void start() {
    lock.step(
        () -> {
          resuming.keep(disk.abstention());
          prover.start();
          elections.suspect();
        });
  }

  boolean isClosed() {
    return closed.get();
  }

  /** What its entries take of the heap. For tests, which run on one thread. */
  long cachedBytes() {
    return writes.cachedBytes();
  }

  void tick() {
    lock.step(
        () -> {
          boolean wasAsleep = sleep.isAsleep();
          prover.tick();
          elections.tick();
          snapshotter.tick();
          writes.tick(consensus.state().commitIndex());
          applier.tick();
          leading.tick();
          handover.tick();
          membership.tick();
          if (wasAsleep && sleep.isAsleep()) {
            lock.sleepOn();
          }
        });
  }

  void peerLost(String peer) {
    lock.step(() -> elections.peerLost(peer));
  }

  /** These nodes contest another group, so this one halts if they show another history of it. */
  void contestedBy(List<String> rivals) {
    lock.step(() -> prover.contestedBy(rivals));
  }

  /** Responds once, on any thread. */
  void handle(String peer, Message message, Consumer<Message> respond) {
    Promises.Owed<Message> response = promises.owe(respond, GONE);
    lock.step(() -> requests.handle(peer, message, response));
  }

  @Override
  public void propose(long term, byte[] entry, Proposal proposal) {
    Proposals.Slot slot = proposals.admit(entry.length, proposal);
    if (slot == null) {
      return;
    }
    byte[] record = new LogRecord.Data(term, ByteBuffer.wrap(entry)).encode();
    var payload = new Payload(record, record.length, slot);
    if (!lock.step(() -> replicate(term, payload, slot, entry.length))) {
      slot.fail(STOPPED);
    }
  }

  @Override
  public CompletableFuture<Boolean> confirmLeadership(long term) {
    return confirm(term, true);
  }

  @Override
  public CompletableFuture<Boolean> confirmByHeartbeats(long term) {
    return confirm(term, false);
  }

  private CompletableFuture<Boolean> confirm(long term, boolean askNow) {
    CompletableFuture<Boolean> confirmed = promises.make(it -> it.complete(false));
    lock.step(() -> leading.confirm(term, askNow, confirmed));
    return confirmed;
  }

  @Override
  public @Nullable String leader() {
    String followed = leader(status);
    return followed != null || lock.isStopped() ? followed : prover.sightedLeader();
  }

  @Override
  public LogStatus status() {
    LogStatus seen = status;
    return new LogStatus(
        seen.node(),
        seen.lineage(),
        seen.term(),
        leader(seen),
        seen.last(),
        applier.applied().index(),
        seen.disk(),
        seen.members(),
        seen.changingMembers(),
        seen.learner(),
        where.hasRun(),
        prover.isCopy(),
        seen.waitingFor());
  }

  @Override
  public LogHistory history() {
    return new LogHistory(disk.lineage(), status.last(), pedigree.all());
  }

  @Override
  public boolean hasSlowDisk() {
    return writes.isSlow();
  }

  @Override
  public boolean isDisputed() {
    return disputed;
  }

  @Override
  public Doubts doubts() {
    return gate.doubts();
  }

  @Override
  public void readAfter(long index, Reader reader) {
    try {
      LogRecord record;
      for (long next = Math.max(index + 1, disk.firstIndex());
          (record = disk.read(next)) != null;
          next++) {
        if (record instanceof LogRecord.Data data && !reader.take(next, data.bytes())) {
          return;
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void scrub(double share) throws IOException {
    disk.scrub(share, applier.applied().index());
  }

  @Override
  public CompletableFuture<Boolean> snapshot() {
    return save(false);
  }

  @Override
  public CompletableFuture<Boolean> renewSnapshot() {
    return save(true);
  }

  private CompletableFuture<Boolean> save(boolean renews) {
    CompletableFuture<Boolean> saved = promises.make(it -> it.complete(false));
    lock.step(() -> snapshotter.save(saved, renews));
    return saved;
  }

  @Override
  public void endFiles() {
    lock.step(writes::endFiles);
  }

  @Override
  public boolean transferLeadership(String node) {
    boolean[] started = {false};
    lock.step(() -> started[0] = handover.begin(node));
    return started[0];
  }

  @Override
  public void standAgain(long term) {
    lock.step(
        () -> {
          if (consensus.leads() && consensus.term() == term) {
            elections.stand();
          }
        });
  }

  @Override
  public CompletableFuture<List<String>> changeMembers(List<String> members) {
    List<String> wanted = Members.of(members).voters();
    CompletableFuture<List<String>> changed =
        promises.make(it -> it.completeExceptionally(new IOException(STOPPED)));
    lock.step(() -> membership.change(wanted, changed));
    return changed;
  }

  @Override
  public CompletableFuture<?> halt() {
    return halt(prover::halt);
  }

  @Override
  public CompletableFuture<?> lose() {
    return halt(prover::lose);
  }

  private CompletableFuture<?> halt(GroupLock.Step how) {
    CompletableFuture<Boolean> saved =
        promises.make(it -> it.completeExceptionally(new IOException(STOPPED)));
    lock.step(
        () -> {
          snapshotter.cancelFetch();
          how.run();
          writes.whenDurable(() -> lock.then(() -> saved.complete(true)));
        });
    return saved;
  }

  @Override
  public CompletableFuture<?> resume(Resumption order) {
    CompletableFuture<Boolean> saved =
        promises.make(it -> it.completeExceptionally(new IOException(STOPPED)));
    lock.step(() -> resuming.take(order, saved));
    return saved;
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      lock.stop();
      release();
      try (disk) {
        lock.awaitTasks();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } catch (IOException e) {
        LOG.warn("{}: the replica did not close cleanly", name, e);
      }
    }
  }

  private DiskProver prover() {
    return prover;
  }

  private @Nullable String leader(LogStatus seen) {
    return lock.isStopped() ? null : seen.leader();
  }

  private void replicate(long term, Payload payload, Proposals.Slot slot, int bytes) {
    if (!leading.serves(term)) {
      lock.then(() -> slot.fail("This replica does not lead in that term"));
      return;
    }
    mayBlock = bytes <= LIGHT_ENTRY_BYTES && host.maySyncInline();
    var _ =
        consensus
            .node()
            .replicate(payload)
            .whenComplete(
                (_, error) -> {
                  if (error != null) {
                    lock.then(() -> slot.fail("This replica no longer leads"));
                  }
                });
  }

  private void committed(LogEntry entry) {
    applier.add(entry);
    if (Model.TERM_START.equals(entry.getOperation())
        && consensus.leads()
        && entry.getTerm() == consensus.term()) {
      pedigree.begin(Model.position(entry), consensus.termBefore(entry.getIndex()));
    }
    leading.committed(entry);
  }

  /** Follows up on whatever a step has changed. */
  private void settle() throws IOException {
    prover.check();
    leading.settle();
    writes.release(Math.min(applier.applied().index(), leading.leastMatchIndex()));
    applier.start(false);
    writes.start(mayBlock);
    mayBlock = false;
    publish(describe());
  }

  private LogStatus describe() {
    // A leader sends entries before they are on its own disk, and they count as its log.
    Position last = consensus.leads() ? consensus.last() : writes.durableLast();
    return new LogStatus(
        host.self(),
        gate.lineage(),
        consensus.term(),
        consensus.leader(),
        last,
        applier.applied().index(),
        gate.disk() == LogStatus.Disk.CURRENT && writes.isHung()
            ? LogStatus.Disk.HUNG
            : gate.disk(),
        consensus.members().voters(),
        consensus.isChangingMembers(),
        consensus.members().learners().contains(host.self()),
        where.hasRun(),
        prover.isCopy(),
        gate.waitingFor());
  }

  private void publish(LogStatus now) {
    LogStatus before = status;
    status = now;
    disputed = gate.isDisputed();
    if (now.leader() != null
        && !now.leads()
        && (now.term() != before.term() || before.leader() == null)) {
      LOG.info("{}: following {} in term {}", name, now.leader(), now.term());
    }
    if (!now.members().equals(before.members())) {
      LOG.info("{}: the members are {}", name, now.members());
    }
  }

  /** From here on the replica is silent. */
  private void fail(Exception cause) {
    release();
    if (!closed.get()) {
      listener.failed(cause);
    }
  }

  private void release() {
    snapshotter.cancelFetch();
    writes.abandonChores();
    proposals.failAll(STOPPED);
    promises.breakAll();
  }
}
