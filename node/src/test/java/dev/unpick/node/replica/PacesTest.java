package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PacesTest {
  private static final List<String> MEMBERS = List.of("0", "1", "2");

  private final List<PauseMeter> meters =
      Stream.generate(() -> new PauseMeter(false)).limit(3).toList();
  private final List<Paces> nodes =
      meters.stream().map(it -> new Paces(it, 1 + meters.indexOf(it))).toList();
  private final Paces own = nodes.getFirst();

  /** With each node's quickest write. 0 is for none. */
  private void rounds(int count, int... millis) {
    for (int round = 0; round < count; round++) {
      for (int node = 0; node < nodes.size(); node++) {
        long nanos = Duration.ofMillis(millis[node]).toNanos();
        nodes.get(node).keepUp(nanos == 0 ? OptionalLong.empty() : OptionalLong.of(nanos));
      }
      own.heard("1", nodes.get(1).own());
      own.heard("2", nodes.get(2).own());
    }
  }

  @Test
  void aDiskIsSlowAfterTwoRounds_untilAWriteIsQuick() {
    rounds(5, 1, 1, 1);
    rounds(1, 50, 1, 1);
    assertThat(own.problem(MEMBERS)).isNull();
    rounds(1, 50, 1, 1);
    assertThat(own.problem(MEMBERS)).isEqualTo(Paces.SLOW_DISK);
    rounds(1, 1, 1, 1);
    assertThat(own.problem(MEMBERS)).isNull();
  }

  @Test
  void onlyIfItIsTheOddOneOut() {
    rounds(5, 50, 40, 1);
    assertThat(own.problem(MEMBERS)).isNull();
  }

  @Test
  void norArePausesAProblemThatMostNodesHave() {
    pause(0, 200);
    pause(1, 0);
    pause(2, 0);
    rounds(1, 1, 1, 1);
    assertThat(own.problem(MEMBERS)).contains("paused");

    pause(1, 200);
    rounds(1, 1, 1, 1);
    assertThat(own.problem(MEMBERS)).isNull();
  }

  private void pause(int node, int millis) {
    for (int times = 0; times < 10; times++) {
      meters.get(node).wokeAfter(Duration.ofMillis(millis).toNanos());
    }
  }

  @Test
  void aNodesStartCountsOnlyWhileItIsYoung() {
    rounds(1, 1, 1, 1);
    assertThat(List.of(own.startedMillis(), own.startedMillis("2"))).containsExactly(1L, 3L);
    rounds(Paces.YOUNG_ROUNDS, 1, 1, 1);
    assertThat(List.of(own.startedMillis(), own.startedMillis("2"))).containsOnly(0L);
  }

  @Test
  void anIdleOneGetsAnotherChance() {
    rounds(5, 50, 1, 1);
    rounds(9, 0, 1, 1);
    assertThat(own.problem(MEMBERS)).isNotNull();
    rounds(1, 0, 1, 1);
    assertThat(own.problem(MEMBERS)).isNull();
  }

  @Test
  void aFellowIsColdOnlyForAWhile_andOnlyBesideAWarmNode() {
    nodes.get(1).coldUntil(() -> false);
    rounds(1, 1, 1, 1);
    assertThat(own.isColder("1")).isTrue();
    assertThat(own.isColder("2")).isFalse();

    own.coldUntil(() -> false);
    assertThat(own.isColder("1")).isFalse();

    rounds(Paces.COLD_ROUNDS, 1, 1, 1);
    assertThat(own.isColder("1")).isFalse();
  }
}
