package dev.unpick.cli.repair;

import picocli.CommandLine.Option;

/** Every order is recorded with its author and a reason. */
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
final class ReasonOption {
  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "Why, for the record.")
  String text;
}
