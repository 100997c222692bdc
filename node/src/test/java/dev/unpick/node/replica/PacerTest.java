package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
  private static final long MILLISECOND = 1_000_000;

  private final Pacer pacer = new Pacer(0);
  private long now;

  @Test
  void theGapWidensWhileWaitingGathersWorkAndNarrowsForALoneClient() {
    assertThat(pacer.nanosUntilDue(0, false)).isNotPositive();
    assertThat(gapAfter(5, 2)).isEqualTo(Pacer.USUAL_GAP_NANOS);
    assertThat(gapAfter(1, 2)).isEqualTo(Pacer.LONE_GAP_NANOS);
  }

  @Test
  void aBusyGroupFollowsItsCommitsUpToALimit() {
    assertThat(gapAfter(200, 2)).isEqualTo(Pacer.BUSY_GAP_NANOS);
    assertThat(gapAfter(200, 7)).isBetween(6 * MILLISECOND, 8 * MILLISECOND);
    assertThat(gapAfter(200, 90))
        .isBetween(Pacer.MAX_YIELD_NANOS, Pacer.USUAL_GAP_NANOS + Pacer.MAX_YIELD_NANOS);
  }

  @Test
  void aQuietGroupYieldsOnlyWhileCommitsAreSlowerThanTheyCanBe() {
    assertThat(gapAfter(5, 30)).as("a slow network").isEqualTo(Pacer.USUAL_GAP_NANOS);
    assertThat(gapAfter(2, 45)).isEqualTo(Pacer.USUAL_GAP_NANOS + Pacer.MAX_YIELD_NANOS);
    assertThat(pacer.nanosUntilDue(now, true))
        .as("repair")
        .isBetween(24 * MILLISECOND, 26 * MILLISECOND);
    assertThat(gapAfter(5, 30)).isLessThan(Pacer.USUAL_GAP_NANOS + MILLISECOND);
  }

  private long gapAfter(int inputs, int commitMillis) {
    for (int entry = 0; entry < 100; entry++) {
      now += pacer.nanosUntilDue(now, false);
      pacer.sent(now, inputs, 0);
      pacer.committed(commitMillis * MILLISECOND);
    }
    return pacer.nanosUntilDue(now, false);
  }
}
