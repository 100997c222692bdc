package dev.unpick.replication.raft;

import static dev.unpick.replication.raft.Model.FACTORY;
import static java.util.Objects.requireNonNull;

import dev.unpick.replication.Doubts;
import dev.unpick.replication.LogRecord;
import dev.unpick.replication.Members;
import dev.unpick.replication.Position;
import dev.unpick.replication.disk.VoteFile;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftRole;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.log.RaftLog;
import io.microraft.impl.state.RaftGroupMembersState;
import io.microraft.impl.state.RaftState;
import io.microraft.impl.statemachine.InternalCommitAware;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteResponse;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One MicroRaft node, run as a plain state machine under its group's lock. It has no thread and no
 * timer: each call runs to its end, and leaves what the node said in a list.
 */
final class Consensus {
  private static final int BATCH_ENTRIES = 256;
  private static final int MAX_UNCOMMITTED_ENTRIES = 1024;
  private static final int PATIENCE_SECONDS = 10;

  /** A request from the node. */
  record Said(String peer, RaftMessage message) {}

  private final String group;
  private final Model.Node self;
  private final Members firstMembers;
  private final int window;
  private final WriteQueue writes;
  private final Consumer<LogEntry> committed;
  private final Deque<Said> said = new ArrayDeque<>();
  private final Patience patience = new Patience();
  private @Nullable RaftNodeImpl node;
  private @Nullable RaftGroupMembersState membersSource;
  private @Nullable RaftMessage response;
  private Members members;
  private long firstIndex;

  /** The consumer is given each committed entry once, in order. */
  Consensus(
      String group,
      String self,
      Members firstMembers,
      int window,
      WriteQueue writes,
      Consumer<LogEntry> committed) {
    this.group = group;
    this.self = new Model.Node(self);
    this.firstMembers = firstMembers;
    this.window = window;
    this.writes = writes;
    this.committed = committed;
    members = firstMembers;
  }

  /** Starts a new node, as a follower, in place of any earlier one. */
  void start(VoteFile.Vote vote, @Nullable SnapshotEntry snapshot, List<LogEntry> entries) {
    // MicroRaft cannot restore a snapshot whose voters differ from the first ones in this node.
    Members first =
        snapshot == null
            ? firstMembers
            : Model.members(
                snapshot.getGroupMembersView().getMembers(),
                snapshot.getGroupMembersView().getVotingMembers());
    // It would make a lone voter whose log names no members the leader at once, past the gate. A
    // stand-in for a second voter keeps it from that.
    boolean standsIn =
        snapshot == null
            && first.voters().equals(List.of(Model.name(self)))
            && entries.stream()
                .noneMatch(entry -> entry.getOperation() instanceof UpdateRaftGroupMembersOp);
    var restored =
        new RestoredRaftState(
            FACTORY
                .createRaftEndpointPersistentStateBuilder()
                .setLocalEndpoint(self)
                .setVoting(true)
                .build(),
            Model.view(0, standsIn ? Members.of(List.of(Model.name(self), "stand.in")) : first),
            FACTORY
                .createRaftTermPersistentStateBuilder()
                .setTerm(Math.toIntExact(vote.term()))
                .setVotedFor(vote.candidate().isEmpty() ? null : new Model.Node(vote.candidate()))
                .build(),
            snapshot,
            entries);
    RaftConfig config =
        RaftConfig.newBuilder()
            .setLeaderHeartbeatTimeoutSecs(PATIENCE_SECONDS)
            .setAppendEntriesRequestBatchSize(BATCH_ENTRIES)
            .setMaxPendingLogEntryCount(MAX_UNCOMMITTED_ENTRIES)
            // The log is a ring of about this size, and drops what does not fit without a word.
            .setCommitCountToTakeSnapshot(Math.max(window, 2 * entries.size()))
            .setTransferSnapshotsFromFollowersEnabled(false)
            .build();
    var ports = new Ports();
    node =
        (RaftNodeImpl)
            RaftNode.newBuilder()
                .setGroupId(group)
                .setRestoredState(restored)
                .setConfig(config)
                .setExecutor(ports)
                .setTransport(ports)
                .setStateMachine(ports)
                .setStore(new QueuedStore(writes, this::last))
                .setModelFactory(FACTORY)
                .setClock(patience)
                .build();
    firstIndex = (snapshot == null ? 0 : snapshot.getIndex()) + 1;
    node.start().join();
    if (standsIn) {
      state().installGroupMembers(Model.view(0, first));
    }
    said.clear();
  }

  RaftNodeImpl node() {
    return requireNonNull(node);
  }

  RaftState state() {
    return node().state();
  }

  long term() {
    return state().term();
  }

  VoteFile.Vote vote() {
    RaftEndpoint candidate = state().votedEndpoint();
    return new VoteFile.Vote(term(), candidate == null ? "" : Model.name(candidate));
  }

  boolean leads() {
    return state().role() == RaftRole.LEADER;
  }

  boolean isCandidate() {
    return state().role() == RaftRole.CANDIDATE;
  }

  @Nullable String leader() {
    RaftEndpoint leader = state().leader();
    return leader == null ? null : Model.name(leader);
  }

  /** The end of the log in memory. */
  Position last() {
    return Model.position(state().log().lastLogOrSnapshotEntry());
  }

  /** The term of the entry before one that is just committing. Zero if there is none. */
  long termBefore(long index) {
    RaftLog log = state().log();
    return log.containsLogEntry(index - 1)
        ? log.getLogEntry(index - 1).getTerm()
        : log.snapshotEntry().getTerm();
  }

  /** The first entry in memory. */
  long firstIndex() {
    return firstIndex;
  }

  /** Whether the log has that entry, or has committed past it. */
  boolean has(Position position) {
    return position.index() <= state().commitIndex()
        || node().isSnapshotMatchingLog(position.index(), Math.toIntExact(position.term()));
  }

  /** As of the last entry, committed or not. */
  Members members() {
    RaftGroupMembersState effective = state().effectiveGroupMembers();
    if (!effective.equals(membersSource)) {
      membersSource = effective;
      members = Model.members(effective.getMembers(), effective.getVotingMembers());
    }
    return members;
  }

  boolean isChangingMembers() {
    return !state().effectiveGroupMembers().equals(state().committedGroupMembers());
  }

  /** Moves to a term, if it is a later one. */
  void learnTerm(long term) {
    if (term > term()) {
      node().toFollower(Math.toIntExact(term));
    }
  }

  void stepDown() {
    node().toFollower(state().term());
  }

  /** From here until it hears from a leader, the node grants pre-votes and may ask for them. */
  void forgetLeader() {
    patience.runOut();
    if (leader() != null) {
      node().leader(null);
    }
  }

  /** Forgets the entries up to an index, which a snapshot with a later last entry covers. */
  void compact(Position snapshot, Members snapshotMembers, long throughIndex) {
    if (snapshot.index() > state().log().snapshotIndex()) {
      // MicroRaft would move the start of its ring backwards, onto entries that are gone.
      firstIndex = Math.max(firstIndex, throughIndex + 1);
      state().log().setSnapshot(Model.snapshot(snapshot, snapshotMembers), firstIndex - 1);
    }
  }

  boolean hasSaidAnything() {
    return !said.isEmpty();
  }

  @Nullable Said nextSaid() {
    return said.poll();
  }

  Message.Appended append(String peer, Message.Append append) {
    List<LogEntry> entries = new ArrayList<>(append.records().size());
    for (byte[] record : append.records()) {
      entries.add(
          Model.entry(
              append.previous().index() + entries.size() + 1,
              LogRecord.decode(record),
              record,
              record.length));
    }
    RaftMessage answer =
        ask(
            FACTORY
                .createAppendEntriesRequestBuilder()
                .setGroupId(group)
                .setSender(new Model.Node(peer))
                .setTerm(Math.toIntExact(append.term()))
                .setPreviousLogTerm(Math.toIntExact(append.previous().term()))
                .setPreviousLogIndex(append.previous().index())
                .setCommitIndex(append.commitIndex())
                .setLogEntries(entries)
                .build());
    return answer instanceof AppendEntriesSuccessResponse success
        ? new Message.Appended(success.getTerm(), true, success.getLastLogIndex())
        : new Message.Appended(answer.getTerm(), false, last().index());
  }

  /** A follower has synced the leader's entries up to the index. */
  void acknowledged(String peer, long index, long flowNumber) {
    node()
        .handle(
            FACTORY
                .createAppendEntriesSuccessResponseBuilder()
                .setGroupId(group)
                .setSender(new Model.Node(peer))
                .setTerm(state().term())
                .setLastLogIndex(index)
                .setFlowControlSequenceNumber(flowNumber)
                .build());
  }

  Message.Vote vote(String peer, Message.AskVote ask, Doubts doubts) {
    var sender = new Model.Node(peer);
    int term = Math.toIntExact(ask.term());
    int lastTerm = Math.toIntExact(ask.last().term());
    RaftMessage answer =
        ask(
            ask.trial()
                ? FACTORY
                    .createPreVoteRequestBuilder()
                    .setGroupId(group)
                    .setSender(sender)
                    .setTerm(term)
                    .setLastLogTerm(lastTerm)
                    .setLastLogIndex(ask.last().index())
                    .build()
                : FACTORY
                    .createVoteRequestBuilder()
                    .setGroupId(group)
                    .setSender(sender)
                    .setTerm(term)
                    .setLastLogTerm(lastTerm)
                    .setLastLogIndex(ask.last().index())
                    .setSticky(false)
                    .build());
    return new Message.Vote(
        term(),
        answer instanceof PreVoteResponse trial
            ? trial.isGranted()
            : ((VoteResponse) answer).isGranted(),
        doubts);
  }

  /** A peer has granted what this node asked for. */
  void granted(String peer, Message.AskVote ask) {
    var sender = new Model.Node(peer);
    int term = Math.toIntExact(ask.term());
    node()
        .handle(
            ask.trial()
                ? FACTORY
                    .createPreVoteResponseBuilder()
                    .setGroupId(group)
                    .setSender(sender)
                    .setTerm(term)
                    .setGranted(true)
                    .build()
                : FACTORY
                    .createVoteResponseBuilder()
                    .setGroupId(group)
                    .setSender(sender)
                    .setTerm(term)
                    .setGranted(true)
                    .build());
  }

  private RaftMessage ask(RaftMessage request) {
    response = null;
    node().handle(request);
    // MicroRaft logs and swallows what a handler throws, and then there is no response.
    return requireNonNull(response, "MicroRaft could not handle a request");
  }

  private void hand(long index) {
    LogEntry entry = state().log().getLogEntry(index);
    committed.accept(entry);
    int period = node().getConfig().getCommitCountToTakeSnapshot();
    if (index % period == 0) {
      // MicroRaft is about to want a snapshot at once, unless it finds that it has one.
      RaftGroupMembersState then = state().committedGroupMembers();
      compact(
          Model.position(entry),
          Model.members(then.getMembers(), then.getVotingMembers()),
          index - period / 10);
    }
  }

  /** MicroRaft's clock, which it only asks whether a leader has been silent for too long. */
  private static final class Patience extends Clock {
    private long millis = TimeUnit.SECONDS.toMillis(PATIENCE_SECONDS);

    void runOut() {
      millis += TimeUnit.SECONDS.toMillis(PATIENCE_SECONDS);
    }

    @Override
    public long millis() {
      return millis;
    }

    @Override
    public Instant instant() {
      return Instant.ofEpochMilli(millis);
    }

    @Override
    public ZoneId getZone() {
      return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
      return this;
    }
  }

  private final class Ports
      implements RaftNodeExecutor, Transport, StateMachine, InternalCommitAware {
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    /** These only flush the leader's log. {@link Followers} says how much of it is on disk. */
    @Override
    public void submit(Runnable task) {}

    /**
     * Its timers count whole seconds. {@link Elections} and {@link Followers} keep time instead.
     */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {}

    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      switch (message) {
        case AppendEntriesSuccessResponse _,
            AppendEntriesFailureResponse _,
            PreVoteResponse _,
            VoteResponse _ ->
            response = message;
        default -> said.add(new Said(Model.name(target), message));
      }
    }

    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }

    @Override
    public Object runOperation(long index, Object operation) {
      hand(index);
      return true;
    }

    @Override
    public void onInternalCommit(long index) {
      hand(index);
    }

    @Override
    public Object getNewTermOperation() {
      return Model.TERM_START;
    }

    @Override
    public void takeSnapshot(long index, Consumer<Object> chunks) {
      throw new IllegalStateException("The log was not compacted at " + index);
    }

    @Override
    public void installSnapshot(long index, List<Object> chunks) {}
  }
}
