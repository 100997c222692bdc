package dev.unpick.lab.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.Fingerprint;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.sdk.Service;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the cluster file says at present. Each site gets its own copy, in which the other sites'
 * peer ports are proxies. Every change is taken back before the run ends, so the stores are then
 * where the testbed expects them.
 */
final class Topology {
  private final Cluster cluster;
  private final Network network;
  private final List<GroupSpec> placed;
  private final List<NodeSpec> spares = new ArrayList<>();
  private final Map<Long, List<Service>> releases = new ConcurrentHashMap<>();
  private boolean pinned;
  private int release;
  private int sparesMade;
  private int nextPort;
  private volatile boolean listsLatecomer;

  /** With more nodes than a group has, the cluster places groups itself, until {@link #place}. */
  Topology(Cluster cluster, Network network) throws IOException {
    pinned =
        cluster.nodes().stream().map(Network::site).distinct().count()
            == cluster.groups().getFirst().replicas().size();
    this.cluster = cluster;
    this.network = network;
    placed = new ArrayList<>(cluster.groups());
    nextPort = 1 + cluster.nodes().stream().mapToInt(NodeSpec::peerPort).max().orElseThrow();
    writeFiles();
  }

  static boolean isLate(GroupSpec group) {
    return group.name().startsWith(Latecomer.NAME + "/");
  }

  Path fileOf(NodeSpec node) {
    return fileOf(Network.site(node));
  }

  /** The groups that the file lists, each on its present nodes. */
  synchronized List<GroupSpec> groups() {
    return placed.stream().filter(group -> listsLatecomer || !isLate(group)).toList();
  }

  synchronized List<NodeSpec> nodes() {
    Stream<NodeSpec> regular =
        cluster.nodes().stream()
            .filter(
                node ->
                    listsLatecomer || !cluster.groupsOn(node).stream().allMatch(Topology::isLate));
    return Stream.concat(regular, spares.stream()).toList();
  }

  synchronized List<NodeSpec> replicasOf(GroupSpec group) {
    return placed.get(group.number()).replicas();
  }

  boolean listsLatecomer() {
    return listsLatecomer;
  }

  synchronized void addLatecomer() throws IOException {
    listsLatecomer = true;
    writeFiles();
  }

  /** Gives the late service new code. Each node takes it up when it next starts. */
  synchronized long deployNext() throws IOException {
    release++;
    writeFiles();
    long fingerprint = Fingerprint.of(ClusterFile.read(fileOf(nodes().getFirst())).jars());
    releases.put(fingerprint, new Latecomer().services(Latecomer.settings(release)));
    return fingerprint;
  }

  /** The late service as a release has it, for the oracle. */
  @Nullable List<Service> codeOf(long fingerprint) {
    return releases.get(fingerprint);
  }

  /** A node like another, with a new name. It enters the file when a group is placed on it. */
  synchronized NodeSpec newSpare(NodeSpec like) {
    String name = "spare" + ++sparesMade;
    Path data = like.data().resolveSibling(name);
    return new NodeSpec(
        name, like.host(), like.listen(), freePort(), freePort(), data, like.memoryMegabytes());
  }

  synchronized void place(List<GroupSpec> groups) throws IOException {
    pinned = true;
    for (GroupSpec group : groups) {
      placed.set(group.number(), group);
      group.replicas().stream()
          .filter(node -> !cluster.nodes().contains(node) && !spares.contains(node))
          .forEach(spares::add);
    }
    writeFiles();
  }

  synchronized void drop(NodeSpec spare) throws IOException {
    spares.remove(spare);
    writeFiles();
  }

  private Path fileOf(String site) {
    return cluster.file().resolveSibling("cluster-" + site + ".yaml");
  }

  private void writeFiles() throws IOException {
    for (String site : nodes().stream().map(Network::site).distinct().toList()) {
      writeFile(site);
    }
  }

  private void writeFile(String site) throws IOException {
    var yaml = new YAMLMapper();
    var file = (ObjectNode) yaml.readTree(cluster.file().toFile());
    ArrayNode nodes = file.putArray("nodes");
    for (NodeSpec node : nodes()) {
      nodes
          .addObject()
          .put("name", node.name())
          .put("port", node.port())
          .put("peerPort", network.portOf(node, site))
          .put("memory", node.memoryMegabytes() + "m")
          .put("data", node.data().toString());
    }
    if (release > 0) {
      JsonNode jars = file.required("jars");
      ((ObjectNode) jars.required(jars.size() - 1))
          .putPOJO("settings", Latecomer.settings(release));
    }
    var services = (ArrayNode) file.required("services");
    services.removeIf(one -> !listsLatecomer && one.path("name").asText().equals(Latecomer.NAME));
    if (pinned) {
      writePlacements(file, services);
    }
    Path draft = fileOf("draft");
    yaml.writeValue(draft.toFile(), file);
    Files.move(draft, fileOf(site), StandardCopyOption.ATOMIC_MOVE);
  }

  private void writePlacements(ObjectNode file, ArrayNode services) {
    Iterator<GroupSpec> groups = placed.iterator();
    file.putObject("coordinator").putPOJO("placement", groups.next().nodeNames());
    for (JsonNode service : services) {
      ArrayNode placement = ((ObjectNode) service).putArray("placement");
      for (int shard = 0; shard < service.required("partitions").asInt(); shard++) {
        placement.addPOJO(groups.next().nodeNames());
      }
    }
  }

  private int freePort() {
    while (true) {
      try (var socket = new ServerSocket(nextPort++, 1, InetAddress.getLoopbackAddress())) {
        return socket.getLocalPort();
      } catch (IOException _) {
        // It is taken.
      }
    }
  }
}
