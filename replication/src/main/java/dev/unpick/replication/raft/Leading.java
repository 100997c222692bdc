package dev.unpick.replication.raft;

import dev.unpick.replication.LogListener;
import dev.unpick.replication.Position;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a replica into and out of leading: it keeps the {@link Followers} of the present term,
 * tells the listener, and passes on what MicroRaft says. Only under the group's lock.
 */
final class Leading {
  private static final Logger LOG = LoggerFactory.getLogger(Leading.class);

  private final String name;
  private final GroupLock lock;
  private final Consensus consensus;
  private final Elections elections;
  private final Handover handover;
  private final Membership membership;
  private final Applier applier;
  private final LogListener listener;
  private final Supplier<Followers> newFollowers;
  private @Nullable Followers followers;

  /** The term that the listener has been told this replica leads in, or zero. */
  private long servingTerm;

  Leading(
      String name,
      GroupLock lock,
      Consensus consensus,
      Elections elections,
      Handover handover,
      Membership membership,
      Applier applier,
      LogListener listener,
      Supplier<Followers> newFollowers) {
    this.name = name;
    this.lock = lock;
    this.consensus = consensus;
    this.elections = elections;
    this.handover = handover;
    this.membership = membership;
    this.applier = applier;
    this.listener = listener;
    this.newFollowers = newFollowers;
  }

  boolean serves(long term) {
    return term != 0 && servingTerm == term;
  }

  /** The last entry that every follower has, if this replica leads. */
  long leastMatchIndex() {
    return followers == null ? Long.MAX_VALUE : followers.leastMatchIndex();
  }

  void tick() {
    // Another part's tick may just have stepped down.
    if (followers != null && followers.isCurrent()) {
      followers.tick();
    }
  }

  /** Finds out whether a majority still follows this replica in that term. */
  void confirm(long term, boolean askNow, CompletableFuture<Boolean> confirmed) {
    if (followers != null && followers.term() == term) {
      followers.confirm(askNow, confirmed);
    } else {
      lock.then(() -> confirmed.complete(false));
    }
  }

  /** After each step. */
  void settle() throws IOException {
    followRole();
    if (followers != null) {
      followers.countOwnDisk();
      if (servingTerm != 0) {
        membership.advance(followers);
      }
      if (handover.advance(followers)) {
        stopServing();
      }
    } else {
      membership.follow();
    }
    passAll();
    if (followers != null) {
      followers.recallSpared(handover.isUnderWay());
      passAll();
    }
  }

  void committed(LogEntry entry) {
    long term = entry.getTerm();
    if (Model.TERM_START.equals(entry.getOperation())
        && consensus.leads()
        && term == consensus.term()
        && !handover.isUnderWay()) {
      servingTerm = term;
      LOG.info("{}: leading in term {}", name, term);
      applier.call(() -> listener.leadershipStarted(term));
    }
  }

  private void followRole() {
    if (followers != null && !followers.isCurrent()) {
      followers.end();
      followers = null;
      stopServing();
    }
    if (followers == null && consensus.leads()) {
      followers = newFollowers.get();
    }
  }

  private void stopServing() {
    if (servingTerm != 0) {
      servingTerm = 0;
      LOG.info("{}: no longer leading", name);
      applier.call(listener::leadershipEnded);
    }
  }

  private void passAll() {
    for (Consensus.Said said; (said = consensus.nextSaid()) != null; ) {
      pass(said.peer(), said.message());
    }
  }

  private void pass(String peer, RaftMessage message) {
    switch (message) {
      case PreVoteRequest ask ->
          elections.pass(
              peer, ask.getTerm(), true, new Position(ask.getLastLogTerm(), ask.getLastLogIndex()));
      case VoteRequest ask ->
          elections.pass(
              peer,
              ask.getTerm(),
              false,
              new Position(ask.getLastLogTerm(), ask.getLastLogIndex()));
      default -> {
        if (followers != null && followers.term() == message.getTerm()) {
          followers.pass(peer, message);
        }
      }
    }
  }
}
