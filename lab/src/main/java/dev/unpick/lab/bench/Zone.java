package dev.unpick.lab.bench;

import dev.unpick.client.UnpickClient;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import dev.unpick.model.Catalog;
import dev.unpick.node.local.LocalNode;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;

/** A frozen node keeps its connections open and says nothing, as one that is cut off does. */
@Command(
    name = "zone",
    description =
        "Six nodes in three zones. The coordinator's zone goes silent during the night's repair,"
            + " and returns.")
final class Zone extends Scenario {
  private static final List<String> ZONES = List.of("a", "b", "c");
  private static final int PARTITIONS = 6;
  private static final Duration INTO_REPAIR = Duration.ofSeconds(1);
  private static final Duration SILENCE = Duration.ofSeconds(8);

  /** Long enough for the leaders to go back. */
  private static final Duration AFTERWARDS = Duration.ofSeconds(15);

  Zone() {
    options.partitions = PARTITIONS;
  }

  @Override
  boolean takesSavedHistory() {
    return false;
  }

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    if (options.site.isElsewhere() || options.shape().processPerReplica()) {
      throw new CommandFailure("zone runs on this machine, in the shape shared or compact.");
    }
    options.site.spareNodes = 2 * ZONES.size() - options.site.replicas;
    options.site.zones = ZONES;
    try (var trial =
        new Trial(options.layout(), options.site, Night.workload(options, 0), terminal)) {
      trial.loadHistory(false);
      trial.meter(true);
      trial.startCluster(options.rate);
      trial.startTraffic(options.rate, Duration.ofSeconds(options.warmUpSeconds));
      loseZone(trial);
      return trial.check(options.plant);
    }
  }

  private void loseZone(Trial trial) throws IOException, InterruptedException {
    Testbed bed = trial.bed();
    String leader =
        UnpickClient.await(bed.operator().status()).groups().get(Catalog.COORDINATOR).leader();
    String zone = bed.cluster().nodeOrThrow(Objects.requireNonNull(leader)).zone();
    List<LocalNode> lost =
        bed.cluster().nodes().stream()
            .filter(node -> node.zone().equals(zone))
            .map(node -> bed.nodes().node(node.name()))
            .toList();
    RepairClock clock = trial.revoke(true).givingUpAfter(Duration.ofSeconds(options.giveUpSeconds));
    var repairing =
        CompletableFuture.runAsync(() -> trial.awaitDone(clock), Thread::startVirtualThread);
    LoadGenerator.park(INTO_REPAIR);
    bed.noteLostLeaders();
    long start = Span.nowMicros();
    lost.parallelStream().forEach(LocalNode::pause);
    LoadGenerator.park(SILENCE);
    Span silence = Span.since(start);
    lost.forEach(LocalNode::resume);
    repairing.join();
    LoadGenerator.park(AFTERWARDS);
    Span back = Span.since(silence.toMicros());
    trial.finishRepair(clock);
    trial
        .figures()
        .put("longest_write_ms", trial.longestWriteMillis(silence))
        .put("return_longest_write_ms", trial.longestWriteMillis(back));
  }
}
