package dev.unpick.lab.bench;

import dev.unpick.lab.tpcc.CorruptPrices;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import picocli.CommandLine.Command;

/** A repair of wide actions, on a schema that was not designed for it. */
@Command(
    name = "tpcc",
    description = "Corrupt item prices under TPC-C's traffic, with a closure of over 300,000.")
final class TpccScenario extends Scenario {
  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    return repair(new CorruptPrices(), terminal);
  }
}
