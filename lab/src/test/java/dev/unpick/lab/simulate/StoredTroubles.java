package dev.unpick.lab.simulate;

import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Writes a {@link StoredRepair} with an overtaker, an outage or a loss open. */
final class StoredTroubles {
  private StoredTroubles() {}

  /** The arguments are a file, the trouble and a seed. */
  public static void main(String[] args) throws IOException {
    var dice = new Dice(Long.parseLong(args[2]), "stored");
    MemoryCluster cluster = StoredRepair.start(dice);
    var pasts = new Pasts(cluster);
    StoredRepair.trade(cluster, dice, "before", 1_500_000);
    Group shop = cluster.partitionOf("shop", "k0");
    switch (args[1]) {
      case "overtaker" -> overtake(cluster);
      case "outage" -> {
        shop.stop(0);
        revoke(cluster, Market.AGENT);
        StoredRepair.trade(cluster, dice, "during", 200_000);
        cluster.timeline().runFor(Setbacks.HALT.multipliedBy(3));
      }
      default -> {
        long kept = cluster.timeline().now();
        revoke(cluster, Market.AGENT);
        StoredRepair.trade(cluster, dice, "lost", 30_000);
        shop.resumeFrom(pasts.rewind(shop, kept));
        shop.holdElections(true);
        cluster.timeline().runFor(Setbacks.HALT);
        shop.holdElections(false);
        shop.start();
        StoredRepair.trade(cluster, dice, "during", 200_000);
      }
    }
    StoredRepair.write(
        cluster, cluster.groups().stream().map(Group::log).toList(), Path.of(args[0]));
  }

  private static void overtake(MemoryCluster cluster) {
    String job = Json.write(new Market.Job("k0", 7));
    cluster
        .partitionOf("stock", "k0")
        .submit(
            new Command.Invoke(Caller.of("minor"), "minor", "deliver", job, List.of()), _ -> {});
    cluster.settle();
    revoke(cluster, Market.AGENT);
    revoke(cluster, "minor");
    RepairView small;
    do {
      small = StoredRepairTest.repair(cluster, 2);
      if (small.state() == RepairView.State.DONE) {
        throw new IllegalStateException("Nothing overtakes with this seed");
      }
    } while (small.state() != RepairView.State.APPLYING || !small.overtakes());
  }

  private static void revoke(MemoryCluster cluster, String principal) {
    var revoke = new Ruling.Revoke(principal, 0, Long.MAX_VALUE);
    cluster.call(
        cluster.coordinator(), new Control.Revoke(StoredRepair.OPERATOR, List.of(revoke), true));
  }
}
