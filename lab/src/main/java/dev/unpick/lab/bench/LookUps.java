package dev.unpick.lab.bench;

import dev.unpick.lab.load.Skew;
import dev.unpick.lab.load.Task;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.Hashes;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

/** Damage that travels by look-ups alone, as through packages that are built from each other. */
@Command(
    name = "look-ups",
    description =
        "400,000 actions on 30,000 rows, each of which looks up a row that it depends on.")
final class LookUps extends Scenario {
  private static final int LINKS = 400_000;
  private static final int GAUGES_EACH = 10_000;
  private static final int PARTITIONS_EACH = 2;
  private static final int UPSTREAMS = 2;
  private static final int LIVE_LINKS_PER_SECOND = 1000;

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    return repair(RelayWorkload.layout(options, PARTITIONS_EACH), workload(options), terminal);
  }

  static Workload workload(BenchOptions options) {
    List<String> gauges =
        IntStream.range(0, (int) options.scaled(GAUGES_EACH)).mapToObj(n -> "g" + n).toList();
    return new RelayWorkload(options)
        .withGauges(gauges)
        .spoiled(RelayWorkload.FIRST.value, gauges, 666)
        .with(options.scaled(LINKS), (_, random) -> link(gauges, random))
        .thenLive(LIVE_LINKS_PER_SECOND, random -> link(gauges, random));
  }

  /** Each gauge depends on the same few for life, and some gauges have many dependents. */
  private static Task link(List<String> gauges, SplittableRandom random) {
    int relay = random.nextInt(Relays.RING.size());
    String gauge = gauges.get(random.nextInt(gauges.size()));
    var upstream =
        new SplittableRandom(Hashes.of(Hashes.of(relay, gauge), random.nextInt(UPSTREAMS)));
    return Task.invoke(
        Firm.agent(random),
        Relays.RING.get(relay).link,
        new Relays.Link(
            gauge,
            upstream.nextInt(Relays.RING.size()),
            gauges.get(Skew.pick(upstream, gauges.size()))));
  }
}
