package dev.unpick.lab.bench;

import dev.unpick.lab.load.Task;
import dev.unpick.lab.tidewell.Everyday;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import picocli.CommandLine.Command;

/** Whether work stays linear when many bad writes each have many readers. */
@Command(
    name = "fan-out",
    description =
        "1,000 bad versions of one row with 2 million readers, and a counter with 100,000 bad adds"
            + " and as many guards.")
final class FanOut extends Scenario {
  private static final int VERSIONS = 1000;
  private static final int READERS = 2_000_000;
  private static final int ADDS = 100_000;
  private static final int LIVE_READERS_PER_SECOND = 200;

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    var workload = new RelayWorkload(options);
    Firm firm = workload.firm();
    var readers = new Everyday(firm, "readers");
    var one = new Relays.Amount(RelayWorkload.GAUGE, 1);
    Relays.Relay relay = RelayWorkload.FIRST;
    workload
        .with(VERSIONS, (version, _) -> firm.spoilTariff(900 + version))
        .with(options.scaled(READERS), (_, random) -> readers.readBadTariff(random))
        .with(options.scaled(ADDS), (_, _) -> Task.invoke(Firm.PRICING_AGENT, relay.add, one))
        .with(options.scaled(ADDS), (_, random) -> Task.invoke(Firm.agent(random), relay.take, one))
        .thenLive(LIVE_READERS_PER_SECOND, readers::readBadTariff);
    return repair(RelayWorkload.layout(options), workload, terminal);
  }
}
