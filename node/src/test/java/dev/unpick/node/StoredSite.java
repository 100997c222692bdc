package dev.unpick.node;

import dev.unpick.client.Request;
import dev.unpick.client.wire.Erasures;
import dev.unpick.model.view.Erasure;
import dev.unpick.node.config.Cluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The story behind {@link StoredSiteTest}: a cluster with a backup, and a node that has joined.
 * Since 0.7.0 it also has a closed slice and an erasure.
 */
final class StoredSite {
  static final String LAYOUT = "backup: {url: backup}\n" + ShopCluster.onEveryNode(3);

  private StoredSite() {}

  static void main(String[] arguments) throws Exception {
    StoredDataWriter.haltOnFailure();
    Path folder = Path.of(arguments[0]);
    if (arguments[1].equals("0")) {
      doDamage(folder);
    } else {
      repairAndErase(folder);
    }
    Runtime.getRuntime().halt(0);
  }

  private static void doDamage(Path folder) throws Exception {
    // Otherwise a slice closes only once its leaders have run for a day.
    System.setProperty("unpick.lab.sliceSeconds", "1");
    Files.createDirectory(folder.resolve("backup"));
    try (StoredCluster cluster = open(folder)) {
      var story = new StoredDataWriter.Story(cluster);
      story.stockTheShop();
      for (String item : List.of("tea", "cake")) {
        story.misprice(item, "25.00");
        story.orderAndLabel(item, "ann", item, 2500);
      }
      cluster.write("cake-bot", Request.delete("shop", "items", "jam"));
      for (int later = 0; later < 4; later++) {
        story.takeTea("till", 1);
        story.insert("accounts", "new-" + later, "{}");
        Thread.sleep(Duration.ofSeconds(3));
      }
    }
  }

  /** Over an hour later, so that the backup takes a new base. */
  private static void repairAndErase(Path folder) throws Exception {
    StoredCluster cluster = open(folder);
    Cluster joiner = ForgottenJoinerTest.joinerOf(cluster.setUp, folder);
    var _ = Node.start(joiner, "j", StoredShop.SERVICES, () -> {});
    StoredCluster.await("the join", () -> cluster.operator.nodes().join().node("j").isPresent());
    cluster.awaitSettled(cluster.revoke("tea-bot", true));
    cluster.awaitLabel("tea", "tea-250");
    cluster.operator.erase(new Erasures.Erase(List.of("shop"), List.of("jam"), "Asked")).join();
    StoredCluster.await("the erasure", () -> erasures(cluster).contains(Erasure.State.ERASED));
    var _ = RestoreTest.backedUp(cluster.operator);
  }

  static List<Erasure.State> erasures(StoredCluster cluster) {
    return cluster.operator.erasures(Long.MAX_VALUE, 9).join().erasures().stream()
        .map(Erasure::state)
        .toList();
  }

  static StoredCluster open(Path folder) throws Exception {
    return new StoredCluster(folder, false, StoredShop.SERVICES, 3, LAYOUT);
  }
}
