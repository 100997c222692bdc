package dev.unpick.node.replica;

import dev.unpick.replication.LogHistory;
import dev.unpick.replication.LogStatus;
import dev.unpick.replication.Resumption;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one node's {@link Admin} says to another's. */
final class AdminMessages {
  private AdminMessages() {}

  enum Verb {
    ASK,
    MOVE,
    HALT,
    LOSE,
    HAS_ACTION,
    WRITE_OUT,
    RESUME,
    GIVE_WAY,
    SKIP_BACKUP
  }

  /**
   * An order or a question for one replica.
   *
   * @param members where to move, or the node to compare with
   * @param number a lineage, or an action's clock value. A replica does not halt for one that is
   *     earlier than its own, and gives way only to a later one
   */
  record Order(
      int group,
      Verb verb,
      @Nullable List<String> members,
      @Nullable Resumption resumption,
      long number) {
    Order(int group, Verb verb, long number) {
      this(group, verb, null, null, number);
    }

    Order(int group, Verb verb) {
      this(group, verb, null, null, 0);
    }

    Order(int group, Resumption resumption) {
      this(group, Verb.RESUME, null, resumption, 0);
    }
  }

  /**
   * How the replica stands after the order, or why that failed. All are null if the node has no
   * such replica.
   *
   * @param log null unless that is open, as is its history
   * @param hasRun whether a node with no such replica knows that the group has run
   */
  record Result(
      @Nullable ReplicaStatus status,
      @Nullable LogStatus log,
      @Nullable LogHistory history,
      @Nullable String error,
      boolean hasRun,
      boolean hasAction,
      Choice.@Nullable Dropped dropped) {
    Result(
        @Nullable ReplicaStatus status,
        @Nullable LogStatus log,
        @Nullable LogHistory history,
        @Nullable String error,
        boolean hasRun) {
      this(status, log, history, error, hasRun, false, null);
    }

    Result(boolean hasAction, Choice.@Nullable Dropped dropped) {
      this(null, null, null, null, false, hasAction, dropped);
    }
  }
}
