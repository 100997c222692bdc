package dev.unpick.lab.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class TraceTest {
  @Test
  void aTraceTellsOfARepairAndChangesNothing() {
    var traces = new ArrayList<String>();
    for (long seed = 1; seed <= 3; seed++) {
      Set<Feature> features = Simulation.runsOf(seed).getFirst();
      var lines = new ArrayList<String>();

      Coverage traced = new Simulation(seed, features).traced(lines::add).run();

      assertThat(traced).isEqualTo(new Simulation(seed, features).run());
      traces.add(String.join("\n", lines));
    }
    // A repair that touches no partition tells none of a seal.
    assertThat(traces)
        .allMatch(it -> it.contains("handler steps="))
        .anySatisfy(
            it ->
                assertThat(it)
                    .containsSubsequence("order: Revoke", "is applying, sealed", "is done"));
  }
}
