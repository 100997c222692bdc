package dev.unpick.testkit;

import dev.unpick.core.link.Bundle;
import dev.unpick.core.link.NodePost;
import dev.unpick.model.Catalog;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Has partitions' leaders share nodes, which speak to the coordinator for them. A partition's next
 * leader is on the next node.
 */
public final class MemoryNodes {
  private final MemoryCluster cluster;
  private final List<Node> nodes;

  MemoryNodes(MemoryCluster cluster, int count) {
    this.cluster = cluster;
    nodes = IntStream.range(0, count).mapToObj(Node::new).toList();
  }

  public int count() {
    return nodes.size();
  }

  /** The partitions that a node leads. */
  public List<Group> ledBy(int node) {
    return cluster.partitions().stream().filter(it -> leads(node, it)).toList();
  }

  /** Loses what a node had yet to send, and stops its leaders. They stay down until started. */
  public List<Group> kill(int node) {
    List<Group> led = ledBy(node);
    led.forEach(group -> group.stop(0));
    nodes.get(node).restart();
    return led;
  }

  private int nodeOf(int partition, long term) {
    return (int) ((partition + term) % nodes.size());
  }

  private boolean leads(int node, Group group) {
    return group.isUp() && nodeOf(group.number(), group.term()) == node;
  }

  void sendToCoordinator(int partition, long term, byte[] message, long commitTime) {
    Node node = nodes.get(nodeOf(partition, term));
    node.commitTime = Math.max(node.commitTime, commitTime);
    node.post.add(partition, message);
  }

  /** Whether a partition's leader is still on the node that a bundle is for. */
  boolean reaches(Bundle bundle, int partition) {
    return leads(Integer.parseInt(bundle.node()), cluster.group(partition));
  }

  void dropAll() {
    nodes.forEach(Node::restart);
  }

  private final class Node implements NodePost.Host {
    private final int number;
    private NodePost post;
    private int restarts;
    private long commitTime;

    Node(int number) {
      this.number = number;
      post = new NodePost(Integer.toString(number), this);
    }

    void restart() {
      restarts++;
      post = new NodePost(Integer.toString(number), this);
    }

    @Override
    public long micros() {
      return cluster.timeline().now();
    }

    @Override
    public void after(long micros, Runnable task) {
      int restartsBefore = restarts;
      cluster
          .timeline()
          .after(
              micros,
              () -> {
                if (restarts == restartsBefore) {
                  task.run();
                }
              });
    }

    @Override
    public boolean leads(int partition) {
      return MemoryNodes.this.leads(number, cluster.group(partition))
          && !cluster.network().isHeld(partition, Catalog.COORDINATOR);
    }

    @Override
    public void sendToCoordinator(byte[] bundle) {
      int link = Math.min(number + 1, cluster.catalog().partitionCount());
      cluster.network().carry(link, Catalog.COORDINATOR, bundle, commitTime);
    }
  }
}
