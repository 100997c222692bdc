package dev.unpick.lab.bench;

import dev.unpick.client.wire.NodeList;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;

/** What live writes feel of {@code unpick upgrade}. */
@Command(
    name = "upgrade",
    description =
        "Switch every node to another build under traffic, and then repair the night on that.")
final class UpgradeScenario extends Scenario {
  private static final Duration POLL = Duration.ofMillis(200);

  /** For the backlog, and the cold code. */
  private static final Duration AFTERWARDS = Duration.ofSeconds(20);

  @Override
  boolean takesSavedHistory() {
    return false;
  }

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    if (options.site.isElsewhere()) {
      throw new CommandFailure("This scenario cannot install a build on --hosts.");
    }
    try (var trial =
        new Trial(options.layout(), options.site, Night.workload(options, 0), terminal)) {
      trial.loadHistory(false);
      NextBuild next = NextBuild.install(trial.bed());
      trial.meter(true);
      trial.startCluster(options.rate);
      trial.startTraffic(options.rate, Duration.ofSeconds(options.warmUpSeconds));
      long start = Span.nowMicros();
      next.order(trial.bed().operator());
      awaitEnd(trial, start, terminal);
      trial.figures().put("upgrade_s", Span.since(start).seconds());
      LoadGenerator.park(AFTERWARDS);
      Span upgrade = Span.since(start);
      RepairClock clock = revoke(trial);
      trial.awaitDone(clock);
      trial.finishRepair(clock);
      trial.figures().put("longest_write_ms", trial.longestWriteMillis(upgrade));
      return trial.check(options.plant);
    }
  }

  private void awaitEnd(Trial trial, long startMicros, Terminal terminal) {
    for (; Span.since(startMicros).seconds() < options.giveUpSeconds; LoadGenerator.park(POLL)) {
      NodeList.Upgrade upgrade = NextBuild.progress(trial.bed().operator());
      if (upgrade == null) {
        continue;
      }
      terminal.progress(upgrade.text());
      if (upgrade.stage().equals("done")) {
        return;
      }
      if (!upgrade.open()) {
        throw new CommandFailure(upgrade.text());
      }
    }
    throw new CommandFailure("The upgrade has not ended in time.");
  }
}
