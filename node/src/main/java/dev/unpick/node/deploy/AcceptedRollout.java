package dev.unpick.node.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.unpick.model.Catalog;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.topology.Rollout;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.DerivedFiles;
import dev.unpick.node.config.Fingerprint;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.replication.disk.Durable;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The rollout that a node has checked, and starts with. It holds only while the machine's own jars,
 * services and connectors stay as they were, so whichever changed last wins.
 *
 * @param replaced the {@link #contentsOf contents} of the machine's own file at the time
 */
public record AcceptedRollout(Rollout rollout, long replaced) {
  private static final String FILE = "deployed.json";

  /** A number that changes with all that a rollout replaces. */
  static long contentsOf(Cluster cluster) {
    return Hashes.of(
        Fingerprint.of(cluster.jars()),
        Json.write(List.of(cluster.services(), cluster.connectors())));
  }

  static Optional<AcceptedRollout> read(Path data) throws IOException {
    Path file = data.resolve(FILE);
    try {
      return Optional.of(Json.read(Files.readString(file), AcceptedRollout.class));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    } catch (IllegalArgumentException | CharacterCodingException e) {
      throw new IllegalArgumentException(
          file
              + " is damaged. Delete it, and give this machine the file and the jars that were last"
              + " deployed",
          e);
    }
  }

  /** What a node would start with. Its jars need not be unpacked. */
  public static Cluster applyTo(Cluster own, NodeSpec node) throws IOException {
    return read(node.data())
        .filter(it -> it.replaced == contentsOf(own))
        .map(it -> over(own, it.rollout, node.data()))
        .orElse(own);
  }

  static Cluster over(Cluster own, Rollout rollout, Path data) {
    return DerivedFiles.deployed(own, rollout.file(), jarsOf(rollout, data));
  }

  static Path jarsOf(Rollout rollout, Path data) {
    return data.resolve("code/deployed").resolve(Catalog.releaseName(rollout.release()));
  }

  static void forget(Path data) throws IOException {
    Files.deleteIfExists(data.resolve(FILE));
  }

  void save(Path data) throws IOException {
    Durable.replace(data.resolve(FILE), Json.write(this).getBytes(UTF_8));
    Durable.sync(data);
  }
}
