package dev.unpick.cli.backup;

import dev.unpick.backup.Backup;
import dev.unpick.backup.Cut;
import dev.unpick.terminal.Terminal;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Chooses one moment of a backup. */
final class CutOptions {
  private static final long USUAL_LAG_SECONDS = 15;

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

  @Option(
      names = "--commit-time",
      description = "Take --at as a commit time, and not by the nodes' clocks.")
  private boolean isCommitTime;

  boolean areGiven() {
    return at != null || incarnation != null;
  }

  Cut of(Backup backup, Terminal terminal) {
    Cut cut = isCommitTime ? backup.cut(incarnation, at) : backup.cutByWall(incarnation, at);
    long seconds = at == null ? cut.shortfall().toSeconds() : 0;
    if (seconds >= USUAL_LAG_SECONDS) {
      terminal.warn(
          "Some groups were backed up for %d s after %s, the last time that all were. A restore loses that work"
              .formatted(seconds, cut.wallTime()));
    }
    return cut;
  }
}
