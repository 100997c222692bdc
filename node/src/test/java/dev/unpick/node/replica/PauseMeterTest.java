package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PauseMeterTest {
  private final PauseMeter meter = new PauseMeter();

  private void rounds(int count, long napMillis) {
    for (int round = 0; round < count; round++) {
      meter.wokeAfter(Duration.ofMillis(napMillis).toNanos());
      meter.endRound();
    }
  }

  @Test
  void oneLongPauseMakesNoNodeSlow() {
    for (int pause = 0; pause < 10; pause++) {
      rounds(1, 60_000);
      assertThat(meter.isSlow()).isFalse();
      rounds(1, 26);
    }
    assertThat(meter.isQuick()).isTrue();
  }

  @Test
  void aNodeThatKeepsPausingIsSlow_untilItHasRunFreelyForAWhile() {
    rounds(PauseMeter.SLOW_ROUNDS, 100);
    rounds(PauseMeter.RECOVERY_ROUNDS - 1, 26);
    assertThat(meter.isSlow()).isTrue();
    assertThat(meter.isQuick()).isFalse();
    rounds(1, 26);
    assertThat(meter.isSlow()).isFalse();
  }
}
