package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.node.replica.Balancer.Load;
import dev.unpick.node.replica.ReplicaStatus.State;
import dev.unpick.testsupport.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BalancerTest {
  @Test
  void aLeaderUnderPressureWaitsLongerBeforeItHandsBack_unlessItHasAProblem() {
    assertThat(roundsUntilHandover(Load.BUSY, null)).isEqualTo(Balancer.FIT_ROUNDS);
    assertThat(roundsUntilHandover(Load.PRESSED, null)).isEqualTo(Balancer.PRESSED_ROUNDS);
    assertThat(roundsUntilHandover(Load.PRESSED, "Its disk is full")).isEqualTo(2);
  }

  @Test
  void busyLeadersGoBackGraduallyOnceTheNodeIsWarm_andIdleOnesAtOnce() {
    assertThat(handedBackByRound(Load.BUSY)).containsExactly(0, 0, 0, 0, 0, 0, 1, 2, 4, 8, 5);
    assertThat(handedBackByRound(Load.IDLE)).containsExactly(0, 0, 0, 0, 20);
  }

  @Test
  void besideOneLastFellowAPausedNodeFirstGivesUpOnlyWhatItHasTakenOver() {
    assertThat(roundsWhilePaused("lost", "a")).isEqualTo(2);
    assertThat(roundsWhilePaused("b", "a")).isEqualTo(Balancer.RELIEF_ROUNDS + 1);
    assertThat(roundsWhilePaused("b", "a", "c")).isEqualTo(2);
  }

  /** The third would take writes that the other two have to store, until they have no byte left. */
  @Test
  void twoFullDisksOfThreeLeaveTheLeadWithOneThatRefusesWrites() {
    var balancer = new Balancer(new HandBacks(_ -> false));
    ReplicaStatus own = status("b", State.LEADER, "The disk of b has under 256 MiB free");
    List<ReplicaStatus> all =
        List.of(
            status("a", State.FOLLOWER, null),
            own,
            status("c", State.FOLLOWER, "The disk of c has under 256 MiB free"));

    List<String> successors =
        Stream.generate(() -> balancer.successor(own, "b", all, Load.BUSY))
            .limit(10)
            .flatMap(Optional::stream)
            .toList();

    KnownBug.stillBreaks(() -> assertThat(successors).isEmpty());
  }

  private static int roundsWhilePaused(String preferred, String... fellows) {
    var balancer = new Balancer(new HandBacks(_ -> false));
    ReplicaStatus own = status("b", State.LEADER, Paces.PAUSED);
    List<ReplicaStatus> all =
        Stream.of(fellows).map(it -> status(it, State.FOLLOWER, null)).toList();
    int rounds = 1;
    while (rounds < 100
        && balancer.isRestless(own, preferred)
        && balancer.successor(own, preferred, all, Load.PRESSED).isEmpty()) {
      rounds++;
    }
    return rounds;
  }

  /** Of twenty groups, to a node that is warm from the seventh round on. */
  private static List<Integer> handedBackByRound(Load load) {
    var cold = new AtomicBoolean();
    var handBacks = new HandBacks(_ -> cold.get());
    var leaders =
        new ArrayList<>(Stream.generate(() -> new Balancer(handBacks)).limit(20).toList());
    ReplicaStatus own = status("b", State.LEADER, null);
    List<ReplicaStatus> all = List.of(status("a", State.FOLLOWER, null), own);
    var counts = new ArrayList<Integer>();
    while (!leaders.isEmpty() && counts.size() < 100) {
      cold.set(counts.size() < 6);
      int before = leaders.size();
      leaders.removeIf(it -> it.successor(own, "a", all, load).isPresent());
      counts.add(before - leaders.size());
      handBacks.endRound();
    }
    return counts;
  }

  private static int roundsUntilHandover(Load load, @Nullable String problem) {
    var balancer = new Balancer(new HandBacks(_ -> false));
    ReplicaStatus own = status("b", State.LEADER, problem);
    List<ReplicaStatus> all = List.of(status("a", State.FOLLOWER, null), own);
    int rounds = 1;
    while (balancer.successor(own, "a", all, load).isEmpty()) {
      assertThat(++rounds).isLessThan(1000);
    }
    return rounds;
  }

  private static ReplicaStatus status(String node, State state, @Nullable String problem) {
    return new ReplicaStatus(
        1, node, state, "b", 2, 9, 9, List.of("a", "b", "c"), 0, problem, 0, false);
  }
}
