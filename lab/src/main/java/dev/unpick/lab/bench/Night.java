package dev.unpick.lab.bench;

import dev.unpick.lab.tidewell.BadNight;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The main job. */
@Command(
    name = "night",
    description =
        "90,000 order lines rewritten over six hours, and a bad tariff with 200,000 readers.")
final class Night extends Scenario {
  static final long DEFAULT_HISTORY = 100_000_000;

  @Option(names = "--replay-only", description = "Only time the full replay. No cluster runs.")
  boolean replayOnly;

  static NightWorkload workload(BenchOptions options, long defaultHistory) {
    Firm firm = options.firm();
    BadNight night = BadNight.scaled(firm, options.scale);
    long ordinary =
        night.ordinaryActionsIn(Objects.requireNonNullElse(options.history, defaultHistory));
    return new NightWorkload(firm, night, ordinary, options.endMicros);
  }

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    NightWorkload workload = workload(options, DEFAULT_HISTORY);
    Layout layout = options.layout();
    Figures figures = replayOnly ? new Figures() : repair(layout, workload, terminal);
    return withFullReplay(figures, layout, workload, terminal);
  }
}
