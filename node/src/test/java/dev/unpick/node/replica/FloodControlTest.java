package dev.unpick.node.replica;

import static dev.unpick.node.replica.FloodControl.PERIOD_NANOS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

final class FloodControlTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int PROMPT = 3;
  private static final int LATE = 50;
  private static final int NOBODY_ELSE = 0;

  final FloodControl control = new FloodControl(0);
  long now;

  @Test
  void aFloodThatDelaysOthersIsHeldToTheFloor_andFreedOnceItDoesNot() {
    flood();
    assertThat(control.throttled(now)).containsExactly("bot");
    assertThat(coresGiven()).isCloseTo(FloodControl.LEAST_CORES, withinPercentage(5));

    run(50, 1, PROMPT);
    assertThat(coresGiven()).isGreaterThan(4 * FloodControl.LEAST_CORES);
    run(200, 1, PROMPT);
    assertThat(control.throttled(now)).isEmpty();
  }

  @Test
  void aFloodThatDelaysNobodyIsNeverThrottled() {
    run(200, 0, PROMPT);
    run(100, 1, PROMPT);
    assertThat(control.throttled(now)).isEmpty();
    run(100, 1, NOBODY_ELSE);
    assertThat(control.throttled(now)).isEmpty();
  }

  @Test
  void aPrincipalThatHasAlwaysBeenBusyIsNotBlamedForADelay() {
    run(200, 0.5, PROMPT);
    run(100, 1.5, LATE);
    assertThat(control.throttled(now)).isEmpty();
  }

  @Test
  void oneThatRunsAwayKeepsSeveralTimesWhatItHad() {
    run(200, 0.1, PROMPT);
    run(100, 3, LATE);
    assertThat(coresGiven()).isCloseTo(0.1 * FloodControl.USUAL_MULTIPLE, withinPercentage(10));
  }

  @Test
  void aPauseInOneCommandIsNoFlood() {
    run(200, 0, PROMPT);
    run(2, 1, LATE);
    run(2, 0, LATE);
    assertThat(control.throttled(now)).isEmpty();
  }

  @Test
  void throttlingEndsWhenTheFloodDoes_orTheOthersLeave() {
    flood();
    run(25, 0.001, LATE);
    assertThat(control.throttled(now)).isEmpty();
    flood();
    run(25, 1, NOBODY_ELSE);
    assertThat(control.throttled(now)).isEmpty();
  }

  @Test
  void aFloodUnderManyGrantsIsTheirDelegators_butOneGrantsIsItsOwn() {
    run(200, 0, PROMPT);
    floodUnderGrants(1);
    assertThat(control.throttled(now)).containsExactly("boss~0");
    assertThat(control.isThrottled("boss~1")).isFalse();

    run(30, 0, PROMPT);
    floodUnderGrants(300);
    assertThat(control.throttled(now)).containsExactly("boss");
    assertThat(control.isThrottled("boss~1")).isTrue();
  }

  private void floodUnderGrants(int grants) {
    for (int period = 0; period < 30; period++) {
      run(1, 0, LATE);
      for (int grant = 0; grant < grants; grant++) {
        control.charge("boss~" + grant, PERIOD_NANOS / grants, now);
      }
    }
  }

  void flood() {
    run(200, 0, PROMPT);
    run(30, 1, LATE);
  }

  /** The bot's own writes are late whenever it is busy. */
  void run(int periods, double botCores, int othersMillis) {
    for (int period = 0; period < periods; period++) {
      now += PERIOD_NANOS;
      control.charge("bot", (long) (botCores * PERIOD_NANOS), now);
      if (botCores >= 1) {
        control.answered("bot", LATE * MILLISECOND, now);
      }
      if (othersMillis != NOBODY_ELSE) {
        control.charge("clerk", MILLISECOND, now);
        control.answered("clerk", othersMillis * MILLISECOND, now);
      }
    }
  }

  private double coresGiven() {
    long start = control.nextTurnAt("bot", MILLISECOND, now);
    return (double) MILLISECOND / (control.nextTurnAt("bot", MILLISECOND, now) - start);
  }
}
