package dev.unpick.node.config;

import java.util.List;

/**
 * The coordinator or one partition.
 *
 * @param name {@code coordinator}, or such as {@code billing/2}
 * @param replicas the first is the preferred leader
 * @param automatic whether the replicas were chosen by rule, and not named in the file
 */
public record GroupSpec(int number, String name, List<NodeSpec> replicas, boolean automatic) {
  public List<String> nodeNames() {
    return replicas.stream().map(NodeSpec::name).toList();
  }
}
