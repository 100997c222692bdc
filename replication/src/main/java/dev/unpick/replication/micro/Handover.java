package dev.unpick.replication.micro;

/** Passes leadership on: waits until the successor has the whole log, and tells it to stand. */
final class Handover {
  private static final int MAX_TICKS = 10;

  private final String self;
  private final Turn turn;
  private final Consensus consensus;
  private final Elections elections;
  private String successor = "";
  private long term;
  private int ticks;
  private boolean told;

  Handover(String self, Turn turn, Consensus consensus, Elections elections) {
    this.self = self;
    this.turn = turn;
    this.consensus = consensus;
    this.elections = elections;
  }

  /** Returns false if it cannot start. */
  boolean begin(String node) {
    if (!consensus.leads()
        || isUnderWay()
        || consensus.isChangingMembers()
        || node.equals(self)
        || !consensus.members().voters().contains(node)) {
      return false;
    }
    successor = node;
    term = consensus.term();
    ticks = 0;
    told = false;
    return true;
  }

  /** If so, the leader takes no more entries in this term. */
  boolean isUnderWay() {
    return consensus.leads() && consensus.term() == term;
  }

  /** After each step of a leader. Returns whether it is under way. */
  boolean advance(Followers followers) {
    if (isUnderWay() && !told && followers.matchIndex(successor) == consensus.last().index()) {
      told = true;
      turn.request(successor, new Message.TakeOver(term, consensus.last()), _ -> {});
    }
    return isUnderWay();
  }

  void tick() {
    if (isUnderWay() && ++ticks > MAX_TICKS) {
      elections.stand();
    }
  }
}
