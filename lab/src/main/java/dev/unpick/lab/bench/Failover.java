package dev.unpick.lab.bench;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import dev.unpick.client.UnpickClient;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.local.LocalNode;
import dev.unpick.node.replica.GroupsConfig;
import dev.unpick.node.replica.ReplicaStatus;
import dev.unpick.storage.file.Folders;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What clients and an operator wait for when the busiest partition loses a process. */
@Command(
    name = "failover",
    description =
        "Kill and restart a busy leader under traffic, and time the outage and the start.")
final class Failover extends Scenario {
  private static final long DEFAULT_HISTORY = 20_000_000;
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final Duration POLL = Duration.ofMillis(20);
  private static final Duration SETTLING = Duration.ofSeconds(2);

  @Option(
      names = "--rounds",
      paramLabel = "N",
      description = "Of one kill and one planned restart. Default: ${DEFAULT-VALUE}.")
  private int rounds = 3;

  @Option(
      names = "--refill",
      description = "Also wipe a follower, and kill it when it has fetched half of the store.")
  private boolean refill;

  /**
   * One loss of the leader's process.
   *
   * @param gapMs the longest that the partition acknowledged nothing, until the process is back
   * @param returnGapMs the same from then on, while leadership returns to it
   * @param slowestMs of any write to any partition, from when it was due
   * @param readyS from starting the process until it reports itself ready
   * @param caughtUpS until it has also applied what the leader had by then
   * @param cpuS what the new process has used by then
   */
  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Outage(
      long gapMs,
      long returnGapMs,
      double slowestMs,
      double readyS,
      double caughtUpS,
      double cpuS) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  record Replicas(List<ReplicaStatus> replicas) {}

  @Override
  Figures measure(Terminal terminal) throws IOException {
    if (options.site.isElsewhere()) {
      throw new CommandFailure("This scenario cannot reach processes on --hosts.");
    }
    long history = Objects.requireNonNullElse(options.history, DEFAULT_HISTORY);
    var workload = new QuietWorkload(options.firm(), history, options.endMicros);
    if (saved != null) {
      saved.loadIfMissing(options.layout(), workload, terminal::progress);
      if (options.loadOnly) {
        return new Figures().put("load_s", saved.label().loadSeconds());
      }
    }
    try (var trial = new Trial(options.layout(), options.site, workload, terminal)) {
      if (saved == null) {
        trial.loadHistory(false);
      } else {
        trial.restore(saved);
      }
      Traffic traffic = trial.startCluster(options.rate);
      traffic.warmUp(options.rate, Duration.ofSeconds(options.warmUpSeconds), terminal::progress);
      var silences = new Silences();
      try (UnpickClient client = trial.bed().access().connect().connect();
          LoadGenerator live = traffic.startWatched(options.rate, silences::watching)) {
        new Course(trial.bed(), client, live, silences, terminal).run(trial.figures());
      }
      terminal.say("Not yet checked: " + trial.figures().timings());
      return trial.check(options.plant);
    }
  }

  /** The faults of one run, all aimed at the first partition of orders. */
  private final class Course {
    private final Testbed bed;
    private final UnpickClient client;
    private final LoadGenerator live;
    private final Silences silences;
    private final Terminal terminal;
    private final GroupSpec group;

    Course(
        Testbed bed,
        UnpickClient client,
        LoadGenerator live,
        Silences silences,
        Terminal terminal) {
      this.bed = bed;
      this.client = client;
      this.live = live;
      this.silences = silences;
      this.terminal = terminal;
      group = bed.cluster().groups().get(bed.catalog().serviceOrThrow("orders").firstPartition());
    }

    void run(Figures figures) {
      long storeBytes = bytesIn(folderOf(group.nodeNames().getFirst()).resolve("raft/snapshots"));
      figures.put("replica_bytes", storeBytes);
      LoadGenerator.park(SETTLING);
      var _ = silences.takeLongestMillis(group.number());
      long start = Span.nowMicros();
      LoadGenerator.park(SETTLING.multipliedBy(2));
      figures.put("undisturbed_gap_ms", silences.takeLongestMillis(group.number()));
      figures.put("live_p99_ms_before", live.latencies().percentileMillis(Span.since(start), 99));
      var kills = new ArrayList<Outage>();
      var stops = new ArrayList<Outage>();
      for (int round = 0; round < rounds; round++) {
        kills.add(loseLeader("kill -9", bed::kill));
        stops.add(loseLeader("planned restart", LocalNode::stop));
      }
      figures.put("kills", kills).put("planned_restarts", stops);
      figures.put("kill_gap_ms", longestGap(kills)).put("planned_gap_ms", longestGap(stops));
      figures.put("restart_s", kills.stream().mapToDouble(Outage::readyS).max().orElse(0));
      figures.put("restart_cpu_s", kills.stream().mapToDouble(Outage::cpuS).max().orElse(0));
      figures.put(
          "group_gaps_ms", IntStream.range(0, rounds).mapToObj(_ -> restartGroup()).toList());
      if (refill) {
        refill(storeBytes, figures);
      }
      figures.put("live_rate", live.latencies().writesPerSecond(Span.since(start)));
      figures.put("live_refusals", live.refusals());
    }

    private Outage loseLeader(String how, Consumer<LocalNode> end) {
      LocalNode node = bed.nodes().node(group.nodeNames().getFirst());
      await(() -> statusOf(node).state() == ReplicaStatus.State.LEADER);
      var _ = silences.takeLongestMillis(group.number());
      long ended = Span.nowMicros();
      end.accept(node);
      long started = Span.nowMicros();
      node.start();
      node.awaitReady(PATIENCE);
      double ready = Span.since(started).seconds();
      awaitCaughtUp(node);
      double caughtUp = Span.since(started).seconds();
      Duration cpu = node.process().flatMap(it -> it.info().totalCpuDuration()).orElseThrow();
      long gap = silences.takeLongestMillis(group.number());
      await(() -> statusOf(node).state() == ReplicaStatus.State.LEADER);
      LoadGenerator.park(SETTLING);
      var outage =
          new Outage(
              gap,
              silences.takeLongestMillis(group.number()),
              live.latencies().percentileMillis(Span.since(ended), 100),
              ready,
              caughtUp,
              cpu.toMillis() / 1000.0);
      terminal.say(how + ": " + outage);
      return outage;
    }

    /** Kills and starts all its replicas. Returns for how long it acknowledged nothing. */
    private long restartGroup() {
      List<LocalNode> nodes = group.nodeNames().stream().map(bed.nodes()::node).toList();
      var _ = silences.takeLongestMillis(group.number());
      nodes.parallelStream().forEach(bed::kill);
      nodes.forEach(LocalNode::start);
      nodes.forEach(node -> node.awaitReady(PATIENCE));
      LoadGenerator.park(SETTLING);
      return silences.takeLongestMillis(group.number());
    }

    private void refill(long storeBytes, Figures figures) {
      LocalNode node = bed.nodes().node(group.nodeNames().getLast());
      Path folder = folderOf(node.name());
      bed.kill(node);
      Folders.delete(folder);
      long start = Span.nowMicros();
      node.start();
      await(() -> bytesIn(folder.resolve("raft")) >= storeBytes / 2);
      bed.kill(node);
      figures.put("refill_until_kill_s", Span.since(start).seconds());
      figures.put("refill_bytes_at_kill", bytesIn(folder.resolve("raft")));
      long restarted = Span.nowMicros();
      node.start();
      awaitCaughtUp(node);
      figures.put("refill_after_kill_s", Span.since(restarted).seconds());
      figures.put("live_p99_ms_during", live.latencies().percentileMillis(Span.since(start), 99));
    }

    private void awaitCaughtUp(LocalNode node) {
      long target = survey().stream().mapToLong(ReplicaStatus::appliedIndex).max().orElseThrow();
      await(() -> statusOf(node).appliedIndex() >= target);
    }

    private ReplicaStatus statusOf(LocalNode node) {
      return survey().stream().filter(it -> it.node().equals(node.name())).findAny().orElseThrow();
    }

    private List<ReplicaStatus> survey() {
      String path = "/v1/admin/groups/" + group.number();
      return UnpickClient.await(
              client.call(bed.access().operatorToken(), "GET", path, null, Replicas.class))
          .replicas();
    }

    private Path folderOf(String node) {
      return GroupsConfig.replicaFolder(bed.cluster().nodeOrThrow(node).data(), group.number());
    }
  }

  private static long longestGap(List<Outage> outages) {
    return outages.stream().mapToLong(it -> Math.max(it.gapMs(), it.returnGapMs())).max().orElse(0);
  }

  /** What a running node removes meanwhile counts as empty. */
  private static long bytesIn(Path path) {
    File[] children = path.toFile().listFiles();
    return children == null
        ? path.toFile().length()
        : Arrays.stream(children).mapToLong(child -> bytesIn(child.toPath())).sum();
  }

  private static void await(BooleanSupplier condition) {
    long deadline = Span.starting(Span.nowMicros(), PATIENCE).toMicros();
    while (!condition.getAsBoolean()) {
      if (Span.nowMicros() > deadline) {
        throw new CommandFailure("The replica did not come back in time.");
      }
      LoadGenerator.park(POLL);
    }
  }
}
