package dev.unpick.lab.bench;

import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.client.wire.NodeList;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.tidewell.BadNight;
import dev.unpick.lab.tidewell.Firm;
import dev.unpick.model.Catalog;
import dev.unpick.node.local.LocalNode;
import dev.unpick.node.replica.GroupsConfig;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.commons.io.file.PathUtils;
import picocli.CommandLine.Command;

/** The second death would take a majority from some groups, had the first not been healed. */
@Command(
    name = "heal",
    description =
        "Six nodes. One is destroyed during the night's repair, and nobody acts. Later a second"
            + " is.")
final class Heal extends Scenario {
  private static final int SPARE_NODES = 3;
  private static final Duration GRACE = Duration.ofSeconds(5);
  private static final Duration INTO_REPAIR = Duration.ofSeconds(1);
  private static final Duration BETWEEN_DEATHS = Duration.ofSeconds(3);
  private static final Duration POLL = Duration.ofMillis(100);

  /** The times are from the kill. */
  private record Death(Span untilHealed, long bytes) {
    double healSeconds() {
      return Math.round(100 * (untilHealed.seconds() - GRACE.toSeconds())) / 100.0;
    }
  }

  @Override
  boolean takesSavedHistory() {
    return false;
  }

  @Override
  Figures measure(Terminal terminal) throws IOException, InterruptedException {
    if (options.site.isElsewhere() || options.shape().processPerReplica()) {
      throw new CommandFailure("heal runs on this machine, in the shape shared or compact.");
    }
    options.site.spareNodes = SPARE_NODES;
    options.site.replaceAfterSeconds = (int) GRACE.toSeconds();
    Firm firm = options.firm();
    BadNight night = BadNight.scaled(firm, options.scale);
    var workload =
        new NightWorkload(
            firm,
            night,
            night.ordinaryActionsIn(Objects.requireNonNullElse(options.history, 0L)),
            options.endMicros);
    try (var trial = new Trial(options.layout(), options.site, workload, terminal)) {
      trial.loadHistory(false);
      trial.meter(true);
      trial.startCluster(options.rate);
      trial.startTraffic(options.rate, Duration.ofSeconds(options.warmUpSeconds));
      loseTwo(trial, terminal);
      return trial.check(options.plant);
    }
  }

  private void loseTwo(Trial trial, Terminal terminal) throws IOException, InterruptedException {
    Testbed bed = trial.bed();
    ClusterStatus.Group coordinator =
        UnpickClient.await(bed.operator().status()).groups().get(Catalog.COORDINATOR);
    List<String> victims =
        coordinator.replicas().stream()
            .sorted(Comparator.comparing(node -> !node.equals(coordinator.leader())))
            .toList();
    RepairClock clock = trial.revoke(true).givingUpAfter(Duration.ofSeconds(options.giveUpSeconds));
    var repairing =
        CompletableFuture.runAsync(() -> trial.awaitDone(clock), Thread::startVirtualThread);
    LoadGenerator.park(INTO_REPAIR);
    Death first = destroy(bed, bed.nodes().node(victims.get(0)), terminal);
    repairing.join();
    LoadGenerator.park(BETWEEN_DEATHS);
    Death second = destroy(bed, bed.nodes().node(victims.get(1)), terminal);
    trial.finishRepair(clock);
    trial
        .figures()
        .put("heal_s", first.healSeconds())
        .put("healed_mb", first.bytes >> 20)
        .put("second_heal_s", second.healSeconds())
        .put("second_healed_mb", second.bytes >> 20)
        .put(
            "longest_write_ms",
            trial.longestWriteMillis(Span.since(first.untilHealed.fromMicros())))
        .put(
            "second_longest_write_ms",
            trial.longestWriteMillis(Span.since(second.untilHealed.fromMicros())));
  }

  /** Returns once the cluster has moved every replica off the node. */
  private Death destroy(Testbed bed, LocalNode node, Terminal terminal) throws IOException {
    long start = Span.nowMicros();
    bed.kill(node);
    long bytes =
        Stores.bytesIn(
            bed.cluster().groups().stream()
                .map(group -> GroupsConfig.storeFolder(node.spec().data(), group.number()))
                .filter(Files::exists)
                .toList());
    PathUtils.deleteDirectory(node.spec().data());
    while (true) {
      NodeList list = UnpickClient.await(bed.operator().nodes());
      if (list.node(node.name()).orElseThrow().replicas() == 0) {
        return new Death(Span.since(start), bytes);
      }
      terminal.progress("Waiting for the cluster to replace " + node.name());
      if (Span.since(start).seconds() > options.giveUpSeconds) {
        throw new CommandFailure(node.name() + " was never replaced: " + list);
      }
      LoadGenerator.park(POLL);
    }
  }
}
