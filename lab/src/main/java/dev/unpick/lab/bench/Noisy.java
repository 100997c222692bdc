package dev.unpick.lab.bench;

import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import dev.unpick.node.local.LocalNode;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What a runaway agent, and then a slow machine, cost everybody else. */
@Command(
    name = "noisy",
    description = "One principal floods the cluster. Then one node runs a tenth of the time.")
final class Noisy extends Scenario {
  private static final Duration STOPPED = Duration.ofMillis(180);
  private static final Duration RUNNING = Duration.ofMillis(20);

  @Option(
      names = "--for",
      paramLabel = "S",
      description =
          "How long each fault lasts before it is measured, and then is. Default:"
              + " ${DEFAULT-VALUE}.")
  private int seconds = 10;

  @Override
  boolean takesSavedHistory() {
    return false;
  }

  @Override
  Figures measure(Terminal terminal) throws IOException {
    if (options.site.isElsewhere() || options.shape().processPerReplica()) {
      throw new CommandFailure("noisy runs on this machine, in the shape shared or compact.");
    }
    BenchOptions.require(seconds >= 1, "--for must be 1 or more");
    var workload =
        new QuietWorkload(options.firm(), Objects.requireNonNullElse(options.history, 0L));
    try (var trial = new Trial(options.layout(), options.site, workload, terminal)) {
      trial.loadHistory(false);
      Traffic traffic = trial.startCluster(options.rate);
      traffic.warmUp(options.rate, Duration.ofSeconds(options.warmUpSeconds), terminal::progress);
      LoadGenerator live = traffic.startWatched(options.rate, UnaryOperator.identity());
      var spans = new LinkedHashMap<String, Span>();
      try (live) {
        terminal.progress("Nothing is wrong");
        spans.put("quiet", LoadGenerator.pause(Duration.ofSeconds(seconds)));
        terminal.progress("One principal floods the cluster");
        try (var flood = new Flood(trial.bed(), workload.firm(), traffic.acknowledgements())) {
          spans.put("flood", watch(flood, trial));
        }
        terminal.progress("One node runs a tenth of the time");
        spans.put("slow_node", slowOneNode(trial));
      }
      spans.forEach((name, span) -> report(name, span, live, trial.figures()));
      trial.figures().put("live_refusals", live.refusals());
      terminal.say("Not yet checked: " + trial.figures().timings());
      return trial.check(options.plant);
    }
  }

  private Span watch(Flood flood, Trial trial) {
    var _ = LoadGenerator.pause(Duration.ofSeconds(seconds));
    Span measured = LoadGenerator.pause(Duration.ofSeconds(seconds));
    long asked = Span.nowMicros();
    List<String> throttled =
        status(trial.bed()).nodes().stream()
            .map(ClusterStatus.Node::traffic)
            .filter(Objects::nonNull)
            .flatMap(traffic -> traffic.throttled().stream())
            .distinct()
            .toList();
    trial
        .figures()
        .put("flood_status_s", Span.since(asked).seconds())
        .put("flood_rate", flood.writesPerSecond(measured))
        .put("throttled", throttled);
    return measured;
  }

  /** It is the one that leads the busiest partition. */
  private Span slowOneNode(Trial trial) {
    Testbed bed = trial.bed();
    LocalNode node = bed.leaderOf(bed.catalog().serviceOrThrow("orders").firstPartition());
    Duration length = Duration.ofSeconds(seconds);
    Span measured = Span.starting(Span.starting(Span.nowMicros(), length).toMicros(), length);
    // Longer, so that the last writes that count do not meet a node that is well again.
    while (Span.nowMicros() < Span.starting(measured.toMicros(), STOPPED).toMicros()) {
      node.pause();
      var _ = LoadGenerator.pause(STOPPED);
      node.resume();
      var _ = LoadGenerator.pause(RUNNING);
    }
    trial
        .figures()
        .put(
            "slow_node_leads",
            status(bed).groups().stream().filter(it -> node.name().equals(it.leader())).count());
    return measured;
  }

  private static ClusterStatus status(Testbed bed) {
    return UnpickClient.await(bed.operator().status());
  }

  private static void report(String name, Span span, LoadGenerator live, Figures figures) {
    figures
        .put(name + "_p50_ms", live.latencies().percentileMillis(span, 50))
        .put(name + "_p99_ms", live.latencies().percentileMillis(span, 99));
  }
}
