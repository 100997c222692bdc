package dev.unpick.node.auth;

import dev.unpick.node.config.Cluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;

/**
 * The nodes that a cluster's secrets were made for. Nothing else reaches a new machine that could
 * tell a first start from a cluster file that has dropped every node with data.
 */
public final class Founders {
  private Founders() {}

  public static void noteIfMissing(Cluster cluster) throws IOException {
    if (!Files.exists(fileOf(cluster))) {
      SecretFiles.replace(fileOf(cluster), String.join("\n", nodesOf(cluster)) + "\n");
    }
  }

  /** Whether they are on record, and the cluster file has none of them on the same host. */
  public static boolean areAllGone(Cluster cluster) throws IOException {
    return Files.exists(fileOf(cluster))
        && Collections.disjoint(Files.readAllLines(fileOf(cluster)), nodesOf(cluster));
  }

  private static List<String> nodesOf(Cluster cluster) {
    return cluster.nodes().stream().map(node -> node.name() + " " + node.host()).toList();
  }

  private static Path fileOf(Cluster cluster) {
    return cluster.secrets().resolve("founders");
  }
}
