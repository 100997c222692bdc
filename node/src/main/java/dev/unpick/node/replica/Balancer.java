package dev.unpick.node.replica;

import dev.unpick.node.replica.ReplicaStatus.State;
import java.util.Comparator;
import java.util.List;

/** Decides, for one replica and about once a second, whether it must hand over or leave. */
final class Balancer {
  private static final long MAX_LAG_ENTRIES = 200;

  /** How much a leader has to do. */
  enum Load {
    IDLE,
    BUSY,
    /** It is repairing, or its commits are slow. */
    PRESSED,
    /** Writes are refused, in other groups too, until it has switched to a repair. */
    SWITCHING
  }

  private int troubledRounds;
  private int removedRounds;

  /** Whether it leads with a problem, so that it is worth asking the others how they are. */
  synchronized boolean isRestless(ReplicaStatus own) {
    boolean isTroubled = own.node().equals(own.leader()) && own.problem() != null;
    troubledRounds = isTroubled ? troubledRounds : 0;
    return isTroubled;
  }

  /** Whether it leads beside a fit follower, with a problem that has lasted for two rounds. */
  synchronized boolean mustLeave(ReplicaStatus own, List<ReplicaStatus> all) {
    String problem = own.problem();
    boolean couldLeave = problem != null && !successors(own, all).isEmpty();
    troubledRounds = couldLeave ? troubledRounds + 1 : 0;
    if (troubledRounds < (problem != null && Paces.isSlowness(problem) ? 1 : 2)) {
      return false;
    }
    troubledRounds = 0;
    return true;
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

  /** Those that are fit to take over, the most current first. */
  static List<String> successors(ReplicaStatus own, List<ReplicaStatus> all) {
    return all.stream()
        .filter(other -> isFit(other, own))
        .sorted(Comparator.comparingLong(ReplicaStatus::appliedIndex).reversed())
        .map(ReplicaStatus::node)
        .toList();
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
