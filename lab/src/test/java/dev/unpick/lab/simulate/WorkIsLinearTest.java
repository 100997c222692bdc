package dev.unpick.lab.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.testsupport.KnownBug;
import java.util.ArrayList;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class WorkIsLinearTest {
  /**
   * A replay-only call's position holds its whole path, so deep chains log the square of their
   * depth.
   */
  @Test
  void chainsOfRetriesCostNoMoreForEachCallThanAShortRepair() {
    long seed = 538890438047L;
    Set<Feature> features = Feature.draw(new Dice(seed, "features"));
    features.remove(Feature.REORDERED_CALLS);
    var violations = new ArrayList<String>();

    try {
      WorkIsLinear.check(seed, features);
    } catch (Violation e) {
      violations.add(e.getMessage());
    }

    assertThat(features).contains(Feature.RETRY_LOOPS);
    assertThat(violations).allMatch(it -> it.contains("with a longer history"));
    KnownBug.stillBreaks(() -> assertThat(violations).isEmpty());
  }

  /** In this seed a scout's predictions cover a stretch in which two hot keys feed each other. */
  @Test
  void damageThatAScoutHasNotForeseenIsPaced() {
    assertThat(new Campaign(711723413083L, 1, 1).run(1, _ -> {}).failed()).isEmpty();
  }
}
