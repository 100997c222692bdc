package dev.unpick.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.replica.ReplicaStatus;
import dev.unpick.node.replica.ReplicaStatus.State;
import java.util.List;
import org.junit.jupiter.api.Test;

class AdminRoutesTest {
  private static final List<String> BEFORE = List.of("a", "b", "c");
  private static final List<String> DURING = List.of("a", "b", "c", "d");
  private static final List<String> AFTER = List.of("b", "c", "d");

  @Test
  void aReplicaThatAMoveHasRemovedIsNotListedAsAFollower() {
    for (State first : List.of(State.LEADER, State.FOLLOWER)) {
      assertThat(
              listed(
                  replica("a", State.FOLLOWER, 8, DURING),
                  replica("b", first, 9, AFTER),
                  replica("c", State.FOLLOWER, 9, AFTER),
                  replica("d", State.FOLLOWER, 8, DURING)))
          .isEqualTo(AFTER);
    }
  }

  @Test
  void untilThenItIs_andSoIsTheNewcomer() {
    assertThat(
            listed(
                replica("a", State.FOLLOWER, 7, BEFORE),
                replica("b", State.LEADER, 7, BEFORE),
                replica("c", State.FOLLOWER, 7, BEFORE),
                replica("d", State.FOLLOWER, 3, BEFORE)))
        .isEqualTo(DURING);
  }

  private static List<String> listed(ReplicaStatus... surveyed) {
    return AdminRoutes.Replicas.of(List.of(surveyed), AFTER, AFTER).replicas().stream()
        .map(ReplicaStatus::node)
        .toList();
  }

  private static ReplicaStatus replica(String node, State state, long last, List<String> members) {
    return new ReplicaStatus(1, node, state, null, 2, last, last, members, 0, null, 0, false);
  }
}
