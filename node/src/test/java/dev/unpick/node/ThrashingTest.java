package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThrashingTest {
  private final Thrashing thrashing = new Thrashing(0, 0);
  private long now;
  private long collected;

  @Test
  void tenSecondsOfCollectingAreEnoughAlthoughOneLookSeesLittle() {
    assertThat(look(10, 600, 580, true)).isFalse();
    assertThat(look(1, 600, 100, true)).isFalse();
    assertThat(look(5, 600, 580, true)).isFalse();
    assertThat(look(1, 600, 580, true)).isTrue();
  }

  @Test
  void aCrowdedHeapThatLeavesTimeForWorkIsLeftAlone() {
    assertThat(look(1000, 500, 350, true)).isFalse();
  }

  @Test
  void collectionsThatMakeRoomBeginTheStretchAgain() {
    assertThat(look(19, 500, 490, true)).isFalse();
    assertThat(look(1, 500, 490, false)).isFalse();
    assertThat(look(19, 500, 490, true)).isFalse();
  }

  @Test
  void aProcessThatWasSuspendedInACollectionIsLeftAlone() {
    assertThat(look(1, 600_000, 600_000, true)).isFalse();
    assertThat(look(100, 500, 10, true)).isFalse();
  }

  /** Returns whether any of these looks reached the limit. */
  private boolean look(int times, long millis, long collecting, boolean crowded) {
    boolean reached = false;
    for (int look = 0; look < times; look++) {
      now += millis;
      collected += collecting;
      reached |= thrashing.observe(now, collected, crowded);
    }
    return reached;
  }
}
