package dev.unpick.lab.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class SimulationTest {
  @Test
  void aQuickRunKeepsEveryPromise() {
    Campaign.Result result =
        new Campaign(1, 150, 3).run(Runtime.getRuntime().availableProcessors(), _ -> {});

    assertThat(result.failed()).isEmpty();
    assertThat(result.covered().changedActions()).isGreaterThan(1000);
    assertThat(result.covered().decisions()).isPositive();
    assertThat(result.covered().faults()).isPositive();
  }

  @Test
  void aSeedRepeatsExactly() {
    for (long seed = 1; seed <= 10; seed++) {
      assertThat(new Simulation(seed).run()).isEqualTo(new Simulation(seed).run());
    }
  }
}
