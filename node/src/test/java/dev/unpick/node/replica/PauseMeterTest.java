package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PauseMeterTest {
  private static final int NAP_MILLIS = 10;

  private final PauseMeter meter = new PauseMeter(false);

  /** A pause that begins in a nap hides the rest of that. */
  private void pauseAndRun(int pauseMillis, int runMillis) {
    meter.wokeAfter(Duration.ofMillis(pauseMillis + NAP_MILLIS / 2).toNanos());
    for (int ran = NAP_MILLIS; ran < runMillis; ran += NAP_MILLIS) {
      meter.wokeAfter(Duration.ofMillis(NAP_MILLIS).toNanos());
    }
  }

  @Test
  void oneLongPauseMakesNoNodeSlow() {
    for (int pause = 0; pause < 10; pause++) {
      pauseAndRun(60_000, 0);
      assertThat(meter.isSlow()).isFalse();
      pauseAndRun(0, 2000);
    }
    assertThat(meter.isQuick()).isTrue();
  }

  @Test
  void norDoesACollectorThatTakesASixthOfTheTime() {
    for (int pause = 0; pause < 1000; pause++) {
      pauseAndRun(100, 500);
      assertThat(meter.isSlow()).isFalse();
    }
  }

  @Test
  void norDoShortWaitsForACore() {
    for (int wait = 0; wait < 1000; wait++) {
      pauseAndRun(20, 0);
    }
    assertThat(meter.isQuick()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 100, 250, 500})
  void aNodeThatRunsHalfTheTimeIsSlowWithinThreeSeconds(int millis) {
    for (int passed = 0; passed < 3000; passed += 2 * millis) {
      pauseAndRun(millis, millis);
    }
    assertThat(meter.isSlow()).isTrue();
  }

  @Test
  void itStaysSoUntilItHasRunFreelyForAWhile() {
    for (int pause = 0; pause < 100; pause++) {
      pauseAndRun(100, 100);
    }
    pauseAndRun(0, 9000);
    assertThat(meter.isSlow()).isTrue();
    assertThat(meter.isQuick()).isFalse();
    pauseAndRun(0, 1100);
    assertThat(meter.isSlow()).isFalse();
  }
}
