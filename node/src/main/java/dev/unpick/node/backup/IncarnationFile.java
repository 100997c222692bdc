package dev.unpick.node.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.backup.Incarnation;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.replication.disk.Durable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Says which restore a node belongs to. Only nodes of the same one can link. A data folder keeps
 * the one that it began with, and an empty one takes that of the secrets.
 */
public final class IncarnationFile {
  static final String FILE = "incarnation";

  /** In a data folder, while a restore is at work or after it was cut short. */
  static final String RESTORING = "restoring";

  private IncarnationFile() {}

  /** Call it before the node saves its layout. */
  public static String adopt(Cluster cluster, NodeSpec node) throws IOException {
    if (Files.exists(node.data().resolve(RESTORING))) {
      throw new IllegalArgumentException(
          "The restore of " + node.data() + " has not ended. Run it again");
    }
    if (!LayoutRecord.exists(node)
        && !Files.exists(node.data().resolve(FILE))
        && Files.exists(cluster.secrets().resolve(FILE))) {
      write(node.data(), read(cluster.secrets()));
    }
    return read(node.data());
  }

  /** What the nodes of one incarnation prove to each other. */
  public static String linkSecret(Cluster cluster, String incarnation) {
    return KeyRing.peerSecret(cluster.secrets())
        + (incarnation.equals(Incarnation.FIRST) ? "" : incarnation);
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
