package dev.unpick.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.control.ControlCodec;
import dev.unpick.core.link.Envelope;
import dev.unpick.core.link.Frame;
import dev.unpick.lab.apps.BenchApp;
import dev.unpick.lab.load.Task;
import dev.unpick.lab.simulate.WorkMeter;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.lab.tpcc.CorruptPrices;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.testkit.Conditions;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.Timeline;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Repairs a small copy of each benchmark in memory, and bounds its work for each repaired action.
 * The counts are the same in every run. Each bound is about half above its count, so lower it when
 * the engine improves.
 */
final class ScenarioWorkTest {
  private final BenchOptions options = new BenchOptions();
  private final Set<Position> frontiers = new HashSet<>();
  private long visited;
  private long requests;

  /** Whether the review of decisions counts too, which otherwise may or may not have begun. */
  private boolean withAftermath;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          # scenario, scale, least actions, visits, executions, store calls, log bytes, rounds
          night,      0.005, 1500, 1.5, 1.1,  18,  750, 0.008
          queue,      0.02,  1800, 1.5, 1.5,  26, 1050, 0.004
          fan-in,     0.005, 2700, 1.5, 1.5,  13,  500, 0.003
          look-ups,   0.005, 1700, 8.0, 7.9,  89, 3190, 0.025
          chain,      0.01,  3600, 4.6, 6.1,  35, 1850, 0.012
          exchange,   0.02,   700, 2.1, 1.1,  37, 1360, 0.016
          insurer,    0.01,  2000, 3.9, 1.5,  37, 2510, 0.005
          arena,      0.01,  3200, 5.7, 4.6,  74, 4860, 0.014
          factory,    0.004, 1200, 4.5, 1.4,  33, 1210, 0.011
          forum,      0.004, 1500, 1.5, 1.5,  24, 2300, 0.008
          tpcc,       0.004, 1200, 1.5, 1.5,  32, 1730, 0.009
          """)
  void aRepairedActionCostsAtMost(
      String scenario,
      double scale,
      int leastActions,
      double visits,
      double executions,
      double operations,
      double logBytes,
      double rounds) {
    Cost cost = repair(scenario, scale);

    assertThat(cost)
        .satisfies(
            it -> assertThat(it.actions).isGreaterThanOrEqualTo(leastActions),
            it -> assertThat(it.visits).isBetween(1.0, visits),
            it -> assertThat(it.executions).isPositive().isLessThanOrEqualTo(executions),
            it -> assertThat(it.operations).isLessThanOrEqualTo(operations),
            it -> assertThat(it.logBytes).isLessThanOrEqualTo(logBytes),
            it -> assertThat(it.rounds).isPositive().isLessThanOrEqualTo(rounds));
  }

  /** A partition has one thread, so what that does for each action bounds a large repair. */
  @Test
  void aPartitionsThreadDoesAsLittleForEachActionOfARepairEightTimesAsLarge() {
    withAftermath = true;
    Cost small = repair("night", 0.01);
    Cost large = repair("night", 0.08);

    assertThat(large.actions).isGreaterThan(7 * small.actions);
    assertThat(large.threadReads).isLessThanOrEqualTo(1.1 * small.threadReads);
    assertThat(large.logBytes).isLessThanOrEqualTo(1.1 * small.logBytes);
  }

  private record Cost(
      double actions,
      double visits,
      double executions,
      double operations,
      double threadReads,
      double logBytes,
      double rounds) {}

  private Cost repair(String scenario, double scale) {
    options.scale = scale;
    options.seed = 1;
    options.history = 0L;
    options.partitions = 2;
    options.endMicros = Timeline.START_MICROS + TimeUnit.DAYS.toMicros(1);
    frontiers.clear();
    visited = 0;
    Cost cost = repair(scenario);
    System.out.println(scenario + ": " + cost);
    return cost;
  }

  private Cost repair(String scenario) {
    return switch (scenario) {
      case "night" -> repair(options.layout(), Night.workload(options, 0));
      case "chain" -> repair(RelayWorkload.layout(options), Chain.workload(options));
      case "look-ups" -> repair(RelayWorkload.layout(options, 2), LookUps.workload(options));
      case "queue" -> repair(new DrainedQueue());
      case "fan-in" -> repair(new FanIn());
      case "tpcc" -> repair(new CorruptPrices());
      default -> repair(AppScenario.find(scenario));
    };
  }

  private Cost repair(BenchApp app) {
    var workload = new AppWorkload(app, options);
    return repair(workload.layout(), workload);
  }

  private Cost repair(Layout layout, Workload workload) {
    var catalog = new Catalog();
    // The other scenarios have Tidewell only for its live traffic.
    Set<String> idle =
        workload instanceof NightWorkload ? Set.of() : options.layout().partitions().keySet();
    layout.services().stream()
        .filter(it -> !idle.contains(it.name()))
        .forEach(it -> catalog.add(it, layout.partitions().getOrDefault(it.name(), 1)));
    var meter = new WorkMeter(catalog);
    MemoryCluster cluster = meter.unpick().cluster();
    workload.history().forEach(phase -> play(phase, idle, cluster));
    cluster.network().setTap(this::noteFrontier);
    cluster.setConditions(
        new Conditions() {
          @Override
          public void visited(int group, int visits) {
            visited += visits;
          }
        });

    WorkMeter.Work work = meter.revoke(Firm.PRICING_AGENT, workload.sinceMicros());
    if (withAftermath) {
      cluster.settle();
      work = meter.work();
    }

    List<Tally> tallies =
        meter.repair().partitions().stream().map(RepairView.Share::tally).toList();
    double actions = (double) tallies.stream().mapToLong(Tally::actionCount).sum();
    return new Cost(
        actions,
        visited / actions,
        tallies.stream().mapToLong(Tally::executions).sum() / actions,
        work.operations() / actions,
        work.threadReads() / actions,
        work.logBytes() / actions,
        frontiers.size() / actions);
  }

  private void noteFrontier(int from, int to, byte[] message) {
    for (Frame frame : Envelope.CODEC.decode(message).frames()) {
      if (from == Catalog.COORDINATOR && frame instanceof Frame.Control control) {
        ControlCodec.DIRECTIVE
            .decode(control.bytes())
            .drafts()
            .forEach(drive -> frontiers.add(drive.frontier()));
      }
    }
  }

  /** The tasks of one gap are sent together. */
  private void play(Phase phase, Set<String> idle, MemoryCluster cluster) {
    long from = phase.span().fromMicros();
    long gap = TimeUnit.MICROSECONDS.convert(phase.gap());
    var rounds = new TreeMap<Long, List<Task>>();
    phase
        .schedule()
        .between(
            from,
            phase.span().toMicros(),
            (due, task) ->
                rounds.computeIfAbsent(due - (due - from) % gap, _ -> new ArrayList<>()).add(task));
    Timeline timeline = cluster.timeline();
    var gateway = new MachineGateway(cluster.catalog(), number -> cluster.group(number)::submit);
    rounds.forEach(
        (at, tasks) -> {
          timeline.jump(Duration.of(Math.max(0, at - timeline.now()), ChronoUnit.MICROS));
          var answered =
              CompletableFuture.allOf(
                  tasks.stream()
                      .filter(task -> !idle.contains(task.write().service()))
                      .map(task -> gateway.perform(task, "h." + requests++))
                      .toArray(CompletableFuture<?>[]::new));
          assertThat(timeline.runUntil(answered::isDone, Duration.ofMinutes(1))).isTrue();
          timeline.runFor(Duration.ofMillis(10));
        });
  }
}
