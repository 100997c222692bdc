package dev.unpick.node.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import dev.unpick.model.Catalog;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.topology.Rollout;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.DerivedFiles;
import dev.unpick.node.config.Fingerprint;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.services.KeptCode;
import dev.unpick.replication.disk.Durable;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * The rollout that a node has checked, and starts with, whatever the machine's own files say.
 *
 * @param replaced the {@link #contentsOf contents} of those files at the time
 */
@JsonIgnoreProperties({"pastPieces", "missed"}) // Release 0.6.0 stored these.
public record AcceptedRollout(Rollout rollout, List<Long> replaced) {
  private static final String FILE = "deployed.json";

  /** A hash of each of the parts that a rollout replaces. */
  static List<Long> contentsOf(Cluster cluster) {
    return List.of(
        Fingerprint.of(cluster.jars()),
        Hashes.of(0, Json.write(cluster.services())),
        Hashes.of(0, Json.write(cluster.connectors())));
  }

  /** Whether a machine's files are those of a rollout, which may add rolled-back services. */
  static boolean hasFilesOf(Cluster own, Rollout rollout, Path data) {
    Cluster deployed = over(own, rollout, data);
    return inUse(deployed).equals(inUse(own))
        && deployed.connectors().equals(own.connectors())
        && Fingerprint.of(own.jars()) == rollout.release();
  }

  private static List<Cluster.ServiceSpec> inUse(Cluster cluster) {
    return cluster.services().stream().filter(it -> it.rolledBack() == null).toList();
  }

  /** Why a node would start with the deployment, though its own files have changed since. */
  public static Optional<String> whyPassedOver(Cluster own, NodeSpec node) throws IOException {
    return read(node.data())
        .filter(it -> !contentsOf(own).equals(it.replaced))
        .filter(it -> !hasFilesOf(own, it.rollout, node.data()))
        .map(
            _ ->
                "The jars, services or connectors of %s have changed, but this cluster has a deployment, and %s runs that. Only `unpick deploy` changes it: run that, or put the deployed files back"
                    .formatted(own.file(), node.name()));
  }

  /** Either the zip or the unpacked jars may be damaged, and a start makes each from the other. */
  static Cluster unpack(Cluster own, Rollout rollout, Path data) throws IOException {
    Cluster next = over(own, rollout, data);
    if (Fingerprint.of(next.jars()) != rollout.release()) {
      new KeptCode(data).unpack(rollout.release(), jarsOf(rollout, data));
    }
    return next;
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
    return read(node.data()).map(it -> over(own, it.rollout, node.data())).orElse(own);
  }

  static Cluster over(Cluster own, Rollout rollout, Path data) {
    return DerivedFiles.deployed(own, rollout.file(), jarsOf(rollout, data));
  }

  static Path jarsOf(Rollout rollout, Path data) {
    return data.resolve("code/deployed").resolve(Catalog.releaseName(rollout.release()));
  }

  void save(Path data) throws IOException {
    Durable.replace(data.resolve(FILE), Json.write(this).getBytes(UTF_8));
    Durable.sync(data);
  }
}
