package dev.unpick.node;

import dev.unpick.node.config.Cluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The story behind {@link StoredSiteTest}: a cluster with a backup, and a node that has joined. */
final class StoredSite {
  static final String LAYOUT = "backup: {url: backup}\n" + ShopCluster.onEveryNode(3);

  private StoredSite() {}

  static void main(String[] arguments) throws Exception {
    StoredDataWriter.haltOnFailure();
    Path folder = Path.of(arguments[0]);
    Files.createDirectory(folder.resolve("backup"));
    StoredCluster cluster = open(folder);
    Cluster joiner = ForgottenJoinerTest.joinerOf(cluster.setUp, folder);
    var _ = Node.start(joiner, "j", StoredShop.SERVICES, () -> {});
    StoredCluster.await("the join", () -> cluster.operator.nodes().join().node("j").isPresent());
    var story = new StoredDataWriter.Story(cluster);
    story.stockTheShop();
    for (String item : List.of("tea", "cake")) {
      story.misprice(item, "25.00");
      story.orderAndLabel(item, "ann", item, 2500);
    }
    cluster.awaitSettled(cluster.revoke("tea-bot", true));
    cluster.awaitLabel("tea", "tea-250");
    var _ = RestoreTest.backedUp(cluster.operator);
    Runtime.getRuntime().halt(0);
  }

  static StoredCluster open(Path folder) throws Exception {
    return new StoredCluster(folder, false, StoredShop.SERVICES, 3, LAYOUT);
  }
}
