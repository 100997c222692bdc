package dev.unpick.node.auth;

import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.NodeSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.List;

/**
 * The nodes that a cluster's secrets were made for: a line each, with its name, host and folder.
 * Nothing else could tell a first start from a cluster file that has dropped every node with data.
 */
public final class Founders {
  private Founders() {}

  /** Notes the cluster file's nodes, unless earlier ones still count. */
  public static void note(Cluster cluster) throws IOException {
    if (read(cluster).isEmpty() && Files.isWritable(cluster.secrets())) {
      SecretFiles.replace(fileOf(cluster), String.join("\n", linesOf(cluster)) + "\n");
      // It holds no secret, and its writer may not know which user the nodes run as.
      Files.setPosixFilePermissions(fileOf(cluster), PosixFilePermissions.fromString("rw-r--r--"));
    }
  }

  /** Whether they count, and the cluster file has none of them as it was. */
  public static boolean areAllGone(Cluster cluster) {
    List<String> founders = read(cluster);
    return !founders.isEmpty() && Collections.disjoint(founders, linesOf(cluster));
  }

  /** On one machine, they no longer count once all their folders have been deleted. */
  private static List<String> read(Cluster cluster) {
    Path file = fileOf(cluster);
    try {
      List<String> lines = Files.exists(file) ? Files.readAllLines(file) : List.of();
      return cluster.isLocal()
              && lines.stream()
                  .noneMatch(
                      line ->
                          Files.exists(
                              folderOf(cluster).resolve(line.replaceFirst("\\S+ \\S+ ", ""))))
          ? List.of()
          : lines;
    } catch (IOException e) {
      throw new IllegalArgumentException("Cannot read the cluster's first nodes at " + file, e);
    }
  }

  private static List<String> linesOf(Cluster cluster) {
    return cluster.nodes().stream()
        .map(node -> node.name() + " " + node.host() + " " + dataOf(cluster, node))
        .toList();
  }

  /** The cluster file may lie elsewhere on each machine. */
  private static Path dataOf(Cluster cluster, NodeSpec node) {
    return node.data().startsWith(folderOf(cluster))
        ? folderOf(cluster).relativize(node.data())
        : node.data();
  }

  private static Path folderOf(Cluster cluster) {
    return cluster.file().resolve("..").normalize();
  }

  private static Path fileOf(Cluster cluster) {
    return cluster.secrets().resolve("founders");
  }
}
