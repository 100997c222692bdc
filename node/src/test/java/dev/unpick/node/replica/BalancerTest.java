package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.replica.ReplicaStatus.State;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BalancerTest {
  @Test
  void aLeaderUnderPressureWaitsLongerBeforeItHandsBack_unlessItHasAProblem() {
    assertThat(roundsUntilHandover(false, null)).isEqualTo(Balancer.FIT_ROUNDS);
    assertThat(roundsUntilHandover(true, null)).isEqualTo(Balancer.PRESSED_ROUNDS);
    assertThat(roundsUntilHandover(true, "Its disk is full")).isEqualTo(2);
  }

  private static int roundsUntilHandover(boolean pressed, @Nullable String problem) {
    var balancer = new Balancer();
    ReplicaStatus own = status("b", State.LEADER, problem);
    List<ReplicaStatus> all = List.of(status("a", State.FOLLOWER, null), own);
    int rounds = 1;
    while (balancer.successor(own, "a", all, pressed).isEmpty()) {
      assertThat(++rounds).isLessThan(1000);
    }
    return rounds;
  }

  private static ReplicaStatus status(String node, State state, @Nullable String problem) {
    return new ReplicaStatus(1, node, state, "b", 2, 9, 9, List.of("a", "b"), 0, problem, 0, false);
  }
}
