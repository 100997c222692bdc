package dev.unpick.lab;

<<<<<<< Updated upstream
import dev.unpick.lab.postgres.PostgresCommand;
=======
import dev.unpick.lab.simulate.SimulateCommand;
>>>>>>> Stashed changes
import picocli.CommandLine.Command;

/** {@code unpick lab}. */
@Command(
    name = "lab",
    description = "Benchmarks, fault runs and the simulator.",
<<<<<<< Updated upstream
    subcommands = {PostgresCommand.class})
=======
    subcommands = {SimulateCommand.class})
>>>>>>> Stashed changes
public final class LabCommand {}
