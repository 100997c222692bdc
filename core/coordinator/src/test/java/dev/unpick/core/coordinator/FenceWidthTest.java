package dev.unpick.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FenceWidthTest {
  private static final long STEP_MICROS = 10_000;

  private final FenceWidth fence = new FenceWidth(false);
  private long now = 1_000_000_000;
  private long frontier = 1;

  /** Returns the share of the time for which fences were wide. */
  private double run(int seconds, double speed, boolean futile, boolean old) {
    long steps = seconds * 1_000_000L / STEP_MICROS;
    int up = 0;
    for (int step = 0; step < steps; step++) {
      now += STEP_MICROS;
      frontier += (long) (speed * STEP_MICROS);
      fence.observe(frontier, futile, old, now);
      up += fence.isWide() ? 1 : 0;
    }
    return (double) up / steps;
  }

  @Test
  void aFrontierThatKeepsLosingGetsAWideFence_whichStaysOnceItHelps() {
    assertThat(run(1, 0.5, false, false)).isZero();

    run(2, 0.5, false, false);

    assertThat(run(20, 10, false, false)).isEqualTo(1);
    assertThat(fence.isLosing()).isTrue();
  }

  @Test
  void oldDamageGetsAWideFenceOnlyWhileItIsRepairedAboutAsSlowlyAsItWasDone() {
    assertThat(run(20, 1.5, false, true)).isZero();

    run(11, 0.5, false, true);
    assertThat(fence.isLosing()).isTrue();

    run(11, 10, false, true);
    assertThat(fence.isLosing()).isFalse();
  }

  @Test
  void aFrontierThatStandsStillOrWaitsForASilentPartitionGetsNoWideFence() {
    run(20, 0, false, false);
    assertThat(fence.isLosing()).isFalse();

    run(1, 10, false, false);
    run(60, 0, true, false);
    run(3, 10, false, false);
    assertThat(fence.isLosing()).isFalse();
  }

  @Test
  void outagesNeitherKeepAFenceFromWideningNorNarrowIt_butALongOneLiftsItMeanwhile() {
    for (int outage = 0; outage < 3; outage++) {
      run(1, 0.5, false, false);
      run(1, 0, true, false);
    }
    assertThat(fence.isLosing()).isTrue();

    assertThat(run(20, 0, true, false)).isLessThan(0.06);
    assertThat(run(1, 10, false, false)).isEqualTo(1);
  }
}
