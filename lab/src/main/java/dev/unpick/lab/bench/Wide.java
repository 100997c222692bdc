package dev.unpick.lab.bench;

import dev.unpick.lab.load.ClientGateway;
import dev.unpick.lab.load.Gateway;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.BadNight;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.node.local.StartCache;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.RepairText;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

/** What partitions cost when there are many, and most have nothing to do with the damage. */
@Command(
    name = "wide",
    description =
        "200 services with 1,000 partitions. One region has the night, and all have traffic.")
final class Wide extends Scenario {
  private static final int REGIONS = 40;
  private static final int PARTITIONS = 5;
  private static final int TINY_REPAIRS = 7;
  private static final int TINY_ACTIONS = 3;
  private static final Duration COOL_DOWN = Duration.ofSeconds(5);
  private static final Duration LONGEST_DRILL = Duration.ofMinutes(2);
  private static final Duration IDLE = Duration.ofSeconds(10);

  Wide() {
    options.regions = REGIONS;
    options.partitions = PARTITIONS;
  }

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    options.splits.putIfAbsent("orders", options.partitionsEach());
    Firm firm = options.firm();
    BadNight night = BadNight.scaled(firm.inOneRegion(), options.scale);
    Set<String> damaged = Layout.tidewell(Shape.COMPACT, 1).partitions().keySet();
    var workload =
        new NightWorkload(
            firm,
            night,
            span ->
                Schedule.all(
                    night.setUp(span),
                    firm.setUp(span).only(task -> !damaged.contains(task.write().service()))),
            night.ordinaryActionsIn(Objects.requireNonNullElse(options.history, 0L)),
            options.endMicros);
    Layout layout = options.layout();
    StartCache.prepare(terminal::progress);
    return repair(layout, workload, terminal).put("partitions", layout.catalog().partitionCount());
  }

  @Override
  void afterTraffic(Trial trial, Terminal terminal) {
    Testbed bed = trial.bed();
    if (!options.site.isElsewhere()) {
      terminal.progress("Leaving the cluster idle");
      trial.figures().put("idle_cores", idleCores(bed));
    }
    try (ClientGateway gateway = bed.gateway(1)) {
      List<Double> seconds =
          IntStream.range(0, TINY_REPAIRS)
              .mapToObj(number -> tinyRepair("stray-agent-" + number, gateway, trial, terminal))
              .sorted()
              .toList();
      trial
          .figures()
          .put("tiny_repair_s", seconds.get(TINY_REPAIRS / 2))
          .put("slowest_tiny_repair_s", seconds.getLast());
    }
  }

  /**
   * A node that has just started practises repairs for a while, and is not idle until that ends.
   */
  private static double idleCores(Testbed bed) {
    LoadGenerator.parkUntil(Span.starting(Span.nowMicros(), COOL_DOWN).toMicros());
    long deadline = Span.starting(Span.nowMicros(), LONGEST_DRILL).toMicros();
    while (NodeMetrics.anyDrills(bed) && Span.nowMicros() < deadline) {
      LoadGenerator.parkUntil(Span.starting(Span.nowMicros(), COOL_DOWN).toMicros());
    }
    long start = Span.nowMicros();
    Duration before = bed.nodesCpuTime();
    LoadGenerator.parkUntil(Span.starting(start, IDLE).toMicros());
    long millis = bed.nodesCpuTime().minus(before).toMillis();
    return Math.round(millis / Span.since(start).seconds() / 10) / 100.0;
  }

  /** Has an agent make a few writes, and returns the seconds that it takes to undo them. */
  private double tinyRepair(String agent, Gateway gateway, Trial trial, Terminal terminal) {
    Firm firm = options.firm();
    for (int number = 0; number < TINY_ACTIONS; number++) {
      if (gateway.perform(firm.strayNote(agent, number), "note-" + number).join()
          instanceof Gateway.Refused refusal) {
        throw new CommandFailure("A write of " + agent + " was refused: " + refusal.detail());
      }
    }
    var clock = new RepairClock(trial.bed().operator(), terminal, agent, options.endMicros, true);
    long repaired = RepairText.sum(clock.await(RepairView::settled), Tally::actionCount);
    trial.figures().error("wrong_tiny_repairs", repaired == TINY_ACTIONS ? 0 : 1);
    return clock.untilDone().seconds();
  }
}
