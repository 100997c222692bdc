package dev.unpick.node.replica;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacesTest {
  private static final Set<String> FELLOWS = Set.of("1", "2");

  private final List<PauseMeter> meters =
      Stream.generate(() -> new PauseMeter(false)).limit(3).toList();
  private final List<StealMeter> hosts = Stream.generate(StealMeter::new).limit(3).toList();
  private final List<Paces> nodes =
      IntStream.range(0, 3)
          .mapToObj(
              it ->
                  new Paces(
                      meters.get(it), hosts.get(it), 1 + it, new LeaderShares("" + it)::standing))
          .toList();
  private final long[] ticks = new long[3];
  private boolean lastIsDown;
  private final Paces own = nodes.getFirst();

  /** With each node's quickest write. 0 is for none. */
  private void rounds(int count, int... millis) {
    for (int round = 0; round < count; round++) {
      for (int node = 0; node < nodes.size(); node++) {
        long nanos = Duration.ofMillis(millis[node]).toNanos();
        nodes
            .get(node)
            .keepUp(nanos == 0 ? OptionalLong.empty() : OptionalLong.of(nanos), false, FELLOWS);
      }
      own.heard("1", nodes.get(1).own());
      if (!lastIsDown) {
        own.heard("2", nodes.get(2).own());
      }
    }
  }

  @Test
  void aDiskIsSlowAfterThreeRounds_untilAWriteIsQuick() {
    rounds(5, 1, 1, 1);
    rounds(2, 50, 1, 1);
    assertThat(own.problem()).isNull();
    rounds(1, 50, 1, 1);
    assertThat(own.problem()).isEqualTo(Paces.SLOW_DISK);
    rounds(1, 1, 1, 1);
    assertThat(own.problem()).isNull();
  }

  @Test
  void onlyIfItIsTheOddOneOut() {
    rounds(5, 50, 40, 1);
    assertThat(own.problem()).isNull();
  }

  @Test
  void norArePausesAProblemThatMostNodesHave() {
    pause(2, 0);
    for (int round = 0; round < 5; round++) {
      pause(0, 200);
      pause(1, 200);
      rounds(1, 1, 1, 1);
    }
    assertThat(own.capacity()).isEqualTo(Capacity.FULL);
  }

  @Test
  void theOneFellowThatIsLeftIsEnoughToCompareWith() {
    rounds(1, 1, 1, 1);
    lastIsDown = true;
    rounds(7, 50, 1, 1);
    assertThat(own.problem()).isEqualTo(Paces.SLOW_DISK);
  }

  @Test
  void aFullMachineWhoseHostTakesHalfItsTimeSaysSoWithinSeconds() {
    spend(10, 70, 2);
    assertThat(own.trouble()).isEmpty();
    spend(7, 48, 52);
    assertThat(own.trouble()).hasValue(Paces.WITHHELD);
    assertThat(own.capacity()).isEqualTo(2);
    spend(5, 48, 52);
    assertThat(own.capacity()).isEqualTo(1);

    // It has less to do now, and its host is no better.
    spend(60, 15, 15);
    assertThat(own.trouble()).hasValue(Paces.WITHHELD);

    spend(5, 15, 1);
    assertThat(own.trouble()).isEmpty();
    spend(Capacity.FIRST_CALM_ROUNDS + 1, 15, 1);
    assertThat(own.capacity()).isEqualTo(Capacity.FULL);
  }

  /** These are the counts of a machine that left writes unserved while a zone was lost. */
  @Test
  void itNeedNotBeQuiteFull() {
    spend(20, 42, 47);
    assertThat(own.capacity()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"59, 41", "45, 31", "30, 54"})
  void overFortyPercentCountsUpToAQuarterIdle(int busy, int stolen) {
    spend(5, 50, 2);
    spend(25, busy, stolen);

    assertThat(own.capacity()).isLessThan(Capacity.FULL);
    assertThat(own.trouble()).hasValue(Paces.WITHHELD);
  }

  @Test
  void pausesAreNamedWhileItStillLeadsSome() {
    pause(1, 0);
    pause(2, 0);
    rounds(2, 1, 1, 1);
    for (int round = 0; round < 12 && own.capacity() == Capacity.FULL; round++) {
      runPaused(30);
      rounds(1, 1, 1, 1);
    }

    assertThat(own.capacity()).isEqualTo(2);
    assertThat(own.trouble()).hasValue(Paces.PAUSED);
  }

  @Test
  void aLittleStealDoesNotExcuseANodeThatRunsHalfTheTime() {
    pause(1, 0);
    pause(2, 0);
    spend(10, 30, 8);
    for (int round = 0; round < 4; round++) {
      runPaused(50);
      spend(1, 30, 8);
    }

    assertThat(own.problem()).isEqualTo(Paces.PAUSED);
  }

  @Test
  void oneWhoseHostTakesNearlyAllLeadsNothing() {
    spend(15, 15, 85);
    assertThat(own.problem()).isEqualTo(Paces.WITHHELD);
  }

  @Test
  void oneBadSecondIsNoProblem_norIsAnIdleMachinesSteal() {
    spend(5, 50, 2);
    spend(1, 5, 95);
    assertThat(own.capacity()).isEqualTo(Capacity.FULL);
    spend(60, 2, 6);
    assertThat(own.capacity()).isEqualTo(Capacity.FULL);
    assertThat(own.trouble()).isEmpty();
  }

  /** Machines that had little to do lost this much, and their leaders moved to and fro. */
  @Test
  void norIsStealWhileTheMachineHasTimeToSpare() {
    spend(5, 50, 2);
    spend(10, 8, 8);
    spend(4, 10, 50);
    spend(60, 25, 45);
    assertThat(own.trouble()).isEmpty();
    assertThat(own.capacity()).isEqualTo(Capacity.FULL);
  }

  @Test
  void aSlowNodeStandsLast() {
    pause(1, 200);
    rounds(1, 1, 1, 1);
    assertThat(own.startedMillis("1")).isGreaterThan(own.startedMillis("2"));
  }

  /** Of the first node's machine, in hundredths of each second. */
  private void spend(int seconds, int busy, int stolen) {
    for (int second = 0; second < seconds; second++) {
      ticks[0] += busy;
      ticks[1] += 100 - busy - stolen;
      ticks[2] += stolen;
      hosts
          .getFirst()
          .measure("cpu  %d 0 0 %d 0 0 0 %d 0 0".formatted(ticks[0], ticks[1], ticks[2]));
      rounds(1, 1, 1, 1);
    }
  }

  /** A second of the first node, which is stopped for so long in each tenth of it. */
  private void runPaused(int millis) {
    for (int tenth = 0; tenth < 10; tenth++) {
      meters.getFirst().wokeAfter(Duration.ofMillis(10 + millis).toNanos());
      for (int ran = 10 + millis; ran < 100; ran += 10) {
        meters.getFirst().wokeAfter(Duration.ofMillis(10).toNanos());
      }
    }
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
    assertThat(own.problem()).isNotNull();
    rounds(1, 0, 1, 1);
    assertThat(own.problem()).isNull();
  }

  @Test
  void aFellowIsColdOnlyForAWhile_andOnlyBesideAWarmNode() {
    nodes.get(1).coldUntil(() -> false);
    rounds(2, 1, 1, 1);
    assertThat(isColder("1")).isTrue();
    assertThat(isColder("2")).isFalse();

    own.coldUntil(() -> false);
    assertThat(isColder("1")).isFalse();

    rounds(Paces.COLD_ROUNDS, 1, 1, 1);
    assertThat(isColder("1")).isFalse();
  }

  private boolean isColder(String fellow) {
    return requireNonNull(own.fellows().get(fellow)).cold();
  }
}
