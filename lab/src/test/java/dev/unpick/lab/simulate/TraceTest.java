package dev.unpick.lab.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Set;
import org.junit.jupiter.api.Test;

final class TraceTest {
  @Test
  void aTraceTellsOfARepairAndChangesNothing() {
    Set<Feature> features = Simulation.runsOf(1).getFirst();
    var lines = new ArrayList<String>();

    Coverage traced = new Simulation(1, features).traced(lines::add).run();

    assertThat(traced).isEqualTo(new Simulation(1, features).run());
    assertThat(String.join("\n", lines))
        .containsSubsequence("order: Revoke", "is applying, sealed", "is done")
        .contains("handler steps=");
  }
}
