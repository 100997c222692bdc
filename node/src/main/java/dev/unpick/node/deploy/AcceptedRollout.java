package dev.unpick.node.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Catalog;
import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import dev.unpick.model.topology.Rollout;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.Declarations;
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
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rollout that a node has checked, and starts with. It holds only while the machine's own jars,
 * services and connectors stay as they were, so whichever changed last wins.
 *
 * @param replaced the {@link #contentsOf contents} of the machine's own file at the time
 * @param pastPieces the {@link #piecesOf pieces} that the machine has had, up to that time; null if
 *     release 0.5.0 saved it
 * @param missed true if the node took it up late, when its own files may have been the newer
 */
public record AcceptedRollout(
    Rollout rollout,
    List<Long> replaced,
    @Nullable Set<Long> pastPieces,
    @Nullable Boolean missed) {
  private static final String JAR = "jar with the checksum ";
  private static final String FILE = "deployed.json";
  private static final List<String> PARTS = List.of("jars", "services", "connectors");

  /** A hash of each of the parts that a rollout replaces. */
  static List<Long> contentsOf(Cluster cluster) {
    return contentsOf(Fingerprint.of(cluster.jars()), cluster);
  }

  static List<Long> contentsOf(Rollout rollout, Cluster own, Path data) {
    return contentsOf(rollout.release(), over(own, rollout, data));
  }

  private static List<Long> contentsOf(long release, Cluster cluster) {
    return List.of(
        release,
        Hashes.of(0, Json.write(cluster.services())),
        Hashes.of(0, Json.write(cluster.connectors())));
  }

  /**
   * A hash of the name and the contents of each thing that can reach a machine without the others.
   */
  static Map<String, Long> piecesOf(Cluster cluster) {
    return piecesOf(cluster.jars(), cluster.connectors());
  }

  private static Map<String, Long> piecesOf(List<Cluster.Jar> jars, Map<String, ?> connectors) {
    var pieces = new TreeMap<String, Long>();
    for (int index = 0; index < jars.size(); index++) {
      Cluster.Jar jar = jars.get(index);
      String name = "jar " + (index + 1);
      // By its contents, since its place in the list can change.
      long code = Fingerprint.of(List.of(new Cluster.Jar(jar.path(), Map.of())));
      pieces.put(JAR + Long.toHexString(code), code);
      pieces.put("settings of " + name, Hashes.of(0, Json.write(new TreeMap<>(jar.settings()))));
      jar.settings()
          .forEach(
              (key, value) -> pieces.put("setting " + key + " of " + name, Hashes.of(0, value)));
    }
    pieces.put("declarations", Hashes.of(0, Json.write(Declarations.ofRelease(jars))));
    for (Map.Entry<String, ?> connector : connectors.entrySet()) {
      String name = "connector " + connector.getKey();
      JsonNode members = Json.MAPPER.valueToTree(connector.getValue());
      pieces.put(name, Hashes.of(0, Json.write(connector.getValue())));
      members.forEachEntry(
          (key, value) -> pieces.put(key + " of the " + name, Hashes.of(0, value.toString())));
    }
    pieces.replaceAll((name, contents) -> Hashes.of(contents, name));
    return pieces;
  }

  /** Whether the machine's own parts are as they were, or their edit brings nothing to take up. */
  boolean holdsFor(Cluster own, Path data) throws IOException {
    return contentsOf(own).equals(replaced)
        || lacksOnlyRolledBack(own, data)
        || stalePiece(own, data).isPresent();
  }

  /** Whether they are those that were given to `deploy`, which added rolled-back services. */
  private boolean lacksOnlyRolledBack(Cluster own, Path data) {
    Cluster deployed = over(own, rollout, data);
    List<Cluster.ServiceSpec> all = deployed.services();
    int listed = own.services().size();
    return listed < all.size()
        && all.subList(0, listed).equals(own.services())
        && all.stream().skip(listed).allMatch(it -> it.rolledBack() != null)
        && deployed.connectors().equals(own.connectors())
        && Fingerprint.of(own.jars()) == rollout.release();
  }

  /** What an edit of the machine's own parts would bring back from before the deployment. */
  private Optional<String> stalePiece(Cluster own, Path data) throws IOException {
    List<Long> now = contentsOf(own);
    List<Long> deployed = contentsOf(rollout, own, data);
    if (now.equals(replaced) || now.equals(deployed) || lacksOnlyRolledBack(own, data)) {
      return Optional.empty();
    }
    for (int part = 0; part < PARTS.size(); part++) {
      if (now.get(part).equals(replaced.get(part)) && !now.get(part).equals(deployed.get(part))) {
        return Optional.of(PARTS.get(part));
      }
    }
    Collection<Long> past = pastPieces != null ? pastPieces : piecesOfReplacedRelease(data);
    Map<String, Long> deployedPieces = piecesOf(unpack(own, rollout, data));
    return withGaps(piecesOf(own), deployedPieces).entrySet().stream()
        .filter(it -> past.contains(it.getValue()) && !deployedPieces.containsValue(it.getValue()))
        .map(Map.Entry::getKey)
        .findFirst();
  }

  /** To lack a deployed setting is a piece too. Any new jar lacks the deployed one. */
  static Map<String, Long> withGaps(Map<String, Long> own, Map<String, Long> deployed) {
    var pieces = new TreeMap<>(own);
    for (String name : deployed.keySet()) {
      if (!own.containsKey(name) && !name.startsWith(JAR)) {
        pieces.put("lack of the " + name, Hashes.of(1, name));
      }
    }
    return pieces;
  }

  private Collection<Long> piecesOfReplacedRelease(Path data) throws IOException {
    var kept = new KeptCode(data);
    long release = replaced.getFirst();
    return kept.isSound(release) ? piecesOf(kept.unpack(release), Map.of()).values() : Set.of();
  }

  /** Why a node would start with the deployment, though its own files have changed since. */
  public static Optional<String> whyPassedOver(Cluster own, NodeSpec node) throws IOException {
    AcceptedRollout accepted = read(node.data()).orElse(null);
    if (accepted == null) {
      return Optional.empty();
    }
    return accepted
        .stalePiece(own, node.data())
        .map(
            piece ->
                "The change to %s or its jars is not taken up, since it still has the %s from before the last deployment. Give this machine all that was deployed, or make the change with `unpick deploy`"
                    .formatted(own.file(), piece));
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
    AcceptedRollout accepted = read(node.data()).orElse(null);
    return accepted != null && accepted.holdsFor(own, node.data())
        ? over(own, accepted.rollout, node.data())
        : own;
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
