package dev.unpick.replication.raft;

import java.util.ArrayList;
import java.util.List;

/**
 * One candidate's bid for one term. It can ask several times, which costs nobody another sync, so a
 * voter whose disk takes longer than a vote lasts is still heard. Only under the group's lock.
 */
final class Ballot {
  /** A candidate keeps the others from standing, so silence must not keep it one for ever. */
  private static final int MOST_ASKINGS = 7;

  final Message.AskVote ask;
  final List<String> peers = new ArrayList<>();

  /** Nobody is asked before the candidate's own vote is on disk. */
  int askings;

  /** A refusal shows that another term could go better. */
  boolean isRefused;

  Ballot(Message.AskVote ask) {
    this.ask = ask;
  }

  boolean isSpent() {
    return isRefused || askings >= MOST_ASKINGS;
  }

  /**
   * The votes that one asking has brought. Those of two askings are never added up: a voter that
   * loses its disk counts on its vote being void after {@link RaftGroup#VOTE_LIFETIME_MILLIS}.
   */
  final class Round {
    private final List<String> granted = new ArrayList<>();

    /** Returns the peers that have voted so far, once they and the candidate are a majority. */
    List<String> add(String voter) {
      granted.add(voter);
      return 2 * (granted.size() + 1) > peers.size() + 1 ? List.copyOf(granted) : List.of();
    }
  }
}
