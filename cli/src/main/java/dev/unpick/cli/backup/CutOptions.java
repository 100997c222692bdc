package dev.unpick.cli.backup;

import dev.unpick.backup.Backup;
import dev.unpick.backup.Cut;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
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

  @Option(
      names = "--commit-time",
      description = "Take --at as a commit time, and not by the nodes' clocks.")
  private boolean isCommitTime;

  @Option(
      names = "--side",
      paramLabel = "SIDE",
      description = "If a group had forked at that time: resumed, or left-out.")
  private Cut.@Nullable Side side;

  boolean areGiven() {
    return at != null || side != null || incarnation != null;
  }

  Cut of(Backup backup, Terminal terminal) {
    Cut cut = isCommitTime ? backup.cut(incarnation, at) : backup.cutByWall(incarnation, at);
    cut = side == null ? cut : cut.of(side);
    if (!cut.stragglers().isEmpty()) {
      terminal.warn(
          "The backup of the groups %s ends before %s, the earliest at %s. They were down or could not upload, and go back to where they end"
              .formatted(
                  Words.some(cut.stragglers().keySet().stream().map(String::valueOf).toList()),
                  cut.wallTime(),
                  cut.earliestWallTime()));
    }
    return cut;
  }
}
