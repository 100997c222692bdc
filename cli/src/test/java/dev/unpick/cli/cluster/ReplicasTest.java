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

  @Test
  void aGroupThatIsBetweenTwoLeadersNeedsNoMove() {
    assertThat(of(State.FOLLOWER, State.FOLLOWER, State.FOLLOWER).areOn(MEMBERS)).isTrue();
    assertThat(of(State.FOLLOWER, State.FOLLOWER, State.FOLLOWER).areOn(List.of("a", "b", "d")))
        .isFalse();
  }

  @Test
  void withNoLeaderAMoveHasEndedOnlyIfMostLogsAndTheNewestSaySo() {
    List<String> moved = List.of("a", "b", "d");
    Replicas begun = of(List.of(log("a", 10, moved), log("b", 9, MEMBERS), log("c", 9, MEMBERS)));
    Replicas ended = of(List.of(log("a", 10, moved), log("b", 10, moved), log("c", 9, MEMBERS)));

    assertThat(begun.areOn(moved)).isFalse();
    assertThat(begun.areOn(MEMBERS)).isFalse();
    assertThat(ended.areOn(moved)).isTrue();
  }

  @Test
  void emptyReplicasOnlyRepeatTheClusterFile() {
    assertThat(of(List.of(log("a", 0, MEMBERS), log("b", 0, MEMBERS))).areOn(MEMBERS)).isFalse();
  }

  private static ReplicaStatus log(String node, long last, List<String> members) {
    return new ReplicaStatus(
        1, node, State.FOLLOWER, null, 2, last, last, members, 0, null, 0, false);
  }

  private static Replicas of(State... states) {
    return of(
        IntStream.range(0, states.length)
            .mapToObj(
                i ->
                    new ReplicaStatus(
                        1, MEMBERS.get(i), states[i], null, 2, 9, 9, MEMBERS, 0, null, 0, false))
            .toList());
  }

  private static Replicas of(List<ReplicaStatus> replicas) {
    return new Replicas(replicas, MEMBERS, List.of());
  }
}
