package dev.unpick.lab.bench;

import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.BadNight;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import picocli.CommandLine.Command;

/** Whether a repair's cost follows the closure, and not the history that has piled up since. */
@Command(
    name = "old",
    description = "The night, 29 days back, with cold caches, under much unrelated history.")
final class Old extends Scenario {
  private static final Duration AGE = Duration.ofDays(29);

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    Figures figures =
        repairUnder(Objects.requireNonNullElse(options.history, Night.DEFAULT_HISTORY), terminal);
    if (wantsReferences()) {
      terminal.say("The same again, without the unrelated history");
      saved = null;
      Figures small = repairUnder(0, terminal);
      figures
          .withErrorsOf(small)
          .put("small_history_repair_s", small.number("repair_s"))
          .put("small_history_actions", (long) small.number("history_actions"));
    }
    return figures;
  }

  private Figures repairUnder(long history, Terminal terminal)
      throws IOException, InterruptedException {
    Firm firm = options.firm();
    BadNight night = BadNight.scaled(firm, options.scale);
    long now = options.endMicros;
    var workload =
        new NightWorkload(firm, night, 0, Span.ending(now, AGE).fromMicros())
            .followedBy(night.ordinaryActionsIn(history), now);
    return repair(options.layout(), workload, terminal);
  }

  @Override
  void afterLoading(Testbed bed) throws IOException, InterruptedException {
    for (GroupSpec group : bed.cluster().groups()) {
      // The replicas' files are links to the same data.
      FileCache.evict(bed.storeFolders(group).getFirst());
    }
  }
}
