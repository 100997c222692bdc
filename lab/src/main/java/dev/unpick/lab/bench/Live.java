package dev.unpick.lab.bench;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.PeakSearch;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.postgres.PostgresReference;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import picocli.CommandLine.Command;

/** The live path alone, with no repair. */
@Command(
    name = "live",
    description = "The most writes a second at a p99 of 50 ms or less, beside PostgreSQL's.")
final class Live extends Scenario {
  private static final double P99_LIMIT_MILLIS = 50;
  private static final Duration STEP = Duration.ofSeconds(5);
  private static final int TRIES = 2;

  /**
   * One rate, held for one step.
   *
   * @param cpuUs what the nodes on this machine spent on each write, all replicas together
   */
  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Step(int rate, double p50Ms, double p99Ms, long refused, long cpuUs) {
    boolean passes() {
      return refused == 0 && p99Ms <= P99_LIMIT_MILLIS;
    }
  }

  @Override
  boolean takesSavedHistory() {
    return false;
  }

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    Figures figures = measureUnpick(terminal);
    if (!options.noReferences) {
      if (!options.site.isElsewhere()) {
        List<Step> steps = searchWithoutProvenance(terminal);
        figures.put("no_provenance_rate", peak(steps).rate()).put("no_provenance_steps", steps);
      }
      measurePostgres(figures, terminal);
    }
    return figures;
  }

  private void measurePostgres(Figures figures, Terminal terminal)
      throws IOException, InterruptedException {
    if (!PostgresReference.isInstalled()) {
      terminal.warn("PostgreSQL is not installed, so it has no rates.");
      figures.put("postgres_rate", null).put("sharded_postgres_rate", null);
      return;
    }
    Path folder = options.site.folder.toAbsolutePath().resolve("postgres-" + Span.nowMicros());
    int port = options.site.port;
    long ofOne = PostgresReference.tuned(1, STEP).peakRate(folder, port, terminal::say);
    var sharded = PostgresReference.shardedPeak(ofOne, STEP, folder, port, terminal::say);
    figures
        .put("postgres_rate", ofOne)
        .put("sharded_postgres_rate", sharded.rate())
        .put("sharded_postgres_primaries", sharded.primaries());
  }

  private Figures measureUnpick(Terminal terminal) throws IOException, InterruptedException {
    try (var trial = new Trial(options.layout(), options.site, workload(), terminal)) {
      trial.loadHistory(false);
      Traffic traffic = trial.startCluster(References.BURST_RATE);
      List<Step> steps = search(traffic, trial.bed(), terminal);
      Step peak = peak(steps);
      Figures figures = trial.figures().put("peak_rate", peak.rate()).put("steps", steps);
      figures.put("live_rate", peak.rate()).put("live_p99_ms_before", peak.p99Ms());
      // No repair runs here, so these have no value.
      Stream.of("repair_s", "blocked_s", "drained_s", "live_p99_ms_during")
          .forEach(name -> figures.put(name, null));
      Stream.of("actions_repaired", "executions", "decisions")
          .forEach(name -> figures.put(name, 0));
      traffic.reportRefusals(figures);
      return trial.check(options.plant);
    }
  }

  /** Nothing is checked, since the check reads the record. */
  private List<Step> searchWithoutProvenance(Terminal terminal) throws IOException {
    terminal.say("Again, on nodes that record nothing");
    Workload workload = workload();
    try (var bed = new Testbed(options.layout(), options.site)) {
      bed.load(workload.history(), false, terminal::progress);
      WithoutProvenance.start(bed.nodes(), bed.folder().resolve("classes"));
      bed.nodes().awaitReady(terminal::progress);
      try (var traffic = new Traffic(bed, workload.firm(), References.BURST_RATE)) {
        return search(traffic, bed, terminal);
      }
    }
  }

  private Workload workload() {
    return new QuietWorkload(options.firm(), Objects.requireNonNullElse(options.history, 0L));
  }

  private static Step peak(List<Step> steps) {
    return steps.stream()
        .filter(Step::passes)
        .max(Comparator.comparingInt(Step::rate))
        .orElse(new Step(0, 0, 0, 0, 0));
  }

  /** A rate may fail once, while code warms. */
  private List<Step> search(Traffic traffic, Testbed bed, Terminal terminal) {
    traffic.warmUp(options.rate, Duration.ofSeconds(options.warmUpSeconds), terminal::progress);
    var steps = new ArrayList<Step>();
    for (var search = PeakSearch.from(options.rate); !search.isOver(); ) {
      boolean held = false;
      for (int tries = 0; tries < TRIES && !held; tries++) {
        steps.add(hold((int) search.rate(), traffic, bed, terminal));
        held = steps.getLast().passes();
      }
      search.record(held);
    }
    return steps;
  }

  private static Step hold(int rate, Traffic traffic, Testbed bed, Terminal terminal) {
    Duration cpuBefore = cpu(bed);
    Span span = Span.starting(Span.nowMicros(), STEP);
    LoadGenerator sent = traffic.plainWrites(rate, span);
    var step =
        new Step(
            rate,
            sent.latencies().percentileMillis(span, 50),
            sent.latencies().percentileMillis(span, 99),
            sent.refusals().values().stream().mapToLong(Long::longValue).sum(),
            cpu(bed).minus(cpuBefore).toNanos() / 1000 / (rate * STEP.toSeconds()));
    terminal.say(
        "%s writes a second: p50 %s ms, p99 %s ms, %d refused, %d µs of CPU a write"
            .formatted(
                Words.number(rate), step.p50Ms(), step.p99Ms(), step.refused(), step.cpuUs()));
    return step;
  }

  private static Duration cpu(Testbed bed) {
    return bed.nodes().nodes().stream()
        .flatMap(
            node -> node.process().flatMap(process -> process.info().totalCpuDuration()).stream())
        .reduce(Duration.ZERO, Duration::plus);
  }
}
