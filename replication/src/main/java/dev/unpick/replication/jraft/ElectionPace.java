package dev.unpick.replication.jraft;

import com.alipay.sofa.jraft.core.NodeImpl;
import java.util.function.IntSupplier;

/**
 * Decides how soon a follower asks for votes.
 *
 * <p>One fixed timeout is either slow after a crash or jumpy under load. So a replica is patient
 * while it hears from a leader, and turns eager when the leader's connection closes or stays
 * silent. Eagerness only starts pre-votes, which change nothing unless a majority is eager too.
 */
final class ElectionPace {
  static final int TICK_MILLIS = 100;
  static final int HEARTBEAT_MILLIS = 200;
  static final int JITTER_MILLIS = 30;

  /** How long a candidate waits for votes. JRaft fixes this and the heartbeat when it starts. */
  static final int ROUND_MILLIS = 1000;

  /** Also about how long a leader stays one without hearing from a majority. */
  private static final int PATIENT_MILLIS = 3000;

  // Counted in ticks, not in time, so that a pause of this process does not accuse the leader.
  private static final int SILENT_TICKS = 10;

  private static final int EAGER_MILLIS = 10;

  /** Members take turns, so that votes are rarely split. */
  private static final int TURN_MILLIS = 80;

  private enum Mood {
    PATIENT,
    EAGER,
    STANDING
  }

  private final NodeImpl node;
  private final IntSupplier turn;
  private volatile Mood mood = Mood.STANDING;
  private volatile int quietTicks = SILENT_TICKS;

  ElectionPace(NodeImpl node, IntSupplier turn) {
    this.node = node;
    this.turn = turn;
  }

  boolean isPatient() {
    return mood == Mood.PATIENT;
  }

  /** This replica leads, or has heard from a leader, or has just given its vote. */
  void reassure() {
    quietTicks = 0;
    if (mood != Mood.PATIENT) {
      synchronized (this) {
        mood = Mood.PATIENT;
        node.resetElectionTimeoutMs(PATIENT_MILLIS);
      }
    }
  }

  /**
   * This replica is asking for real votes. If it wins, the timeout becomes its lease, and a short
   * one would depose it. JRaft's lock is held here, so this must take no other.
   */
  void standing() {
    mood = Mood.STANDING;
    quietTicks = 0;
    node.getOptions().setElectionTimeoutMs(PATIENT_MILLIS);
  }

  synchronized void suspect() {
    quietTicks = SILENT_TICKS;
    if (mood != Mood.EAGER) {
      mood = Mood.EAGER;
      // The first call sets when this replica asks; the second, how soon it says yes to others.
      node.resetElectionTimeoutMs(2 * EAGER_MILLIS + turn.getAsInt() * TURN_MILLIS);
      node.getOptions().setElectionTimeoutMs(EAGER_MILLIS);
    }
  }

  synchronized void tick() {
    switch (node.getNodeState()) {
      case STATE_LEADER, STATE_TRANSFERRING -> {
        reassure();
        node.getOptions().setElectionTimeoutMs(PATIENT_MILLIS);
      }
      case STATE_FOLLOWER -> {
        int quiet = quietTicks;
        if (quiet >= SILENT_TICKS) {
          suspect();
        } else {
          quietTicks = quiet + 1;
        }
      }
      default -> {}
    }
  }
}
