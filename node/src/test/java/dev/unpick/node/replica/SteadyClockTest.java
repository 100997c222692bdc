package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SteadyClockTest {
  private Instant system = Instant.parse("2030-01-01T00:00:00Z");
  private long nanos;
  private final SteadyClock clock = new SteadyClock(() -> system, () -> nanos);

  @ParameterizedTest
  @ValueSource(longs = {-40, 40})
  void aJumpOfDaysChangesTheRateByAHundredthAtMost(long days) {
    system = system.plus(Duration.ofDays(days));
    for (int step = 0; step < 1000; step++) {
      long before = clock.micros();
      pass(Duration.ofMillis(100));
      assertThat(clock.micros() - before).isBetween(99_000L, 101_000L);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-300, 300})
  void aSmallCorrectionIsFollowed(long millis) {
    system = system.plusMillis(millis);
    for (int step = 0; step < 40; step++) {
      pass(Duration.ofSeconds(1));
      var _ = clock.micros();
    }
    assertThat(clock.instant()).isEqualTo(system);
  }

  private void pass(Duration time) {
    system = system.plus(time);
    nanos += time.toNanos();
  }
}
