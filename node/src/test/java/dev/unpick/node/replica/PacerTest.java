package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
  @Test
  void theGapWidensWhileWaitingGathersWorkAndNarrowsForALoneClient() {
    var pacer = new Pacer(0);
    assertThat(pacer.nanosUntilDue(0)).isNotPositive();
    for (int entry = 0; entry < 10; entry++) {
      pacer.sent(0, 5);
    }
    assertThat(pacer.nanosUntilDue(0)).isEqualTo(Pacer.MAX_GAP_NANOS);
    for (int entry = 0; entry < 20; entry++) {
      pacer.sent(0, 1);
    }
    assertThat(pacer.nanosUntilDue(0)).isEqualTo(Pacer.MIN_GAP_NANOS);
  }
}
