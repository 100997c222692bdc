package dev.unpick.node.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class SaturationTest {
  private static final long SECOND = 1_000_000_000;

  private List<String> keys = List.of("ann", "bob", "cy", "ann", "di");
  private final Saturation saturation = new Saturation(() -> keys, 0);
  private long now;

  private void runAWindow(int busyPercent, boolean repairs) {
    for (long second = 0; second < Saturation.WINDOW.toSeconds(); second++) {
      now += SECOND;
      saturation.turn(now - SECOND * busyPercent / 100, now, repairs);
    }
  }

  @Test
  void itWarnsWhileThereIsStillRoom_andStopsWhenTheLoadFalls() {
    runAWindow(60, false);
    assertThat(saturation.warning()).isNull();
    runAWindow(75, false);
    assertThat(saturation.warning()).contains("75% busy", "outgrowing its partitions");
    runAWindow(20, false);
    assertThat(saturation.warning()).isNull();
  }

  @Test
  void itNamesAKeyThatCausesIt() {
    keys = List.of("ann", "tea", "tea", "tea");
    runAWindow(90, false);
    assertThat(saturation.warning()).contains("The key tea has 75%", "would not help");
  }

  @Test
  void aRepairIsNoGrowth() {
    runAWindow(100, true);
    runAWindow(10, false);
    assertThat(saturation.warning()).isNull();
  }
}
