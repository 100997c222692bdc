package dev.unpick.lab.bench;

import dev.unpick.terminal.Terminal;
import java.io.IOException;
import picocli.CommandLine.Command;

/** The calls of {@link Chain}, none of which should have been made. Each cancels the next. */
@Command(
    name = "vanishing-chain",
    description =
        "100,000 dependent calls that the agent let through, and that the repair must undo.")
final class VanishingChain extends Scenario {
  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    int hops = Chain.hopsPerRequest(options);
    Workload workload =
        new RelayWorkload(options)
            .withGateTurned(Relays.SHUT, Relays.OPEN)
            .with(Chain.REQUESTS, (_, random) -> RelayWorkload.launch(random, hops))
            .thenLive(
                Chain.LIVE_REQUESTS_PER_SECOND, random -> RelayWorkload.launch(random, Chain.RING));
    return repair(RelayWorkload.layout(options), workload, terminal);
  }
}
