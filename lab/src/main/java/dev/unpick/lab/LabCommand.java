package dev.unpick.lab;

import picocli.CommandLine.Command;

/** {@code unpick lab}. */
@Command(
    name = "lab",
    description = "Benchmarks, fault runs and the simulator.",
    subcommands = {})
public final class LabCommand {}
