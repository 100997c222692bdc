package dev.unpick.node.replica;

import dev.unpick.node.replica.ReplicaStatus.State;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Decides, for one replica and about once a second, whether it should hand over or leave. */
final class Balancer {
  /** A node that has only just started is slow, and may be about to die again. */
  static final int FIT_ROUNDS = 5;

  /**
   * A cold leader would fall behind a repair or a saturated machine. Balance can wait this long.
   */
  static final int PRESSED_ROUNDS = 60;

  /** A node that only had too much to do is quick again by then. */
  static final int RELIEF_ROUNDS = 15;

  private static final long MAX_LAG_ENTRIES = 200;

  /** How much a leader has to do. */
  enum Load {
    IDLE,
    BUSY,
    /** It is repairing, or its commits are slow. */
    PRESSED
  }

  private final HandBacks handBacks;
  private int fitRounds;
  private int pausedRounds;
  private int removedRounds;

  Balancer(HandBacks handBacks) {
    this.handBacks = handBacks;
  }

  /** Whether it is worth asking the other replicas how they are. */
  synchronized boolean isRestless(ReplicaStatus own, String preferred) {
    boolean leads = own.node().equals(own.leader());
    if (!leads) {
      fitRounds = 0;
    }
    pausedRounds = leads && Paces.PAUSED.equals(own.problem()) ? pausedRounds + 1 : 0;
    return leads && (own.problem() != null || !own.node().equals(preferred));
  }

  synchronized Optional<String> successor(
      ReplicaStatus own, String preferred, List<ReplicaStatus> all, Load load) {
    boolean preferredIsFit =
        all.stream().anyMatch(other -> other.node().equals(preferred) && isFit(other, own));
    boolean mustLeave =
        own.problem() != null
            && !awaitsRelief(own, preferred, all)
            && bestSuccessor(own, all).isPresent();
    fitRounds = preferredIsFit || mustLeave ? fitRounds + 1 : 0;
    if (fitRounds < (mustLeave ? 2 : load == Load.PRESSED ? PRESSED_ROUNDS : FIT_ROUNDS)
        || (!mustLeave && load != Load.IDLE && !handBacks.admit(preferred))) {
      return Optional.empty();
    }
    fitRounds = 0;
    return preferredIsFit ? Optional.of(preferred) : bestSuccessor(own, all);
  }

  /**
   * Beside one last fellow, a node may pause only because it has taken over too many groups, and
   * that fellow would then get them all. So it first gives up only those.
   */
  private boolean awaitsRelief(ReplicaStatus own, String preferred, List<ReplicaStatus> all) {
    return pausedRounds > 0
        && pausedRounds < RELIEF_ROUNDS
        && own.node().equals(preferred)
        && all.stream().filter(other -> isFit(other, own)).count() == 1;
  }

  /** It takes two rounds in a row. */
  synchronized boolean hasBeenRemoved(boolean leftOut) {
    removedRounds = leftOut ? removedRounds + 1 : 0;
    return removedRounds >= 2;
  }

  /**
   * Whether a replica with a problem may leave to be rebuilt: a sound leader keeps its majority,
   * and of several with problems only the first goes.
   */
  static boolean canSpare(ReplicaStatus own, List<ReplicaStatus> all) {
    List<ReplicaStatus> others =
        all.stream()
            .filter(
                it ->
                    it.healthy()
                        && !it.node().equals(own.node())
                        && own.members().contains(it.node()))
            .toList();
    return others.size() > own.members().size() / 2
        && others.stream().anyMatch(it -> it.state() == State.LEADER && it.problem() == null)
        && others.stream()
            .noneMatch(it -> it.problem() != null && it.node().compareTo(own.node()) < 0);
  }

  static Optional<String> bestSuccessor(ReplicaStatus own, List<ReplicaStatus> all) {
    return all.stream()
        .filter(other -> isFit(other, own))
        .max(Comparator.comparingLong(ReplicaStatus::appliedIndex))
        .map(ReplicaStatus::node);
  }

  private static boolean isFit(ReplicaStatus other, ReplicaStatus own) {
    return other.state() == State.FOLLOWER
        && other.problem() == null
        && !other.node().equals(own.node())
        && own.members().contains(other.node())
        && own.node().equals(other.leader())
        && other.appliedIndex() + MAX_LAG_ENTRIES >= own.appliedIndex();
  }
}
