package dev.unpick.node.replica;

import static dev.unpick.node.replica.Pacer.CROWDED_GAP_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
  private static final long MILLISECOND = 1_000_000;

  private Pacer pacer = new Pacer(0, CROWDED_GAP_NANOS);
  private long now;

  @Test
  void aChainOfEntriesAfterAQuietSpellNeverWaits_butSteadyTrafficDoes() {
    assertThat(gapAfter(5, 2)).isEqualTo(CROWDED_GAP_NANOS);

    now += 100 * MILLISECOND;
    for (int entry = 0; entry < Pacer.SAVED_ENTRIES; entry++) {
      assertThat(pacer.nanosUntilDue(now, false)).isNotPositive();
      pacer.sent(now, 3, false);
    }
  }

  @Test
  void theGapFollowsHowCrowdedTheMachineIs() {
    assertThat(Pacer.usualGapNanos(1 / 8.0)).isEqualTo(Pacer.LEAST_GAP_NANOS);
    assertThat(Pacer.usualGapNanos(2)).isEqualTo(5 * MILLISECOND);
    assertThat(Pacer.usualGapNanos(153 / 32.0)).isEqualTo(CROWDED_GAP_NANOS);
  }

  @Test
  void aRoomyMachineCountsAsCrowdedWhileCommitsAreSlowUnlessARepairMakesThemSo() {
    pacer = new Pacer(0, 2 * MILLISECOND);
    assertThat(gapAfter(2, 1)).isEqualTo(2 * MILLISECOND);

    assertThat(gapAfter(2, 2)).as("jitter").isLessThan(3 * MILLISECOND);
    assertThat(gapAfter(2, 8)).isGreaterThan(CROWDED_GAP_NANOS);
    assertThat(pacer.nanosUntilDue(now, true)).isEqualTo(Pacer.REPAIR_GAP_NANOS);
  }

  @Test
  void aBusyGroupFollowsItsCommitsUpToALimit() {
    assertThat(gapAfter(200, 2)).isEqualTo(Pacer.BUSY_GAP_NANOS);
    assertThat(gapAfter(200, 7)).isBetween(6 * MILLISECOND, 8 * MILLISECOND);
    assertThat(gapAfter(200, 90))
        .isBetween(Pacer.MAX_YIELD_NANOS, CROWDED_GAP_NANOS + Pacer.MAX_YIELD_NANOS);
  }

  @Test
  void aQuietGroupYieldsOnlyWhileCommitsAreSlowerThanTheyCanBe() {
    assertThat(gapAfter(5, 30)).as("a slow network").isEqualTo(CROWDED_GAP_NANOS);
    assertThat(gapAfter(2, 45)).isEqualTo(CROWDED_GAP_NANOS + Pacer.MAX_YIELD_NANOS);
    assertThat(pacer.nanosUntilDue(now, true))
        .as("repair")
        .isBetween(24 * MILLISECOND, 26 * MILLISECOND);
    assertThat(gapAfter(5, 30)).isLessThan(CROWDED_GAP_NANOS + MILLISECOND);
  }

  @Test
  void aGroupThatOnlyAnswersReadsForgetsThatItsCommitsWereSlow() {
    pacer = new Pacer(0, 2 * MILLISECOND);
    gapAfter(2, 1);
    assertThat(gapAfter(2, 30)).isGreaterThan(CROWDED_GAP_NANOS);

    for (int read = 0; read < 100; read++) {
      now += Math.max(0, pacer.nanosUntilDue(now, false));
      pacer.sent(now, 1, false);
    }
    assertThat(pacer.nanosUntilDue(now, false)).isEqualTo(2 * MILLISECOND);
  }

  private long gapAfter(int inputs, int commitMillis) {
    for (int entry = 0; entry < 100; entry++) {
      now += Math.max(0, pacer.nanosUntilDue(now, false));
      pacer.sent(now, inputs, false);
      pacer.committed(commitMillis * MILLISECOND);
    }
    return pacer.nanosUntilDue(now, false);
  }
}
