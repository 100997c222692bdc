package dev.unpick.lab;

import dev.unpick.lab.postgres.PostgresCommand;
import picocli.CommandLine.Command;

/** {@code unpick lab}. */
@Command(
    name = "lab",
    description = "Benchmarks, fault runs and the simulator.",
    subcommands = {PostgresCommand.class})
public final class LabCommand {}
