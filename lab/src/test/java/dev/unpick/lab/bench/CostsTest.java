package dev.unpick.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Live traffic takes 2 cores and 1,000 bytes a second. The repair takes 2 s for 1,000 actions. */
class CostsTest {
  private static Figures endingAt(Costs.Sample rested) {
    var figures = new Figures();
    Costs.report(
        new Costs.Sample(0, 100, 0, 0),
        new Costs.Sample(5, 110, 5000, 0),
        new Costs.Sample(7, 117, 57_000, 0),
        rested,
        1000,
        figures);
    return figures;
  }

  @Test
  void workThatIsPutOffCounts() {
    Figures figures = endingAt(new Costs.Sample(11, 126, 71_000, 0));

    assertThat(figures.number("live_cores")).isEqualTo(2);
    assertThat(figures.number("deferred_cpu_us")).isEqualTo(1000);
    assertThat(figures.number("extra_cpu_us")).isEqualTo(4000);
    assertThat(figures.number("log_bytes_per_action")).isEqualTo(60);
  }

  @Test
  void aLullAfterwardsDoesNotLowerTheCost() {
    Figures figures = endingAt(new Costs.Sample(11, 120, 58_000, 0));

    assertThat(figures.number("extra_cpu_us")).isEqualTo(3000);
    assertThat(figures.number("log_bytes_per_action")).isEqualTo(50);
  }
}
