package dev.unpick.lab.bench;

import dev.unpick.model.Limits;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import picocli.CommandLine.Command;

/** A chain with no recorded calls to follow: the repair has to create each hop from the last. */
@Command(
    name = "appearing-chain",
    description =
        "100,000 dependent calls that the agent prevented, and that the repair must make.")
final class AppearingChain extends Scenario {
  private static final int HOPS = 100_000;

  /**
   * Whole laps, within the depth that a replay may reach, so each request starts where one ends.
   */
  private static final int HOPS_PER_REQUEST = Limits.REPLAY_DEPTH / Chain.RING * Chain.RING;

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    Workload workload =
        new RelayWorkload(options)
            .withGateTurned(Relays.OPEN, Relays.SHUT)
            .with(
                Math.ceilDiv(options.scaled(HOPS), HOPS_PER_REQUEST),
                (_, random) -> RelayWorkload.launch(random, HOPS_PER_REQUEST))
            .thenLive(
                Chain.LIVE_REQUESTS_PER_SECOND, random -> RelayWorkload.launch(random, Chain.RING));
    return repair(RelayWorkload.layout(options), workload, terminal);
  }
}
