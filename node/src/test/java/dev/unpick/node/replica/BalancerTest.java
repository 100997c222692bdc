package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.replica.ReplicaStatus.State;
import dev.unpick.testsupport.KnownBug;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BalancerTest {
  @Test
  void aLeaderWithAProblemLeavesInTheSecondRound_ifAFollowerIsFit() {
    var balancer = new Balancer();
    ReplicaStatus own = status("b", State.LEADER, Paces.PAUSED);
    List<ReplicaStatus> unfit = List.of(status("a", State.CATCHING_UP, null), own);
    List<ReplicaStatus> fit = List.of(status("a", State.FOLLOWER, null), own);

    assertThat(Stream.of(unfit, unfit, fit, fit).map(all -> balancer.mustLeave(own, all)))
        .containsExactly(false, false, false, true);
  }

  /** The third would take writes that the other two have to store, until they have no byte left. */
  @Test
  void twoFullDisksOfThreeLeaveTheLeadWithOneThatRefusesWrites() {
    var balancer = new Balancer();
    ReplicaStatus own = status("b", State.LEADER, "The disk of b has under 256 MiB free");
    List<ReplicaStatus> all =
        List.of(
            status("a", State.FOLLOWER, null),
            own,
            status("c", State.FOLLOWER, "The disk of c has under 256 MiB free"));

    List<Boolean> rounds = Stream.generate(() -> balancer.mustLeave(own, all)).limit(10).toList();

    KnownBug.stillBreaks(() -> assertThat(rounds).containsOnly(false));
  }

  private static ReplicaStatus status(String node, State state, @Nullable String problem) {
    return new ReplicaStatus(
        1, node, state, "b", 2, 9, 9, List.of("a", "b", "c"), 0, problem, 0, false);
  }
}
