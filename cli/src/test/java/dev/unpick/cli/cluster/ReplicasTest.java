package dev.unpick.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.replica.ReplicaStatus;
import dev.unpick.node.replica.ReplicaStatus.State;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicasTest {
  private static final List<String> MEMBERS = List.of("a", "b", "c");

  @Test
  void aLeaderThatHasJustLostItsMajorityIsWaitedOut() {
    assertThat(of(State.LEADER, State.UNREACHABLE, State.UNREACHABLE).isLedByTooFew()).isTrue();
    assertThat(of(State.LEADER, State.FOLLOWER, State.UNREACHABLE).isLedByTooFew()).isFalse();
  }

  @Test
  void aGroupIsResumedIfItHasNoLeaderAndItsOwnSurveyNamesAGoneNode() {
    Replicas halted = of(State.UNPROVEN, State.UNPROVEN, State.UNREACHABLE);

    assertThat(halted.isHaltedBy(List.of("c"))).isTrue();
    assertThat(halted.isHaltedBy(List.of("x"))).isFalse();
    assertThat(of(State.LEADER, State.FOLLOWER, State.UNREACHABLE).isHaltedBy(List.of("c")))
        .isFalse();
  }

  private static Replicas of(State... states) {
    return new Replicas(
        IntStream.range(0, states.length)
            .mapToObj(
                i ->
                    new ReplicaStatus(
                        1, MEMBERS.get(i), states[i], null, 2, 9, 9, MEMBERS, 0, null, 0, false))
            .toList());
  }
}
