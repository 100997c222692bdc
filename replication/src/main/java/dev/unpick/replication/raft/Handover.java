package dev.unpick.replication.raft;

/** Passes leadership on: waits until the successor has the whole log, and tells it to stand. */
final class Handover {
  private static final int MAX_TICKS = 10;

  private final String self;
  private final GroupLock lock;
  private final Consensus consensus;
  private final Elections elections;
  private String successor = "";
  private long term;
  private int ticks;
  private boolean told;

  Handover(String self, GroupLock lock, Consensus consensus, Elections elections) {
    this.self = self;
    this.lock = lock;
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
      lock.request(successor, new Message.TakeOver(term, consensus.last()), _ -> {});
    }
    return isUnderWay();
  }

  void tick() {
    if (isUnderWay() && ++ticks > MAX_TICKS) {
      elections.stand();
    }
  }
}
