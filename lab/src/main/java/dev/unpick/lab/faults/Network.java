package dev.unpick.lab.faults;

import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.NodeSpec;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Proxies on the loopback, between the sites (n1, n2, n3). Where a site has a process for each
 * replica, its connections to a node share the wires of that node's sibling in the site. A spare
 * node has no proxies.
 */
final class Network implements AutoCloseable {
  private final Cluster cluster;
  private final List<ServerSocket> listeners = new ArrayList<>();
  private final Map<List<NodeSpec>, Wire> wires = new ConcurrentHashMap<>();
  private final Map<Route, Integer> proxyPorts = new HashMap<>();

  private record Route(String site, NodeSpec target) {}

  Network(Cluster cluster) throws IOException {
    this.cluster = cluster;
    for (String site : cluster.nodes().stream().map(Network::site).distinct().toList()) {
      for (NodeSpec node : cluster.nodes()) {
        if (!site(node).equals(site)) {
          proxyPorts.put(new Route(site, node), listen(site, node));
        }
      }
    }
  }

  static String site(NodeSpec node) {
    return node.name().split("-", 2)[0];
  }

  /** The port at which a site's nodes reach a peer. */
  int portOf(NodeSpec peer, String site) {
    return proxyPorts.getOrDefault(new Route(site, peer), peer.peerPort());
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

  private int listen(String site, NodeSpec target) throws IOException {
    NodeSpec dialler =
        Stream.concat(
                cluster.groupsOn(target).stream().flatMap(group -> group.replicas().stream()),
                cluster.nodes().stream())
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
