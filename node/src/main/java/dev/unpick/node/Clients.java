package dev.unpick.node;

import dev.unpick.client.UnpickClient;
import dev.unpick.node.config.Cluster;

/** Clients for those who hold the cluster file. */
public final class Clients {
  private Clients() {}

  /** Seeded with every node, and trusting the cluster's authority if it uses TLS. */
  public static UnpickClient.Builder builder(Cluster cluster, String token) {
    UnpickClient.Builder builder = UnpickClient.builder(cluster.urls(), token);
    return cluster.tls() ? builder.trust(cluster.authority()) : builder;
  }
}
