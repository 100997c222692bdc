package dev.unpick.lab.bench;

import dev.unpick.lab.load.Latencies;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.terminal.RepairText;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run of a workload, step by step: load its history, start the cluster and the traffic, revoke
 * and repair, then stop and check. Scenarios and the demo call the steps and add their own.
 */
public final class Trial implements AutoCloseable {
  private static final Duration BEFORE = Duration.ofSeconds(5);
  private static final Duration LEAD_IN = Duration.ofSeconds(3);
  private static final Duration AFTER = Duration.ofSeconds(2);

  /** A million mails take many minutes, in which traffic would only fill the disk. */
  private static final Duration TRAFFIC_WHILE_DRAINING = Duration.ofMinutes(1);

  private final Testbed bed;
  private final Workload workload;
  private final boolean measuresMemory;
  private final Terminal terminal;
  private final Figures figures = new Figures();
  private final Memory memory;
  private @Nullable Traffic traffic;
  private @Nullable LoadGenerator live;
  private @Nullable StatusWatch statuses;
  private @Nullable Meters meters;
  private @Nullable MirrorWatch mirror;
  private @Nullable Senders senders;
  private long liveSinceMicros;
  private long trafficEndMicros;
  private boolean right;

  public Trial(Layout layout, SiteOptions site, Workload workload, Terminal terminal)
      throws IOException {
    this.bed = new Testbed(layout, site);
    this.memory = new Memory(bed);
    this.workload = workload;
    this.measuresMemory = !site.isElsewhere();
    this.terminal = terminal;
    Checker.ERRORS.forEach(name -> figures.error(name, 0));
    figures.put("processes", bed.cluster().nodes().size());
  }

  public Testbed bed() {
    return bed;
  }

  public Figures figures() {
    return figures;
  }

  /** See {@link Testbed#load}. */
  public void loadHistory(boolean overSockets) throws IOException {
    long start = Span.nowMicros();
    figures.put("history_refusals", bed.load(workload.history(), overSockets, terminal::progress));
    figures.put("load_s", Span.since(start).seconds());
    measureHistory();
  }

  void restore(SavedHistory saved) throws IOException {
    bed.restore(saved);
    figures.put("history_refusals", saved.label().refusals());
    figures.put("load_s", saved.label().loadSeconds());
    measureHistory();
  }

  private void measureHistory() throws IOException {
    try (var stores = new Stores(bed)) {
      long actions = stores.actionCount();
      figures.put("history_actions", actions).put("bytes_per_action", stores.bytes() / actions);
      workload.describeLoaded(bed.catalog(), stores.all(), figures);
    }
    // The loader's heap is garbage now, and the nodes can use the memory.
    System.gc();
  }

  /** Adds what only benchmarks measure of a repair. Call it between the load and the start. */
  Meters meter(boolean withKills) {
    meters = new Meters(bed, workload, withKills);
    return meters;
  }

  /** Other machines will send their shares of the traffic. Call it before the start. */
  void sendWith(Senders all) throws IOException {
    all.announce(bed.folder(), terminal);
    senders = all;
  }

  /** Starts the nodes and the clients, for traffic up to a rate. */
  public Traffic startCluster(int peakRate) {
    long start = Span.nowMicros();
    bed.start(terminal);
    figures.put("ready_s", Span.since(start).seconds());
    traffic = new Traffic(bed, workload.firm(), peakRate);
    if (senders != null) {
      traffic.shareAmong(senders.count());
    }
    return traffic;
  }

  void mirrorTo(String url) throws IOException {
    mirror = new MirrorWatch(bed, url, figures);
  }

  /** Returns once traffic has run for long enough to know its latency before the repair. */
  public void startTraffic(int rate, Duration warmUp) {
    long start = Span.nowMicros();
    traffic().warmUp(rate, warmUp, terminal::progress);
    figures.put("warm_up_s", Span.since(start).seconds());
    liveSinceMicros = Span.nowMicros();
    live = traffic().start(workload, rate);
    if (meters != null) {
      meters.trafficStarts(live, rate);
    }
    LoadGenerator.parkUntil(Span.starting(liveSinceMicros, LEAD_IN).toMicros());
    withMeters(Meters::baselineStarts);
    LoadGenerator.parkUntil(Span.starting(Span.nowMicros(), BEFORE).toMicros());
  }

  public RepairClock revoke(boolean apply) {
    withMeters(Meters::repairStarts);
    var clock = new RepairClock(bed.operator(), terminal, workload.sinceMicros(), apply);
    statuses = new StatusWatch(bed.inspector(), clock.view().id(), bed.catalog());
    return clock;
  }

  void awaitDone(RepairClock clock) {
    clock.await(RepairClock::isDone);
    withMeters(running -> running.repairIsDone(clock.untilDone()));
  }

  /** Of the live writes that were due in a span, were not aimed at damaged rows, and have ended. */
  double longestWriteMillis(Span span) {
    return latencies().percentileMillis(span, 100);
  }

  long trafficEndMicros() {
    return trafficEndMicros;
  }

  Latencies latencies() {
    return Objects.requireNonNull(live).latencies();
  }

  /** Waits for the providers, stops the traffic, and notes the repair's figures. */
  public void finishRepair(RepairClock clock) throws IOException, InterruptedException {
    long deadline = Span.starting(Span.nowMicros(), TRAFFIC_WHILE_DRAINING).toMicros();
    clock.await(
        view -> view.settled() || (RepairClock.isDone(view) && Span.nowMicros() > deadline));
    long end = Span.starting(Span.nowMicros(), AFTER).toMicros();
    withMeters(Meters::awaitRest);
    LoadGenerator.parkUntil(end);
    Span whole = Span.since(liveSinceMicros);
    trafficEndMicros = whole.toMicros();
    LoadGenerator generator = Objects.requireNonNull(live);
    if (senders != null) {
      senders.askToStop(terminal);
    }
    generator.close();
    RepairView repair = clock.await(RepairView::settled);
    if (senders != null) {
      senders.collect(bed.folder(), traffic(), generator, terminal);
    }
    figures
        .put("repair_s", clock.untilDone().seconds())
        .put("blocked_s", clock.untilBlocked().seconds())
        .put("drained_s", clock.untilDrained().seconds())
        .put("actions_repaired", RepairText.sum(repair, Tally::actionCount))
        .put("executions", RepairText.sum(repair, Tally::executions))
        .put("repair_messages", RepairText.sum(repair, Trial::messageCount))
        .put("fences", repair.fences())
        .put("repair_series", clock.series());
    withMeters(finished -> finished.report(RepairText.sum(repair, Tally::actionCount), figures));
    reportLatency(generator, clock.untilDone(), whole);
    List<DecisionGroup> groups = bed.inspector().decisionGroups(DecisionFilter.OPEN);
    figures
        .put("decisions", groups.stream().mapToLong(DecisionGroup::count).sum())
        .put("decision_groups", groups.size())
        .put(
            "decisions_by_group",
            groups.stream().map(one -> one.count() + " " + one.id()).toList());
    workload.describe(bed.repairs(), bed.catalog(), figures);
    terminal.progress("Reading the repair's listings");
    Objects.requireNonNull(statuses).finish(figures);
    if (mirror != null) {
      mirror.finish(clock.untilDone(), figures);
    }
  }

  /** Stops the cluster and checks its stores and what the stand-ins got. */
  public Figures check(@Nullable PlantedFault fault) throws IOException {
    long start = Span.nowMicros();
    if (measuresMemory) {
      memory.report(figures);
    }
    figures.error(Figures.UNSERVED, traffic().unserved());
    traffic().close();
    var checker = new Checker(bed, terminal);
    checker.check(traffic().acknowledgements(), fault, figures);
    try (var stores = new Stores(bed)) {
      workload.check(bed.catalog(), stores.all(), figures, terminal::warn);
      withMeters(
          finished ->
              finished.check(stores.all(), checker.repairs(), fault, figures, terminal::warn));
    }
    right = figures.exitCode() == 0 || fault != null;
    return figures.put("check_s", Span.since(start).seconds());
  }

  @Override
  public void close() {
    memory.close();
    withMeters(Meters::close);
    if (mirror != null) {
      mirror.close();
    }
    if (statuses != null) {
      statuses.close();
    }
    if (live != null) {
      live.abandon();
    }
    if (traffic != null) {
      traffic.close();
    }
    if (!right) {
      bed.keepForInspection();
      terminal.warn("The stores and logs of this run are in " + bed.folder());
    }
    bed.close();
  }

  private void reportLatency(LoadGenerator generator, Span during, Span whole) {
    Latencies latencies = generator.latencies();
    Span before = Span.ending(during.fromMicros(), BEFORE);
    figures
        .put("live_rate", latencies.writesPerSecond(during))
        .put("live_rate_before", latencies.writesPerSecond(before))
        .put("live_p50_ms_before", latencies.percentileMillis(before, 50))
        .put("live_p99_ms_before", latencies.percentileMillis(before, 99))
        .put("live_p99_ms_during", latencies.percentileMillis(during, 99))
        .put("near_damage_p99_ms", latencies.nearDamagePercentileMillis(during, 99))
        .put("least_second_share", latencies.leastSecondShare(during))
        .put("live_refusals", traffic().refusals(generator))
        .put("latency_series", latencies.series(whole, during.fromMicros()));
    traffic().reportRefusals(figures);
  }

  private void withMeters(Consumer<Meters> step) {
    if (meters != null) {
      step.accept(meters);
    }
  }

  private static long messageCount(Tally tally) {
    return tally.messages().values().stream().mapToLong(Long::longValue).sum();
  }

  private Traffic traffic() {
    return Objects.requireNonNull(traffic, "The cluster has not been started");
  }
}
