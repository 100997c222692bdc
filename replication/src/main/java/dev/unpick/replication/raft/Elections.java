package dev.unpick.replication.raft;

import dev.unpick.replication.Position;
import dev.unpick.replication.ReplicatedLog;
import dev.unpick.replication.disk.VoteFile.Abstention;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica asks for votes. Whether it may vote or stand at all is for the {@link
 * DiskGate} to say.
 *
 * <p>One fixed timeout is either slow after a crash or jumpy under load. So a replica is patient
 * while it hears from a leader, and turns eager when the leader's connection closes or stays
 * silent. Eagerness only starts pre-votes, which change nothing unless a majority is eager too.
 */
final class Elections {
  // Counted in ticks, not in time, so that a pause of this process does not accuse the leader.
  private static final int SILENT_TICKS = 8;

  /** After a start. If the group has a leader, that has tried to reach this replica by then. */
  private static final int FIRST_TICKS = 2;

  /** How long a candidate waits for votes. It then asks again, until its ballot is spent. */
  private static final int ROUND_TICKS = 10;

  private static final int EAGER_MILLIS = 10;

  /** Members take turns, so that votes are rarely split. */
  private static final int TURN_MILLIS = 80;

  private static final int RETRY_MILLIS = 200;
  private static final int AFTER_SPLIT_MILLIS = 50;

  /** A leader gives up on followers whose writes take over half of this. */
  private static final int MOST_BACK_OFF_MILLIS = 6000;

  private final Host host;
  private final GroupLock lock;
  private final Consensus consensus;
  private final WriteQueue writes;
  private final DiskGate gate;
  private final MarkSerials serials;
  private final Applier applier;
  private int quietTicks = SILENT_TICKS - FIRST_TICKS;
  private boolean eager;

  /** Oldest first. The latest is on disk too. */
  private final List<Abstention> abstentions = new ArrayList<>();

  /** Only the attempt that was planned last is made. */
  private long attempts;

  /**
   * Twice the slowest write since the group had a leader. A rival may have to save a term and then
   * its own vote before anybody hears of it, so the members' turns are that much further apart.
   */
  private int backOffMillis;

  /**
   * The peers that owe an answer to a pre-vote. One that is behind is not asked again and again.
   */
  private final Set<String> sounded = new HashSet<>();

  /** That of the last term in which this replica stood. */
  private @Nullable Ballot ballot;

  Elections(
      Host host,
      GroupLock lock,
      Consensus consensus,
      WriteQueue writes,
      DiskGate gate,
      MarkSerials serials,
      Applier applier) {
    this.host = host;
    this.lock = lock;
    this.consensus = consensus;
    this.writes = writes;
    this.gate = gate;
    this.serials = serials;
    this.applier = applier;
  }

  void tick() {
    backOffMillis =
        consensus.leader() == null
            ? Math.clamp(2 * writes.busyMillis(), backOffMillis, MOST_BACK_OFF_MILLIS)
            : 0;
    if (consensus.leads() && writes.isHung() && consensus.members().voters().size() > 1) {
      // Its heartbeats would keep the others from electing one that can save.
      consensus.stepDown();
    } else if (consensus.leads()) {
      reassure();
    } else if (!eager && ++quietTicks >= (consensus.isCandidate() ? ROUND_TICKS : SILENT_TICKS)) {
      endRound();
    }
  }

  /** A new term would only add syncs to a disk that is the reason for the silence. */
  private void endRound() {
    Ballot own = ballot;
    if (own == null || !isCandidateIn(own.ask.term()) || own.isSpent() || !mayStand()) {
      suspect();
    } else if (own.askings > 0) {
      askAll(own);
    }
  }

  /** Neither stands nor votes in an earlier lineage, until that is ended. It must not lead. */
  void abstain(Abstention promise) {
    abstentions.add(promise);
    writes.saveAbstention(promise);
    if (abstains() && consensus.isCandidate()) {
      consensus.stepDown();
    }
  }

  boolean keeps(Abstention promise) {
    return abstentions.contains(promise);
  }

  void endAbstentions(Predicate<Abstention> ended) {
    if (abstentions.removeIf(ended)) {
      writes.saveAbstention(abstentions.isEmpty() ? Abstention.NONE : abstentions.getLast());
    }
  }

  private boolean abstains() {
    return abstentions.stream().anyMatch(it -> gate.lineage() < it.lineage());
  }

  /** This replica has heard from a leader, or an election is under way. */
  void reassure() {
    quietTicks = 0;
    eager = false;
  }

  void peerLost(String peer) {
    if (peer.equals(consensus.leader())) {
      suspect();
    }
  }

  /** Takes it that there is no leader. */
  void suspect() {
    if (consensus.leads()) {
      return;
    }
    int place = place();
    if (consensus.isCandidate()) {
      consensus.stepDown();
    }
    consensus.forgetLeader();
    eager = true;
    attemptAfter(EAGER_MILLIS + place * (TURN_MILLIS + backOffMillis));
  }

  /** How many members have their turn before this one. */
  private int place() {
    List<String> candidates = new ArrayList<>(consensus.members().voters());
    candidates.remove(consensus.leader());
    candidates.sort(Comparator.comparingLong(host::startedMillis));
    // One that still has much to apply goes last: it would win, and then keep writers waiting.
    boolean isBehind =
        consensus.last().index() - applier.applied().index() > 2 * ReplicatedLog.MAX_PROPOSALS;
    return Math.max(0, candidates.indexOf(host.self())) + (isBehind ? candidates.size() : 0);
  }

  /** Starts a new term at once, without a pre-vote. */
  void stand() {
    consensus.stepDown();
    if (!mayStand()) {
      return;
    }
    reassure();
    consensus.node().toCandidate(false);
    long term = consensus.term();
    if (consensus.members().voters().size() == 1) {
      writes.whenDurable(
          () -> {
            if (isCandidateIn(term)) {
              consensus.node().toLeader();
            }
          });
    }
  }

  void takeOver(Message.TakeOver order) {
    if (order.term() == consensus.term() && order.last().equals(consensus.last())) {
      stand();
    }
  }

  Message vote(String peer, Message.AskVote ask) {
    if (abstains()) {
      return new Message.Refusal("The group is being resumed");
    }
    if (!gate.mayVoteFor(ask.last())) {
      return DiskGate.UNPROVEN;
    }
    if (ask.serial() < serials.of(peer)) {
      return new Message.Refusal("Another machine has since taken that node's place");
    }
    if (ask.trial() && isCandidateIn(ask.term())) {
      // Its vote in that term is its own, and its request for the peer's is on its way.
      return new Message.Refusal("This replica stands in that term");
    }
    Message.Vote vote = consensus.vote(peer, ask, gate.doubts());
    int order = consensus.last().compareTo(ask.last());
    if (ask.trial()) {
      if (eager && (vote.granted() || order > 0)) {
        // It gives a candidate time to win, or else its own log may be the only one that can.
        attemptAfter(vote.granted() ? RETRY_MILLIS + backOffMillis : 0);
      }
    } else if (vote.granted()) {
      reassure();
      consensus.node().leaderHeartbeatReceived();
      // The candidate's time to win begins only when the vote leaves.
      writes.whenDurable(this::reassure);
    } else if (isCandidateIn(ask.term())
        && (order > 0 || (order == 0 && host.self().compareTo(peer) < 0))) {
      // The vote may be split. The better candidate need not wait for the round to run out.
      lock.after(
          AFTER_SPLIT_MILLIS + (long) place() * backOffMillis,
          () -> {
            if (isCandidateIn(ask.term())) {
              stand();
            }
          });
    }
    return vote;
  }

  /** Sends MicroRaft's request for a vote, once the candidate's own is on disk. */
  void pass(String peer, long term, boolean trial, Position last) {
    var ask = new Message.AskVote(term, trial, last, serials.own());
    if (trial) {
      if (sounded.add(peer)) {
        writes.whenDurable(
            () -> lock.request(peer, ask, answer -> answeredTrial(peer, ask, answer)));
      }
      return;
    }
    if (ballot == null || ballot.ask.term() != term) {
      var next = new Ballot(ask);
      ballot = next;
      // In a step of its own, so that MicroRaft has named every peer by then.
      writes.whenDurable(() -> lock.after(0, () -> askAll(next)));
    }
    ballot.peers.add(peer);
    reassure();
  }

  private void askAll(Ballot own) {
    if (!isCandidateIn(own.ask.term())) {
      return;
    }
    own.askings++;
    reassure();
    Ballot.Round round = own.new Round();
    for (String peer : own.peers) {
      lock.request(
          peer,
          own.ask,
          answer -> {
            if (isGranted(answer)) {
              round.add(peer).forEach(voter -> consensus.granted(voter, own.ask));
            } else {
              own.isRefused |= answer instanceof Message.Vote;
            }
          });
    }
  }

  private void answeredTrial(String peer, Message.AskVote ask, Message answer) {
    sounded.remove(peer);
    if (isGranted(answer) && eager && mayStand() && ask.term() == consensus.term() + 1) {
      consensus.granted(peer, ask);
    }
  }

  /** Learns what any answer says besides. */
  private boolean isGranted(Message answer) {
    if (!(answer instanceof Message.Vote vote)) {
      return false;
    }
    gate.doubt(vote.doubts());
    if (!vote.granted()) {
      // MicroRaft learns nothing from a refused pre-vote, so the best log could stay in an old
      // term.
      consensus.learnTerm(vote.term());
    }
    return vote.granted();
  }

  private void attemptAfter(int delayMillis) {
    long attempt = ++attempts;
    lock.after(
        delayMillis,
        () -> {
          if (eager && attempt == attempts) {
            attempt();
          }
        });
  }

  private void attempt() {
    if (mayStand() && consensus.members().voters().size() == 1) {
      stand();
    } else if (mayStand()) {
      consensus.node().runPreVote();
    }
    attemptAfter(RETRY_MILLIS + host.random(RETRY_MILLIS / 2));
  }

  private boolean mayStand() {
    return gate.mayStand()
        && !abstains()
        && !writes.isHung()
        && consensus.members().voters().contains(host.self());
  }

  private boolean isCandidateIn(long term) {
    return consensus.isCandidate() && consensus.term() == term;
  }
}
