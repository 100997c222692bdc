package dev.unpick.node.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.backup.Incarnation;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.replication.disk.Durable;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Says which restore a node belongs to. Only nodes of the same one can link. A data folder keeps
 * the one that it began with, and an empty one takes the latest that its peers or the secrets know.
 * There each line has a restore and its nodes' addresses, so that a drill can share the secrets.
 */
public final class IncarnationFile {
  static final String FILE = "incarnation";

  /** In a data folder, while a restore is at work or after it was cut short. */
  static final String RESTORING = "restoring";

  private IncarnationFile() {}

  /**
   * Call it before the node saves its layout.
   *
   * @param ofPeers asks the other nodes for their {@link #linkSuffix}
   */
  public static String adopt(Cluster cluster, NodeSpec node, Folders.Query<List<String>> ofPeers)
      throws IOException {
    if (Files.exists(node.data().resolve(RESTORING))) {
      throw new IllegalArgumentException(
          "The restore of " + node.data() + " has not ended. Run it again");
    }
    if (!LayoutRecord.exists(node) && !Files.exists(node.data().resolve(FILE))) {
      Optional<String> latest =
          Stream.concat(notedInSecrets(cluster).stream(), ofPeers.run().stream())
              .filter(name -> !name.isEmpty())
              .max(Comparator.naturalOrder());
      if (latest.isPresent()) {
        write(node.data(), latest.get());
      }
    }
    return read(node.data());
  }

  /** What the nodes of one incarnation add to the secret that they prove to each other. */
  public static String linkSuffix(String incarnation) {
    return incarnation.equals(Incarnation.FIRST) ? "" : incarnation;
  }

  static void noteInSecrets(Cluster cluster, String incarnation) throws IOException {
    var lines = new ArrayList<>(linesInSecrets(cluster));
    lines.removeIf(line -> sharesAnAddress(line, cluster));
    lines.add(incarnation + " " + String.join(" ", addresses(cluster)));
    write(cluster.secrets(), String.join("\n", lines));
  }

  /** Release 0.5.0 wrote no addresses. */
  private static Optional<String> notedInSecrets(Cluster cluster) throws IOException {
    return linesInSecrets(cluster).reversed().stream()
        .filter(line -> !line.contains(" ") || sharesAnAddress(line, cluster))
        .map(line -> line.split(" ", 2)[0])
        .findFirst();
  }

  private static List<String> linesInSecrets(Cluster cluster) throws IOException {
    Path file = cluster.secrets().resolve(FILE);
    return Files.exists(file) ? Files.readString(file).strip().lines().toList() : List.of();
  }

  private static boolean sharesAnAddress(String line, Cluster cluster) {
    return !Collections.disjoint(List.of(line.split(" ", -1)), addresses(cluster));
  }

  private static List<String> addresses(Cluster cluster) {
    return cluster.nodes().stream().map(node -> node.host() + ":" + node.peerPort()).toList();
  }

  private static String read(Path folder) throws IOException {
    Path file = folder.resolve(FILE);
    return Files.exists(file) ? Files.readString(file).strip() : Incarnation.FIRST;
  }

  static void write(Path folder, String incarnation) throws IOException {
    Durable.createDirectories(folder);
    Durable.replace(folder.resolve(FILE), (incarnation + "\n").getBytes(UTF_8));
    Durable.sync(folder);
  }
}
