package dev.unpick.replication.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PulseTest {
  private final List<String> pinged = new ArrayList<>();
  private final List<String> givenUp = new ArrayList<>();
  private final Pulse pulse = new Pulse(pinged::add, givenUp::add);

  private void quietFor(int beats) {
    pulse.heard("a");
    for (int beat = 0; beat < beats; beat++) {
      pulse.beat();
    }
  }

  private void talkFor(int beats) {
    for (int beat = 0; beat < beats; beat++) {
      quietFor(1);
    }
  }

  @Test
  void aSilentPeerIsGivenUpOnce_untilItIsHeardAgain() {
    talkFor(100);
    assertThat(pinged).isEmpty();

    quietFor(100);
    assertThat(givenUp).containsExactly("a");
    assertThat(pulse.silent()).containsExactly("a");
    assertThat(pinged).hasSize(50);

    quietFor(Pulse.SILENT_BEATS - 1);
    assertThat(pulse.silent()).isEmpty();
    pulse.beat();
    assertThat(givenUp).hasSize(2);
  }

  @Test
  void onePauseOfTheCollectorIsWaitedOut_andALongerOneSoonAfter() {
    quietFor(400 / Pulse.BEAT_MILLIS);
    talkFor(100);
    quietFor(550 / Pulse.BEAT_MILLIS);
    assertThat(givenUp).isEmpty();

    talkFor(Pulse.MEMORY_BEATS);
    quietFor(Pulse.SILENT_BEATS);
    assertThat(givenUp).hasSize(1);
  }

  @Test
  void aPeerThatHasGoneForGoodIsForgotten() {
    quietFor(Pulse.MEMORY_BEATS + 1);
    pinged.clear();
    pulse.beat();
    pulse.beat();

    assertThat(pinged).isEmpty();
    assertThat(pulse.silent()).isEmpty();
  }
}
