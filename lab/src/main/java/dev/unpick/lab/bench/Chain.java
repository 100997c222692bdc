package dev.unpick.lab.bench;

import dev.unpick.terminal.Terminal;
import java.io.IOException;
import picocli.CommandLine.Command;

/** Damage with no parallelism in it: each hop needs the result of the one before. */
@Command(
    name = "chain",
    description = "100,000 dependent hops between hot rows of three services, still growing.")
final class Chain extends Scenario {
  private static final int HOPS = 100_000;

  /**
   * A request goes round the ring and ends where the next one starts. They are further apart than
   * the workload's gap, so none overlaps another, and the whole history is one chain.
   */
  static final int REQUESTS = 1000;

  static final int RING = 3;
  static final int LIVE_REQUESTS_PER_SECOND = 50;

  static int hopsPerRequest(BenchOptions options) {
    return RING * (int) Math.max(1, options.scaled(HOPS) / REQUESTS / RING);
  }

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    return repair(RelayWorkload.layout(options), workload(options), terminal);
  }

  static Workload workload(BenchOptions options) {
    int hops = hopsPerRequest(options);
    return new RelayWorkload(options)
        .spoiled()
        .with(REQUESTS, (_, random) -> RelayWorkload.hop(random, hops))
        .thenLive(LIVE_REQUESTS_PER_SECOND, random -> RelayWorkload.hop(random, RING));
  }
}
