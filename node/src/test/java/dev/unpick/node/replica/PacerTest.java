package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
  @Test
  void theGapWidensWhileWaitingGathersWorkAndNarrowsForALoneClient() {
    var pacer = new Pacer(0);
    assertThat(pacer.nanosUntilDue(0, 1)).isNotPositive();
    for (int entry = 0; entry < 10; entry++) {
      pacer.sent(0, 5);
    }
    assertThat(pacer.nanosUntilDue(0, 1)).isEqualTo(Pacer.MAX_GAP_NANOS);
    for (int entry = 0; entry < 20; entry++) {
      pacer.sent(0, 1);
    }
    assertThat(pacer.nanosUntilDue(0, 1)).isEqualTo(Pacer.MIN_GAP_NANOS);
  }

  @Test
  void onlySmallEntriesYieldAndOnlyWhileCommitsAreSlowerThanTheyCanBe() {
    var pacer = new Pacer(0);
    commit(pacer, 30_000_000);
    assertThat(pacer.nanosUntilDue(0, 1)).as("a slow network").isEqualTo(Pacer.MAX_GAP_NANOS);

    commit(pacer, 90_000_000);
    assertThat(pacer.nanosUntilDue(0, 1)).isEqualTo(Pacer.MAX_GAP_NANOS + Pacer.MAX_YIELD_NANOS);
    assertThat(pacer.nanosUntilDue(0, Pacer.WORTHWHILE_INPUTS)).isEqualTo(Pacer.MAX_GAP_NANOS);

    commit(pacer, 30_000_000);
    assertThat(pacer.nanosUntilDue(0, 1)).isLessThan(Pacer.MAX_GAP_NANOS + Pacer.MIN_GAP_NANOS);
  }

  private static void commit(Pacer pacer, long nanos) {
    for (int entry = 0; entry < 100; entry++) {
      pacer.sent(0, 5);
      pacer.committed(nanos);
    }
  }
}
