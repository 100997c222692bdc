package dev.unpick.core.repair;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.Position;
import org.junit.jupiter.api.Test;

final class RunAheadWindowTest {
  private static final int SLICE = 32;
  private static final int JOB = 256;

  private final RunAheadWindow window = new RunAheadWindow(SLICE);

  /** Visits the first positions that it allows, in jobs for so many keys each. */
  private void pass(int positions, int keys) {
    for (int clock = 0; clock < Math.min(positions, window.width()); clock++) {
      if (clock % JOB == 0) {
        window.given(keys, JOB);
      }
      window.visited(Position.live(1 + clock, 1));
    }
  }

  @Test
  void aBurstOfRepeatsInWideDamageLeavesItWide() {
    pass(4096, 100);
    pass(1024, 100);
    pass(1024, 100);
    pass(1024, 100);

    assertThat(window.width()).isBetween(1024, 4096);
  }

  @Test
  void untilTheRepeatsOutweighTheFirstVisits() {
    pass(4096, 100);
    for (int round = 0; round < 16; round++) {
      pass(1024, 100);
    }

    assertThat(window.width()).isLessThanOrEqualTo(2 * SLICE);
  }

  @Test
  void repeatsInOneKeyNarrowItAtOnce() {
    pass(4096, 1);
    pass(JOB + JOB / 2, 1);

    assertThat(window.width()).isLessThanOrEqualTo(4 * SLICE);
  }
}
