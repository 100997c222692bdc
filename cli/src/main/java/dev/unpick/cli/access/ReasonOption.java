package dev.unpick.cli.access;

import picocli.CommandLine.Option;

/** Every order is recorded with its author and a reason. */
@SuppressWarnings("NullAway.Init") // Picocli sets what is required.
public final class ReasonOption {
  @Option(
      names = "--reason",
      required = true,
      paramLabel = "TEXT",
      description = "Why, for the record.")
  private String text;

  public String text() {
    return text;
  }
}
