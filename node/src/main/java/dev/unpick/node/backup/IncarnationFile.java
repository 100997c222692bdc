package dev.unpick.node.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.backup.Incarnation;
import dev.unpick.backup.Parent;
import dev.unpick.model.Json;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.replication.disk.Durable;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says which restore a node belongs to. Only nodes of the same one can link. A node that began
 * empty takes the latest of its running peers', until it has become a part of a cluster.
 */
public final class IncarnationFile {
  private static final Logger LOG = LoggerFactory.getLogger(IncarnationFile.class);

  static final String FILE = "incarnation";

  /** In a data folder, while a restore is at work or after it was cut short. */
  static final String RESTORING = "restoring";

  /** In a data folder that began empty, until it has seen a cluster at work. */
  private static final String NEWCOMER = "newcomer";

  /** In a data folder that a restore has filled. */
  private static final String PARENT = "parent.json";

  private IncarnationFile() {}

  /** What this node was restored from, if anything. */
  static @Nullable Parent parent(NodeSpec node) {
    Path file = node.data().resolve(PARENT);
    try {
      return Files.exists(file) ? Json.read(Files.readString(file), Parent.class) : null;
    } catch (IOException | IllegalArgumentException e) {
      LOG.warn("{} cannot be read, and the backup does without it: {}", file, e.getMessage());
      return null;
    }
  }

  static void writeParent(NodeSpec node, Parent parent) throws IOException {
    Durable.replace(node.data().resolve(PARENT), Json.write(parent).getBytes(UTF_8));
  }

  /**
   * Call it before the node saves its layout.
   *
   * @param ofPeers asks the other nodes for their {@link #linkSuffix}
   */
  public static String adopt(NodeSpec node, Folders.Query<List<String>> ofPeers)
      throws IOException {
    if (Files.exists(node.data().resolve(RESTORING))) {
      throw new IllegalArgumentException(
          "The restore of " + node.data() + " has not ended. Run it again");
    }
    if (!LayoutRecord.exists(node) && !Files.exists(node.data().resolve(FILE))) {
      Durable.createDirectories(node.data());
      Durable.replace(node.data().resolve(NEWCOMER), new byte[0]);
    }
    Optional<String> later = later(node, ofPeers);
    if (later.isPresent()) {
      // A node of the old cluster may have begun to fill it.
      Folders.list(node.data()).stream()
          .filter(it -> Folders.name(it).matches("group-\\d+|shared-log|topology\\.json"))
          .forEach(Folders::delete);
      write(node.data(), later.get());
    }
    return read(node.data());
  }

  /** Whether its next start could still change its incarnation. */
  public static boolean isNewcomer(NodeSpec node) throws IOException {
    Path marker = node.data().resolve(NEWCOMER);
    if (LayoutRecord.hasSeenACluster(node.data())) {
      Files.deleteIfExists(marker);
    }
    return Files.exists(marker);
  }

  /** The incarnation that a newcomer would take if it started now, unless it has that. */
  public static Optional<String> later(NodeSpec node, Folders.Query<List<String>> ofPeers)
      throws IOException {
    String own = linkSuffix(read(node.data()));
    return isNewcomer(node)
        ? ofPeers.run().stream()
            .filter(name -> name.compareTo(own) > 0)
            .max(Comparator.naturalOrder())
        : Optional.empty();
  }

  /** What the nodes of one incarnation add to the secret that they prove to each other. */
  public static String linkSuffix(String incarnation) {
    return incarnation.equals(Incarnation.FIRST) ? "" : incarnation;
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
