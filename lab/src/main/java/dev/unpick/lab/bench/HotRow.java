package dev.unpick.lab.bench;

import dev.unpick.terminal.Terminal;
import java.io.IOException;
import picocli.CommandLine.Command;

/** Whether a repair ends when live traffic extends the damage as fast as it can. */
@Command(
    name = "hot-row",
    description = "A damaged read-modify-write row that takes 5,000 live writes a second.")
final class HotRow extends Scenario {
  private static final int WRITES_BEFORE = 100_000;
  private static final int WRITES_PER_SECOND = 5000;

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    Workload workload =
        new RelayWorkload(options)
            .spoiled()
            .with(options.scaled(WRITES_BEFORE), (_, random) -> RelayWorkload.hop(random, 0))
            .thenLive(WRITES_PER_SECOND, random -> RelayWorkload.hop(random, 0));
    return repair(RelayWorkload.layout(options), workload, terminal);
  }
}
