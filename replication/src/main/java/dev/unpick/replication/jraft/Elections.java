package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.google.protobuf.Message;
import dev.unpick.replication.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps elections short: knows whom a replica follows, when its turn to stand comes, and when to
 * stand again at once. Whether it may vote or stand at all is for the {@link DiskGate} to say.
 */
final class Elections {
  private static final Executor AFTER_SPLIT =
      CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS, Thread::startVirtualThread);

  private final RaftGroup group;
  private final NodeImpl node;
  private final Membership membership;
  private final String self;
  private final ElectionPace pace;
  private volatile @Nullable String followed;

  Elections(RaftGroup group, NodeImpl node, Membership membership, String self) {
    this.group = group;
    this.node = node;
    this.membership = membership;
    this.self = self;
    pace = new ElectionPace(node, this::turn);
  }

  boolean leads() {
    State state = node.getNodeState();
    return state == State.STATE_LEADER || state == State.STATE_TRANSFERRING;
  }

  /** Null if there is none, or if it is in doubt. */
  @Nullable String leader() {
    return leads() ? self : pace.isPatient() ? followed : null;
  }

  void tick() {
    pace.tick();
  }

  void heardFrom(String leader) {
    followed = leader;
    pace.reassure();
  }

  void peerLost(String peer) {
    if (peer.equals(followed) && node.getNodeState() == State.STATE_FOLLOWER) {
      pace.suspect();
    }
  }

  /** This replica is asking for real votes. JRaft's lock is held here. */
  void standing() {
    followed = null;
    pace.standing();
  }

  Message vote(RequestVoteRequest request) {
    if (request.getPreVote()) {
      return node.handlePreVoteRequest(request);
    }
    Message response = node.handleRequestVoteRequest(request);
    if (response instanceof RequestVoteResponse vote && vote.getGranted()) {
      followed = null;
      pace.reassure();
    } else if (request.getTerm() == group.term() && isCandidate() && outranks(request)) {
      // The vote may be split. The better candidate need not wait for the round to run out.
      AFTER_SPLIT.execute(() -> restand(request.getTerm(), this::isCandidate));
    }
    return response;
  }

  /** Does nothing unless this replica still leads in the term. */
  void standAgain(long term) {
    restand(term, this::leads);
  }

  private void restand(long term, BooleanSupplier stillWanted) {
    if (group.isRunning() && stillWanted.getAsBoolean() && group.term() == term) {
      // Told to stand in a term that is not its own, JRaft only moves to that term and follows.
      TimeoutNowRequest request = Requests.timeoutNow(node, term + 1);
      node.handleTimeoutNowRequest(request, Requests.unheard());
      node.handleTimeoutNowRequest(request, Requests.unheard());
    }
  }

  private boolean outranks(RequestVoteRequest rival) {
    int order =
        group
            .durableLast()
            .compareTo(new Position(rival.getLastLogTerm(), rival.getLastLogIndex()));
    return order > 0
        || (order == 0 && node.getServerId().toString().compareTo(rival.getServerId()) < 0);
  }

  private boolean isCandidate() {
    return node.getNodeState() == State.STATE_CANDIDATE;
  }

  /**
   * A replica that still has much to apply goes last: it would win, and then keep writers waiting.
   */
  private int turn() {
    List<String> candidates = new ArrayList<>(membership.members());
    candidates.remove(followed);
    return Math.max(0, candidates.indexOf(self)) + (group.hasMuchToApply() ? candidates.size() : 0);
  }
}
