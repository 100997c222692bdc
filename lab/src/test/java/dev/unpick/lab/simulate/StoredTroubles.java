package dev.unpick.lab.simulate;

import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Writes a {@link StoredRepair} with a plan, a repair or a trouble open. */
final class StoredTroubles {
  private StoredTroubles() {}

  /** The arguments are a file, the trouble and a seed. */
  public static void main(String[] args) throws IOException {
    var dice = new Dice(Long.parseLong(args[2]), "stored");
    MemoryCluster cluster =
        args[1].equals("stored-draft") ? StoredRepair.start(dice, 2) : StoredRepair.start(dice);
    var pasts = new Pasts(cluster);
    StoredRepair.trade(cluster, dice, "before", 1_500_000);
    Group shop = cluster.partitionOf("shop", "k0");
    switch (args[1]) {
      case "plan" -> plan(cluster, dice);
      case "stored-draft" -> {
        plan(cluster, dice);
        require(partitionsWith(cluster, Tables.Epoch.DRAFTS) > 0);
      }
      case "half-published" -> {
        revoke(cluster, Market.AGENT);
        while (partitionsWith(cluster, Tables.Epoch.PUBLISHED) < 2) {
          require(StoredRepairTest.repair(cluster, 1).state() != RepairView.State.DONE);
        }
        require(StoredRepairTest.repair(cluster, 1).state() == RepairView.State.APPLYING);
      }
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

  private static void plan(MemoryCluster cluster, Dice dice) {
    revoke(cluster, Market.AGENT, false);
    StoredRepair.trade(cluster, dice, "during", 200_000);
    cluster.settle();
    require(StoredRepairTest.repair(cluster, 1).state() == RepairView.State.PLANNED);
  }

  /** How many hold something in this table of an epoch. */
  private static long partitionsWith(MemoryCluster cluster, char table) {
    return cluster.partitions().stream()
        .filter(
            group ->
                group.log().stream()
                    .flatMap(batch -> batch.puts().stream())
                    .filter(put -> Spaces.isOfEpoch(put.space()) && put.key()[0] == table)
                    .anyMatch(put -> group.store().get(put.space(), put.key()) != null))
        .count();
  }

  private static void require(boolean wanted) {
    if (!wanted) {
      throw new IllegalStateException("The story goes another way with this seed");
    }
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
      require(small.state() != RepairView.State.DONE);
    } while (small.state() != RepairView.State.APPLYING || !small.overtakes());
  }

  private static void revoke(MemoryCluster cluster, String principal) {
    revoke(cluster, principal, true);
  }

  private static void revoke(MemoryCluster cluster, String principal, boolean apply) {
    var revoke = new Ruling.Revoke(principal, 0, Long.MAX_VALUE);
    cluster.call(
        cluster.coordinator(), new Control.Revoke(StoredRepair.OPERATOR, List.of(revoke), apply));
  }
}
