package dev.unpick.lab;

import dev.unpick.lab.bench.BenchCommand;
import dev.unpick.lab.bench.Sender;
import dev.unpick.lab.demo.DemoCommand;
import dev.unpick.lab.faults.FaultsCommand;
import dev.unpick.lab.postgres.PostgresCommand;
import dev.unpick.lab.simulate.SimulateCommand;
import dev.unpick.terminal.CommandProvider;
import java.util.List;
import picocli.CommandLine.Command;

/** {@code unpick lab}. */
@Command(
    name = "lab",
    description = "Benchmarks, fault runs and the simulator.",
    subcommands = {
      BenchCommand.class,
      Sender.class,
      FaultsCommand.class,
      SimulateCommand.class,
      PostgresCommand.class
    })
public final class LabCommand implements CommandProvider {
  @Override
  public List<Class<?>> commands() {
    return List.of(DemoCommand.class, LabCommand.class);
  }
}
