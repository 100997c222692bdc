package dev.unpick.node.http;

import static java.util.Objects.requireNonNull;

import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.client.wire.ProblemDetails;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.Backlogs;
import dev.unpick.node.backup.BackupAgent;
import dev.unpick.node.replica.Groups;
import dev.unpick.node.replica.ReplicaStatus;
import dev.unpick.node.replica.WriteStages;
import dev.unpick.node.topology.NodeListing;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** What a node counts. No label names a principal, a row or an effect. Thread-safe. */
final class Metrics {
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Timer writes =
      timer("unpick.write.duration", "Saved writes, from receipt to answer");
  private final Timer reads = timer("unpick.read.duration", "Reads, from receipt to answer");
  private final Map<Problem, Counter> refusals = new EnumMap<>(Problem.class);
  private final Map<MultiGauge, ToLongFunction<ReplicaStatus>> replicaGauges =
      Map.of(
          gauge("leader", "1 if it leads its group"),
              it -> it.state() == ReplicaStatus.State.LEADER ? 1 : 0,
          gauge("healthy", "1 if it counts towards its group's majority"),
              it -> it.healthy() ? 1 : 0,
          gauge("forked", "1 if it waits for an operator to choose its group's history"),
              it -> it.state() == ReplicaStatus.State.FORKED ? 1 : 0,
          gauge("term", "Its Raft term"), ReplicaStatus::term,
          gauge("unapplied.entries", "Log entries that it holds and has not applied"),
              it -> it.lastIndex() - it.appliedIndex(),
          gauge("queued.commands", "Commands that wait for it"), ReplicaStatus::queuedCommands);
  private final BacklogGauges backlogGauges = new BacklogGauges(registry);
  private final Recorder writeMicros = new Recorder(2);
  private long secondStarted = System.nanoTime();
  private volatile ClusterStatus.Traffic lastSecond = new ClusterStatus.Traffic(0, 0, 0, List.of());

  Metrics() {
    new JvmMemoryMetrics().bindTo(registry);
    FunctionCounter.builder("process.cpu", this, _ -> cpuSeconds())
        .description("CPU time of all its threads")
        .baseUnit("seconds")
        .register(registry);
    for (Problem problem : Problem.values()) {
      refusals.put(
          problem,
          Counter.builder("unpick.refusals")
              .description("Refused reads and writes")
              .tag("problem", ProblemDetails.slug(problem))
              .register(registry));
    }
  }

  void watch(Groups groups) {
    var stages = new EnumMap<WriteStages.Stage, Timer>(WriteStages.Stage.class);
    for (WriteStages.Stage stage : WriteStages.Stage.values()) {
      String name = stage.name().toLowerCase(Locale.ROOT);
      stages.put(
          stage,
          timer(
              "unpick.write.stage", "Where writes spend their time in its leaders", "stage", name));
    }
    groups
        .vitals()
        .writeStages()
        .tell(
            (stage, nanos) ->
                requireNonNull(stages.get(stage)).record(nanos, TimeUnit.NANOSECONDS));
    Gauge.builder("unpick.throttled.principals", () -> groups.shares().throttled().size())
        .description("Principals that it holds back, since they delay the others")
        .register(registry);
    FunctionCounter.builder("unpick.dropped.lookups", groups, it -> it.vitals().droppedLookUps())
        .description("Messages with look-ups that its leaders came to too late")
        .register(registry);
    Gauge.builder("unpick.silent.peers", () -> groups.vitals().silentPeers().size())
        .description("Nodes that have gone silent in the last minute, and still are")
        .register(registry);
    FunctionCounter.builder("unpick.paused", groups, it -> it.vitals().pausedNanos() / 1e9)
        .description("For how long its process could not run")
        .baseUnit("seconds")
        .register(registry);
    FunctionCounter.builder(
            "unpick.repair.throttled", groups, it -> it.shares().repairsThrottledNanos() / 1e9)
        .description("For how long it has held repairs' jobs back, for live writes' sake")
        .baseUnit("seconds")
        .register(registry);
    Gauge.builder("unpick.log.write", () -> groups.vitals().writeNanos() / 1e9)
        .description("The quickest recent write to its logs, with the sync")
        .baseUnit("seconds")
        .register(registry);
    FunctionCounter.builder("unpick.proposed", groups, Groups::proposedBytes)
        .description("Log entries that its leaders have proposed")
        .baseUnit("bytes")
        .register(registry);
    Gauge.builder("unpick.disk.free", () -> groups.disk().freeBytes())
        .description("What is left on its data disk")
        .baseUnit("bytes")
        .register(registry);
    Gauge.builder("unpick.history", () -> groups.diskOutlook().historyBytes())
        .description("What its replicas' records and their index take")
        .baseUnit("bytes")
        .register(registry);
    Gauge.builder("unpick.disk.full.in", () -> secondsLeft(groups.diskOutlook()))
        .description("When history, rows and logs will have filled its disk")
        .baseUnit("seconds")
        .register(registry);
  }

  private static double secondsLeft(ClusterStatus.Disk disk) {
    return disk.fullInSeconds() == null ? Double.POSITIVE_INFINITY : disk.fullInSeconds();
  }

  void watch(Optional<ServedCertificate> certificate) {
    Gauge.builder(
            "unpick.certificate.remaining",
            () ->
                certificate
                    .map(it -> (double) it.remaining().toSeconds())
                    .orElse(Double.POSITIVE_INFINITY))
        .description("How long its certificate still lasts")
        .baseUnit("seconds")
        .register(registry);
  }

  /** A replica's series vanish with its node, so the other nodes say which groups there are. */
  void watch(Catalog catalog) {
    for (int group = Catalog.COORDINATOR; group <= catalog.partitionCount(); group++) {
      Gauge.builder("unpick.group.expected", () -> 1)
          .description("1 for each group of the cluster, wherever its replicas are")
          .tag("group", catalog.groupName(group))
          .register(registry);
    }
  }

  void watchNodes(Supplier<NodeListing> listing) {
    Gauge.builder(
            "unpick.topology.dead.nodes",
            () ->
                listing.get().list().nodes().stream()
                    .filter(it -> it.health().equals("dead"))
                    .count())
        .description("Nodes that have been silent for the grace time, and are not removed")
        .register(registry);
    Gauge.builder("unpick.topology.moves", () -> listing.get().list().moves().size())
        .description("Groups that the cluster is moving by itself")
        .register(registry);
    Gauge.builder(
            "unpick.upgrading",
            () -> Stream.ofNullable(listing.get().list().upgrade()).filter(it -> it.open()).count())
        .description("1 while an upgrade of Unpick is under way")
        .register(registry);
    Gauge.builder("unpick.topology.blocked", () -> listing.get().isBlocked() ? 1 : 0)
        .description("1 if replicas cannot be moved off dead or draining nodes")
        .register(registry);
  }

  void watchOidc(BooleanSupplier unreachable) {
    Gauge.builder("unpick.oidc.unreachable", () -> unreachable.getAsBoolean() ? 1 : 0)
        .description("1 while it cannot fetch the sign-on provider's keys")
        .register(registry);
  }

  void watchBackup(BackupAgent agent) {
    Gauge.builder("unpick.backup.lag", agent::lagSeconds)
        .description("How much a restore would lose now, where the coordinator leads")
        .baseUnit("seconds")
        .register(registry);
    Gauge.builder("unpick.restore.held", () -> agent.holdsEffects() ? 1 : 0)
        .description("1 while a restore holds outside effects, where the coordinator leads")
        .register(registry);
  }

  void watchDrill(BooleanSupplier running) {
    Gauge.builder("unpick.drilling", () -> running.getAsBoolean() ? 1 : 0)
        .description("1 while it warms its repair code up")
        .register(registry);
  }

  private static double cpuSeconds() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1e9;
  }

  private Timer timer(String name, String description, String... tags) {
    return Timer.builder(name)
        .tags(tags)
        .description(description)
        .serviceLevelObjectives(
            IntStream.of(2, 5, 10, 25, 50, 100, 250, 1000)
                .mapToObj(Duration::ofMillis)
                .toArray(Duration[]::new))
        .register(registry);
  }

  private MultiGauge gauge(String name, String description) {
    return MultiGauge.builder("unpick.replica." + name).description(description).register(registry);
  }

  void answered(Reply reply, long nanos) {
    switch (reply) {
      case Reply.Done _ -> {
        writes.record(nanos, TimeUnit.NANOSECONDS);
        writeMicros.recordValue(nanos / 1000);
      }
      case Reply.Refused refusal -> requireNonNull(refusals.get(refusal.problem())).increment();
      default -> reads.record(nanos, TimeUnit.NANOSECONDS);
    }
  }

  /** From one event loop, which must not wait for a scrape. */
  void nextSecond(List<String> throttled) {
    long now = System.nanoTime();
    Histogram micros = writeMicros.getIntervalHistogram();
    lastSecond =
        new ClusterStatus.Traffic(
            Math.round(micros.getTotalCount() * 1e9 / (now - secondStarted)),
            micros.getValueAtPercentile(50) / 1000.0,
            micros.getValueAtPercentile(99) / 1000.0,
            throttled);
    secondStarted = now;
  }

  ClusterStatus.Traffic lastSecond() {
    return lastSecond;
  }

  synchronized String scrape(
      List<ReplicaStatus> replicas, Backlogs backlogs, IntFunction<String> groupName) {
    backlogGauges.update(backlogs);
    replicaGauges.forEach(
        (gauge, value) ->
            gauge.register(
                replicas.stream()
                    .map(
                        it ->
                            MultiGauge.Row.of(
                                Tags.of("group", groupName.apply(it.group())),
                                value.applyAsLong(it)))
                    .toList(),
                true));
    return registry.scrape();
  }
}
