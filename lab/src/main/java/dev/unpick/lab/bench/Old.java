package dev.unpick.lab.bench;

import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.BadNight;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.terminal.RepairText;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Whether a repair's cost follows the closure, and not the history that has piled up since. */
@Command(
    name = "old",
    description = "The night, 29 days back, with cold caches, under much unrelated history.")
final class Old extends Scenario {
  private static final Duration AGE = Duration.ofDays(29);

  @Option(names = "--uuid-keys", description = "Give the history UUIDs as idempotency keys.")
  private boolean uuidKeys;

  @Option(names = "--no-verify", description = "Do not time `unpick verify`.")
  private boolean noVerify;

  @Override
  String recipeName() {
    return uuidKeys ? "old with UUID keys" : "old";
  }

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
          .put("small_history_second_repair_s", small.number("second_repair_s"))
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
    return repair(options.layout(), uuidKeys ? workload.withUuidKeys() : workload, terminal);
  }

  /** The second repair meets the counters that the first has moved. */
  @Override
  void afterRepair(Trial trial, RepairClock night, Terminal terminal)
      throws IOException, InterruptedException {
    Testbed bed = trial.bed();
    if (!noVerify) {
      terminal.progress("Verifying");
      VerifyTimer.timeLive(bed, night.view().id(), trial.figures());
    }
    var second = new RepairClock(bed.operator(), terminal, NightWorkload.SECOND_AGENT, 0, true);
    RepairView repair = second.await(RepairView::settled);
    trial
        .figures()
        .put("second_repair_s", second.untilDone().seconds())
        .put("second_actions_repaired", RepairText.sum(repair, Tally::actionCount));
  }

  @Override
  void afterLoading(Testbed bed) throws IOException, InterruptedException {
    for (GroupSpec group : bed.cluster().groups()) {
      // The replicas' files are links to the same data.
      FileCache.evict(bed.storeFolders(group).getFirst());
    }
  }
}
