package dev.unpick.cli.backup;

import dev.unpick.backup.Backup;
import dev.unpick.backup.Cut;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Chooses one moment of a backup. */
final class CutOptions {
  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = "A time with its zone, or how long ago. Default: the latest.")
  private @Nullable Instant at;

  @Option(
      names = "--incarnation",
      paramLabel = "NAME",
      description = "Which of those that `backup list` shows, if several ran side by side.")
  private @Nullable String incarnation;

  boolean areGiven() {
    return at != null || incarnation != null;
  }

  Cut of(Backup backup) {
    return backup.cut(incarnation, at);
  }
}
