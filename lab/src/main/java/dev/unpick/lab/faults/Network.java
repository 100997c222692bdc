package dev.unpick.lab.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.config.NodeSpec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Proxies on the loopback, between the nodes. Each site (n1, n2, n3) gets its own cluster file, in
 * which the other sites' peer ports are proxies. Where a site has a process for each replica, its
 * connections to a node share the wires of that node's sibling in the site.
 */
final class Network implements AutoCloseable {
  private final Cluster cluster;
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final Map<List<NodeSpec>, Wire> wires = new ConcurrentHashMap<>();
  private final Map<String, Path> files = new HashMap<>();

  Network(Cluster cluster) throws IOException {
    this.cluster = cluster;
    for (NodeSpec node : cluster.nodes()) {
      if (!files.containsKey(site(node))) {
        files.put(site(node), writeFile(site(node)));
      }
    }
  }

  static String site(NodeSpec node) {
    return node.name().split("-", 2)[0];
  }

  Path clusterFileOf(NodeSpec node) {
    return Objects.requireNonNull(files.get(site(node)));
  }

  /** The nodes must share a group. */
  Wire wire(NodeSpec from, NodeSpec to) {
    return wires.computeIfAbsent(List.of(from, to), _ -> new Wire());
  }

  @Override
  public void close() throws IOException {
    wires.values().forEach(wire -> wire.setCut(false));
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }

  private Path writeFile(String site) throws IOException {
    var yaml = new YAMLMapper();
    var file = (ObjectNode) yaml.readTree(cluster.file().toFile());
    ArrayNode nodes = file.putArray("nodes");
    for (NodeSpec node : cluster.nodes()) {
      nodes
          .addObject()
          .put("name", node.name())
          .put("port", node.port())
          .put("peerPort", site(node).equals(site) ? node.peerPort() : listen(site, node))
          .put("data", node.data().toString());
    }
    Iterator<GroupSpec> groups = cluster.groups().iterator();
    file.putObject("coordinator").putPOJO("placement", groups.next().nodeNames());
    for (JsonNode service : file.required("services")) {
      ArrayNode placement = ((ObjectNode) service).putArray("placement");
      for (int shard = 0; shard < service.required("partitions").asInt(); shard++) {
        placement.addPOJO(groups.next().nodeNames());
      }
    }
    Path path = cluster.file().resolveSibling("cluster-" + site + ".yaml");
    yaml.writeValue(path.toFile(), file);
    return path;
  }

  private int listen(String site, NodeSpec target) throws IOException {
    NodeSpec dialler =
        cluster.groupsOn(target).getFirst().replicas().stream()
            .filter(node -> site(node).equals(site))
            .findFirst()
            .orElseThrow();
    var listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    listeners.add(listener);
    Thread.startVirtualThread(
        () -> {
          while (!listener.isClosed()) {
            try {
              join(listener.accept(), dialler, target);
            } catch (IOException _) {
              // The run is over, or the target is down and the dialler has been hung up on.
            }
          }
        });
    return listener.getLocalPort();
  }

  private void join(Socket near, NodeSpec dialler, NodeSpec target) throws IOException {
    try {
      var far = new Socket(InetAddress.getLoopbackAddress(), target.peerPort());
      near.setTcpNoDelay(true);
      far.setTcpNoDelay(true);
      Thread.startVirtualThread(() -> wire(dialler, target).carry(near, far));
      Thread.startVirtualThread(() -> wire(target, dialler).carry(far, near));
    } catch (IOException e) {
      near.close();
      throw e;
    }
  }
}
