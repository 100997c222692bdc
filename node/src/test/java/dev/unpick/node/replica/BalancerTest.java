package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.replica.ReplicaStatus.State;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BalancerTest {
  @Test
  void aLeaderWithAProblemLeavesInTheSecondRound_ifAFollowerIsFit() {
    var balancer = new Balancer();
    ReplicaStatus own = status("b", State.LEADER, "Its disk is full");
    List<ReplicaStatus> unfit = List.of(status("a", State.CATCHING_UP, null), own);
    List<ReplicaStatus> fit = List.of(status("a", State.FOLLOWER, null), own);

    assertThat(Stream.of(unfit, unfit, fit, fit).map(all -> balancer.mustLeave(own, all)))
        .containsExactly(false, false, false, true);
  }

  /** Those have lasted two rounds already, so a third would only delay the handover. */
  @Test
  void oneWhoseNodeIsTooSlowLeavesInTheFirst() {
    for (String problem : List.of(Paces.PAUSED, Paces.SLOW_DISK, Paces.WITHHELD)) {
      ReplicaStatus own = status("b", State.LEADER, problem);

      assertThat(new Balancer().mustLeave(own, List.of(status("a", State.FOLLOWER, null), own)))
          .isTrue();
    }
  }

  private static ReplicaStatus status(String node, State state, @Nullable String problem) {
    return new ReplicaStatus(
        1, node, state, "b", 2, 9, 9, List.of("a", "b", "c"), 0, problem, 0, false);
  }
}
