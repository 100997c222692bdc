package dev.unpick.node.replica;

import dev.unpick.node.replica.ReplicaStatus.State;
import dev.unpick.replication.LogStatus;
import org.jspecify.annotations.Nullable;

/**
 * What a running replica's log and files say of it.
 *
 * @param fetch how its fetch of a snapshot stands, if it has one
 * @param damage what its scrubber has found
 */
record Diagnosis(LogStatus raft, @Nullable String fetch, @Nullable Exception damage) {
  State state(boolean isServing) {
    return switch (raft.disk()) {
      case HUNG, SUPERSEDED -> State.FAILED;
      case UNPROVEN -> State.UNPROVEN;
      case CATCHING_UP -> State.CATCHING_UP;
      case CURRENT ->
          fetch != null
              ? State.CATCHING_UP
              : raft.leads() && isServing ? State.LEADER : State.FOLLOWER;
    };
  }

  @Nullable String problem() {
    return switch (raft.disk()) {
      case UNPROVEN ->
          "Its disk may be empty or old. It waits for a leader, or to hear from "
              + raft.waitingFor();
      case HUNG -> "Its disk has not finished a write for seconds";
      case SUPERSEDED ->
          "Its group was resumed without it, or has another history. It starts again empty once the"
              + " group is sound";
      case CATCHING_UP, CURRENT -> {
        if (!raft.members().contains(raft.node())) {
          yield "It is not a member of its group";
        }
        if (fetch != null) {
          yield fetch;
        }
        yield damage == null ? null : "It waits to be rebuilt: " + damage.getMessage();
      }
    };
  }
}
