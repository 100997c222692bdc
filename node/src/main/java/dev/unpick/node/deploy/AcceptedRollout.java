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
public record AcceptedRollout(Rollout rollout, List<Long> replaced) {
  private static final String FILE = "deployed.json";
  private static final List<String> PARTS = List.of("jars", "services", "connectors");

  /** A hash of each of the parts that a rollout replaces. */
  static List<Long> contentsOf(Cluster cluster) {
    return contentsOf(Fingerprint.of(cluster.jars()), cluster);
  }

  private static List<Long> contentsOf(long release, Cluster cluster) {
    return List.of(
        release,
        Hashes.of(0, Json.write(cluster.services())),
        Hashes.of(0, Json.write(cluster.connectors())));
  }

  /**
   * Whether the machine's own parts are as they were.
   *
   * @throws IllegalArgumentException if an edit to one would take back the deployment of another
   */
  boolean holdsFor(Cluster own, Path data) {
    List<Long> now = contentsOf(own);
    if (now.equals(replaced)) {
      return true;
    }
    List<Long> deployed = contentsOf(rollout.release(), over(own, rollout, data));
    for (int part = 0; part < PARTS.size(); part++) {
      if (now.get(part).equals(replaced.get(part)) && !now.get(part).equals(deployed.get(part))) {
        throw new IllegalArgumentException(
            "%s or its jars have changed, but it still has the %s from before the last deployment. Give this machine all that was deployed, or take the change back and make it with `unpick deploy`"
                .formatted(own.file(), PARTS.get(part)));
      }
    }
    return false;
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
        .filter(it -> it.holdsFor(own, node.data()))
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
