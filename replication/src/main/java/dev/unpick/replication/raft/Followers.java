package dev.unpick.replication.raft;

import static java.util.Objects.requireNonNull;

import dev.unpick.replication.Position;
import dev.unpick.replication.disk.ReplicaDisk;
import dev.unpick.replication.link.Links;
import io.microraft.RaftEndpoint;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.RaftMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's dealings with its followers, for one term. MicroRaft has one append under way to each
 * follower, and waits ("backs off") until that is answered. This sends it, sends it again when it
 * was lost, and adds the heartbeats.
 */
final class Followers {
  private static final int HEARTBEAT_TICKS = 2;

  /** How long a leader stays one without hearing from a majority. */
  private static final int LONELY_TICKS = 30;

  /** An append has timed out by then. A replica that stops does not end its turn itself. */
  private static final long TURN_MILLIS = 15_000;

  private static final int MAX_SPARED_ENTRIES = 32;

  /** Nodes that were started together differ by less. */
  private static final long MUCH_YOUNGER_MILLIS = 10_000;

  /** Stands for MicroRaft's flow control number in a request that MicroRaft did not make. */
  private static final long OWN_REQUEST = 0;

  private static final class Follower {
    final String name;
    int ticksSinceHeard;
    int ticksSinceSent;
    long toldCommitIndex;
    long answeredRequest;

    /** The last append came to nothing. The next one follows an answered heartbeat. */
    boolean stalled;

    /** The next append is held back, since others have been sent enough for a majority. */
    boolean spared;

    /** The next append is the one that was held back. */
    boolean catchingUp;

    long sentIndex;

    /** Of the large append that is under way. */
    LargeAppends.@Nullable Turn turn;

    Follower(String name) {
      this.name = name;
    }
  }

  private record Confirmation(long afterRequest, CompletableFuture<Boolean> result) {}

  private final long term;
  private final long firstOwnIndex;
  private final Host host;
  private final String self;
  private final GroupLock lock;
  private final Consensus consensus;
  private final WriteQueue writes;
  private final ReplicaDisk disk;
  private final Supplier<@Nullable Position> snapshotToOffer;
  private final LeaderState leader;
  private final Map<String, Follower> followers = new TreeMap<>();
  private final Deque<Confirmation> confirmations = new ArrayDeque<>();
  private long requests;

  /** The end of the log one tick ago. */
  private long tickIndex;

  private boolean isBusy;

  Followers(
      Host host,
      GroupLock lock,
      Consensus consensus,
      WriteQueue writes,
      ReplicaDisk disk,
      Supplier<@Nullable Position> snapshotToOffer) {
    this.host = host;
    self = host.self();
    this.lock = lock;
    this.consensus = consensus;
    this.writes = writes;
    this.disk = disk;
    this.snapshotToOffer = snapshotToOffer;
    term = consensus.term();
    firstOwnIndex = consensus.last().index();
    leader = consensus.state().leaderState();
  }

  long term() {
    return term;
  }

  boolean isCurrent() {
    return leader.equals(consensus.state().leaderState());
  }

  /** How much of the log a peer has synced. */
  long matchIndex(String peer) {
    FollowerState progress = progress(peer);
    return progress == null ? 0 : progress.matchIndex();
  }

  long leastMatchIndex() {
    long least = Long.MAX_VALUE;
    for (FollowerState progress : leader.getFollowerStates().values()) {
      least = Math.min(least, progress.matchIndex());
    }
    return least;
  }

  boolean isSilent(String peer) {
    return follower(peer).ticksSinceHeard >= LONELY_TICKS;
  }

  /** The result is true once a majority has answered a request that is sent after this call. */
  void confirm(boolean askNow, CompletableFuture<Boolean> result) {
    confirmations.add(new Confirmation(requests, result));
    for (String voter : consensus.members().voters()) {
      if (askNow && !voter.equals(self)) {
        beat(follower(voter));
      }
    }
    settleConfirmations();
  }

  void end() {
    confirmations.forEach(waiting -> lock.then(() -> waiting.result().complete(false)));
  }

  void tick() {
    followers.keySet().removeIf(name -> progress(name) == null);
    isBusy = consensus.last().index() > tickIndex + 1;
    tickIndex = consensus.last().index();
    for (RaftEndpoint member : consensus.state().remoteMembers()) {
      Follower follower = follower(Model.name(member));
      follower.ticksSinceHeard++;
      boolean isQuiet = ++follower.ticksSinceSent > 1;
      if (follower.spared) {
        if (follower.ticksSinceSent >= HEARTBEAT_TICKS) {
          catchUp(follower);
        }
      } else if (hasNothingToLearn(follower) || follower.ticksSinceHeard >= LONELY_TICKS) {
        if (follower.ticksSinceSent >= HEARTBEAT_TICKS) {
          beatInSleep(follower);
        }
      } else if (follower.stalled
          || follower.ticksSinceSent >= HEARTBEAT_TICKS
          || (isQuiet && follower.toldCommitIndex < consensus.state().commitIndex())) {
        beat(follower);
      }
    }
    if (!isMajority(follower -> follower.ticksSinceHeard < LONELY_TICKS)) {
      consensus.stepDown();
    }
  }

  /**
   * Counts the leader's own disk towards commits.
   *
   * <p>With four or six voters, MicroRaft commits on half of them. That is unsafe next to a change
   * of members: two of four need not meet a majority of three or five. So the leader then leaves
   * itself out of the count, and passes on an acknowledgement only once it has the entry too. Until
   * the change itself commits, MicroRaft does ask for a majority.
   */
  void countOwnDisk() {
    Position durable = writes.durableLast();
    long counted = durable.term() == term ? durable.index() : 0;
    if (commitsOnHalf()) {
      long change = consensus.state().effectiveGroupMembers().getLogIndex();
      counted =
          consensus.isChangingMembers() ? Math.min(counted, Math.max(change, firstOwnIndex)) : 0;
    }
    if (counted > leader.flushedLogIndex()) {
      leader.flushedLogIndex(counted);
      consensus.node().tryAdvanceCommitIndex();
    }
  }

  /** Sends what MicroRaft has said, but not an append that only announces a commit. */
  void pass(String peer, RaftMessage message) {
    Follower follower = follower(peer);
    if (message instanceof InstallSnapshotRequest install) {
      Position snapshot = snapshotToOffer.get();
      if (snapshot == null) {
        follower.stalled = true;
      } else {
        send(
            follower,
            new Message.Append(term, snapshot, snapshot.index(), true, List.of()),
            install.getFlowControlSequenceNumber());
      }
    } else if (message instanceof AppendEntriesRequest append
        && append.getFlowControlSequenceNumber() != OWN_REQUEST) {
      follower.spared = !follower.catchingUp && canSpare(follower);
      follower.catchingUp = false;
      if (!follower.spared) {
        sendEntries(follower, append);
      }
    }
  }

  /** After each step: sends what was held back, if that is needed after all. */
  void recallSpared(boolean all) {
    for (Follower follower : followers.values()) {
      if (follower.spared && progress(follower.name) != null && (all || !canSpare(follower))) {
        catchUp(follower);
      }
    }
  }

  /**
   * A majority is enough for a commit. In a busy group the rest get their entries several at a
   * time, and at once as soon as an entry finds the one before it uncommitted.
   */
  private boolean canSpare(Follower spare) {
    long last = consensus.last().index();
    long matched = matchIndex(spare.name);
    return isBusy
        && matched > 0
        && last - matched < MAX_SPARED_ENTRIES
        && consensus.state().commitIndex() >= last - 1
        && !commitsOnHalf()
        && !writes.isCacheHalfFull()
        && isMajority(
            other ->
                !other.equals(spare)
                    && !other.stalled
                    && !other.spared
                    && other.sentIndex >= last
                    && !isMuchYounger(other, spare));
  }

  /** The one that is spared lacks the latest entries, and so cannot win the next election. */
  private boolean isMuchYounger(Follower one, Follower other) {
    return host.startedMillis(one.name) - host.startedMillis(other.name) > MUCH_YOUNGER_MILLIS;
  }

  private void catchUp(Follower follower) {
    follower.spared = false;
    follower.catchingUp = true;
    sendAgain(follower);
  }

  private boolean commitsOnHalf() {
    int voters = consensus.members().voters().size();
    return voters > 2 && voters % 2 == 0;
  }

  private void sendEntries(Follower follower, AppendEntriesRequest request) {
    List<LogEntry> entries = request.getLogEntries();
    if (!entries.isEmpty() && !mayCarry(follower, AppendRecords.knownBytes(entries.getFirst()))) {
      follower.stalled = true;
      return;
    }
    List<byte[]> cached = AppendRecords.cached(entries);
    if (!cached.isEmpty() || entries.isEmpty()) {
      send(follower, request, cached);
      return;
    }
    lock.inBackground(
        () -> {
          List<byte[]> read = AppendRecords.read(entries, disk);
          lock.step(
              () -> {
                if (isCurrent() && !read.isEmpty() && mayCarry(follower, read.getFirst().length)) {
                  send(follower, request, read);
                } else {
                  endTurn(follower);
                  follower.stalled = true;
                }
              });
        });
  }

  /** A large entry travels alone, and only with the turn. */
  private boolean mayCarry(Follower follower, int firstEntryBytes) {
    if (firstEntryBytes <= Links.LARGE_BYTES || follower.turn != null) {
      return true;
    }
    LargeAppends.Turn turn = host.largeAppends().claim(follower.name);
    if (turn != null) {
      follower.turn = turn;
      lock.then(() -> host.schedule(TURN_MILLIS, turn::end));
    }
    return turn != null;
  }

  private static void endTurn(Follower follower) {
    if (follower.turn != null) {
      follower.turn.end();
      follower.turn = null;
    }
  }

  private boolean hasNothingToLearn(Follower follower) {
    long last = consensus.last().index();
    return !follower.stalled
        && follower.toldCommitIndex == last
        && matchIndex(follower.name) == last;
  }

  /**
   * It keeps both sides' timers from running out, and confirms the leader. A follower that has
   * anything else to say gets an ordinary heartbeat.
   */
  private void beatInSleep(Follower follower) {
    follower.ticksSinceSent = 0;
    long number = ++requests;
    boolean wasInStep = hasNothingToLearn(follower);
    lock.request(
        follower.name,
        new Message.Heartbeat(term, consensus.last().index()),
        answer -> {
          if (answer instanceof Message.Refusal) {
            lock.sleepOn();
          } else if (answer instanceof Message.Appended appended
              && isCurrent()
              && progress(follower.name) != null) {
            if (appended.matched() && wasInStep) {
              heard(follower, number);
              lock.sleepOn();
            } else {
              beat(follower);
            }
          }
        });
  }

  private void beat(Follower follower) {
    Position last = consensus.last();
    send(
        follower,
        matchIndex(follower.name) == last.index()
            ? new Message.Append(term, last, consensus.state().commitIndex(), false, List.of())
            : Message.Append.probe(term),
        OWN_REQUEST);
  }

  private void send(Follower follower, AppendEntriesRequest request, List<byte[]> records) {
    var previous = new Position(request.getPreviousLogTerm(), request.getPreviousLogIndex());
    send(
        follower,
        new Message.Append(term, previous, request.getCommitIndex(), false, records),
        request.getFlowControlSequenceNumber());
  }

  private void send(Follower follower, Message.Append append, long flowNumber) {
    long number = ++requests;
    follower.ticksSinceSent = 0;
    if (flowNumber != OWN_REQUEST) {
      follower.sentIndex = append.previous().index() + append.records().size();
    }
    follower.toldCommitIndex = Math.max(follower.toldCommitIndex, append.commitIndex());
    // The entries are not kept until the answer.
    var head = new Message.Append(term, append.previous(), 0, append.offersSnapshot(), List.of());
    lock.request(
        follower.name,
        append,
        answer -> {
          if (flowNumber != OWN_REQUEST) {
            endTurn(follower);
          }
          if (answer instanceof Message.Appended appended) {
            consensus.learnTerm(appended.term());
          }
          if (!isCurrent() || progress(follower.name) == null) {
            return;
          }
          if (answer instanceof Message.Appended appended) {
            heard(follower, number);
            answered(follower, head, flowNumber, appended);
          } else {
            follower.stalled |= flowNumber != OWN_REQUEST;
          }
        });
  }

  private void heard(Follower follower, long request) {
    follower.ticksSinceHeard = 0;
    follower.answeredRequest = Math.max(follower.answeredRequest, request);
    settleConfirmations();
  }

  private void answered(
      Follower follower, Message.Append append, long flowNumber, Message.Appended answer) {
    FollowerState progress = requireNonNull(progress(follower.name));
    if (flowNumber == OWN_REQUEST) {
      if (!answer.matched() && !progress.isRequestBackoffSet()) {
        rewind(follower, append, answer);
      } else if (follower.stalled) {
        sendAgain(follower);
      }
    } else if (!answer.matched() && !append.offersSnapshot()) {
      rewind(follower, append, answer);
    } else if (!answer.matched()
        || answer.index() <= progress.matchIndex()
        || answer.index() > consensus.last().index()) {
      follower.stalled = true;
    } else if (commitsOnHalf() || writes.isFarBehind()) {
      writes.whenDurable(() -> acknowledge(follower, answer.index(), flowNumber));
    } else {
      acknowledge(follower, answer.index(), flowNumber);
    }
  }

  private void acknowledge(Follower follower, long index, long flowNumber) {
    if (isCurrent()) {
      consensus.acknowledged(follower.name, index, flowNumber);
    }
  }

  /**
   * MicroRaft would step back one entry a round trip, and never below what the follower once
   * acknowledged, although its disk may have been replaced since.
   */
  private void rewind(Follower follower, Message.Append refused, Message.Appended answer) {
    FollowerState progress = requireNonNull(progress(follower.name));
    progress.matchIndex(0);
    progress.nextIndex(Math.max(1, Math.min(refused.previous().index(), answer.index() + 1)));
    sendAgain(follower);
  }

  private void sendAgain(Follower follower) {
    follower.stalled = false;
    requireNonNull(progress(follower.name)).resetRequestBackoff();
    consensus.node().sendAppendEntriesRequest(new Model.Node(follower.name));
  }

  private void settleConfirmations() {
    while (!confirmations.isEmpty()) {
      Confirmation first = confirmations.getFirst();
      if (!isMajority(follower -> follower.answeredRequest > first.afterRequest())) {
        return;
      }
      confirmations.removeFirst();
      lock.then(() -> first.result().complete(true));
    }
  }

  private boolean isMajority(Predicate<Follower> counts) {
    List<String> voters = consensus.members().voters();
    int count = 0;
    for (String voter : voters) {
      count += voter.equals(self) || counts.test(follower(voter)) ? 1 : 0;
    }
    return count > voters.size() / 2;
  }

  private Follower follower(String name) {
    return followers.computeIfAbsent(name, Follower::new);
  }

  private @Nullable FollowerState progress(String name) {
    return leader.getFollowerStateOrNull(new Model.Node(name));
  }
}
