package dev.unpick.replication.jraft;

import static dev.unpick.replication.jraft.RaftService.refusal;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.google.protobuf.Message;
import dev.unpick.replication.CorruptionException;
import dev.unpick.replication.LogListener;
import dev.unpick.replication.LogStatus;
import dev.unpick.replication.Position;
import dev.unpick.replication.ReplicatedLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One JRaft node. All that it hears and says passes here, through its {@link DiskGate}. */
final class RaftGroup implements ReplicatedLog {
  private static final Logger LOG = LoggerFactory.getLogger(RaftGroup.class);

  private static final Message UNPROVEN =
      refusal(RaftError.EBUSY, "This replica cannot prove its disk current yet");

  private static final Message DEPOSED = refusal(RaftError.EPERM, "This replica does not lead");

  /** What the groups of one node share. */
  record Host(String self, RaftClient client, Executor workers, @Nullable Path marks) {}

  private final String name;
  private final Host host;
  private final LogListener listener;
  private final DiskGate gate = new DiskGate();
  private final CommitNews news = new CommitNews();
  private final ProposalWindow window = new ProposalWindow();
  private final AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
  private final AtomicBoolean closed = new AtomicBoolean();
  private final RaftDisk disk;
  private final NodeImpl node;
  private final Applier applier;
  private final Membership membership;
  private final Elections elections;
  private final Refills refills;
  private final DiskProver prover;
  private volatile boolean started;

  RaftGroup(String name, Path directory, LogListener listener, Host host) throws IOException {
    this.name = name;
    this.host = host;
    this.listener = listener;
    node = new NodeImpl(name, Peers.of(host.self()));
    disk =
        new RaftDisk(
            directory,
            host.marks(),
            (storage, uri, staging) ->
                new SnapshotFetch(
                    this, listener, storage, new Downloads(host.client(), uri), staging),
            this::fail);
    applier = new Applier(this, listener);
    membership = new Membership(node, host.self(), host.workers());
    elections = new Elections(this, node, membership, host.self());
    refills =
        new Refills(
            this::verifySnapshot, () -> host.workers().execute(() -> node.snapshot(_ -> {})));
    prover = new DiskProver(this, gate, host.client());
  }

  void start(List<String> firstMembers) throws IOException {
    var options = new LinkRpcFactory.Options(this);
    Tuning.apply(options);
    ClosurePool.serve(name);
    disk.configure(options);
    options.setFsm(applier);
    options.setInitialConf(Peers.of(firstMembers));
    if (disk.isBlank() && listener.hasInitialState()) {
      disk.seed(options, listener);
    }
    if (disk.provenCurrent()) {
      trustDisk();
    }
    // JRaft insists on its registry of nodes, which only its own request processors would use.
    NodeManager.getInstance().addAddress(node.getServerId().getEndpoint());
    try {
      if (!node.init(options)) {
        fail(new CorruptionException("The log and the snapshot of " + name + " do not fit"));
      }
    } catch (RuntimeException e) {
      fail(new CorruptionException("The log or the snapshot of " + name + " is unreadable", e));
    }
    NodeManager.getInstance().remove(node);
    Tuning.afterStart(options);
    started = true;
    Exception cause = failure.get();
    if (cause != null) {
      throw cause instanceof IOException io ? io : new IOException(cause.toString(), cause);
    }
  }

  String name() {
    return name;
  }

  boolean isStarted() {
    return started;
  }

  boolean isRunning() {
    return started && !closed.get() && failure.get() == null;
  }

  boolean isClosed() {
    return closed.get();
  }

  /** From here on the replica is silent, whatever JRaft makes of the failure. */
  void fail(Exception cause) {
    if (failure.compareAndSet(null, cause) && started && !closed.get()) {
      listener.failed(cause);
    }
  }

  void tick() {
    if (isRunning()) {
      try {
        prover.tick();
        elections.tick();
      } catch (IOException | RuntimeException e) {
        fail(e);
      }
    }
  }

  void peerLost(String peer) {
    if (isRunning()) {
      elections.peerLost(peer);
    }
  }

  void trustDisk() throws IOException {
    disk.trust();
    gate.lift();
  }

  /** At a gap, JRaft would throw on another thread and never finish starting. */
  void checkLogFollows(long snapshotIndex) throws CorruptionException {
    if (disk.firstIndex() > snapshotIndex + 1) {
      throw new CorruptionException(
          "The log of %s lacks the entries from %s to %s"
              .formatted(name, snapshotIndex + 1, disk.firstIndex() - 1));
    }
  }

  void dropStaged() {
    try {
      disk.dropStaged();
    } catch (IOException e) {
      LOG.warn("{}: an unfinished fetch could not be deleted", name, e);
    }
  }

  private void verifySnapshot() {
    try {
      disk.verifySnapshot(listener);
    } catch (IOException | RuntimeException e) {
      fail(e);
    }
  }

  long term() {
    return disk.term();
  }

  boolean hasMuchToApply() {
    return durableLast().index() - applier.appliedIndex() > 2 * MAX_PROPOSALS;
  }

  Position durableLast() {
    Position entry = disk.lastEntry();
    Position snapshot = applier.loadedSnapshot();
    return entry.reaches(snapshot) ? entry : snapshot;
  }

  /** Moves on to a term and spends its vote, in case this replica once cast it and forgot. */
  boolean closeTerm(long term) {
    if (term > 0 && !elections.leads()) {
      node.handleRequestVoteRequest(Requests.voteForSelf(node, term));
    }
    return isRunning() && disk.term() >= term;
  }

  void send(String peer, Message request, InvokeCallback callback) {
    if (request instanceof ReadIndexRequest) {
      // JRaft passes a follower's read on to the leader, whose word says nothing of this replica.
      host.workers().execute(() -> callback.complete(DEPOSED, null));
      return;
    }
    boolean asksForVote = request instanceof RequestVoteRequest;
    if (failure.get() != null || (asksForVote && !gate.mayStand())) {
      host.workers().execute(() -> callback.complete(UNPROVEN, null));
      return;
    }
    if (request instanceof RequestVoteRequest vote && !vote.getPreVote()) {
      elections.standing();
    }
    host.client().call(peer, request, refills.watch(peer, request, callback));
  }

  @Nullable Message append(String peer, AppendEntriesRequest request, RpcRequestClosure done) {
    if (!gate.mayFollow()) {
      return UNPROVEN;
    }
    if (request.getTerm() >= disk.term()) {
      elections.heardFrom(peer);
    }
    return node.handleAppendEntriesRequest(news.ration(request), done);
  }

  Message vote(RequestVoteRequest request) {
    return gate.mayVoteFor(new Position(request.getLastLogTerm(), request.getLastLogIndex()))
        ? elections.vote(request)
        : UNPROVEN;
  }

  @Nullable Message stand(TimeoutNowRequest request, RpcRequestClosure done) {
    return gate.mayStand() ? node.handleTimeoutNowRequest(request, done) : UNPROVEN;
  }

  @Nullable Message install(InstallSnapshotRequest request, RpcRequestClosure done) {
    return gate.mayFollow() ? node.handleInstallSnapshot(request, done) : UNPROVEN;
  }

  @Override
  public void propose(long term, byte[] entry, Proposal proposal) {
    window.propose(node, term, entry, proposal);
  }

  @Override
  public CompletableFuture<Boolean> confirmLeadership(long term) {
    if (!isRunning()) {
      return CompletableFuture.completedFuture(false);
    }
    var confirmed = new CompletableFuture<Boolean>();
    // Node.readIndex would add a thread hop and a timer, and does not say which term it confirmed.
    node.handleReadIndexRequest(
        Requests.readIndex(node),
        new RpcResponseClosureAdapter<ReadIndexResponse>() {
          @Override
          public void run(Status status) {
            confirmed.complete(status.isOk() && getResponse().getSuccess() && disk.term() == term);
          }
        });
    // JRaft counts the leader towards the majority even while it is removing itself. Asking after
    // the request covers a removal that began in between.
    return membership.includesSelf() ? confirmed : CompletableFuture.completedFuture(false);
  }

  @Override
  public @Nullable String leader() {
    return isRunning() ? elections.leader() : null;
  }

  @Override
  public LogStatus status() {
    long term = disk.term();
    Position last = durableLast();
    long applied = 0;
    boolean leads = elections.leads();
    try {
      applied = node.getLastAppliedLogIndex();
      // A leader sends entries before they are on its own disk, and they count as its log.
      long lastIndex = node.getLastLogIndex();
      leads = leads && elections.leads() && disk.term() == term;
      last = leads ? new Position(term, lastIndex) : durableLast();
    } catch (IllegalStateException _) {
      leads = false;
    }
    String leader = leader();
    if (!leads && host.self().equals(leader)) {
      leader = null;
    }
    return new LogStatus(
        host.self(),
        leads ? term : disk.term(),
        leads ? host.self() : leader,
        last,
        applied,
        gate.disk(),
        membership.members(),
        gate.waitingFor());
  }

  @Override
  public CompletableFuture<Boolean> snapshot() {
    var saved = new CompletableFuture<Boolean>();
    node.snapshot(status -> saved.complete(status.isOk()));
    return saved;
  }

  @Override
  public boolean transferLeadership(String successor) {
    return node.transferLeadershipTo(Peers.of(successor)).isOk();
  }

  @Override
  public void standAgain(long term) {
    host.workers().execute(() -> elections.standAgain(term));
  }

  @Override
  public CompletableFuture<List<String>> changeMembers(List<String> wanted) {
    return membership.change(wanted);
  }

  @Override
  public void resumeWithout(Set<String> gone) {
    LOG.warn("{}: resuming without {}, on an operator's word", name, gone);
    membership.shrinkIfNoMajority(gone);
    prover.excuse(gone);
  }

  @Override
  public void close() {
    if (!closed.compareAndSet(false, true)) {
      return;
    }
    try (disk) {
      node.shutdown();
      node.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException | RuntimeException e) {
      LOG.warn("{}: the replica did not close cleanly", name, e);
    }
  }
}
