package dev.unpick.core.topology;

import dev.unpick.model.topology.Declaration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one node says of itself in a round.
 *
 * @param hears the nodes that it has just heard from
 * @param fileHash of its cluster file; null if it has joined, and so has only an old copy
 * @param file that file's contents, if the topology lacks any of them
 * @param healthy the groups whose replicas here count towards a majority
 * @param filling the groups whose replicas here can be sent a copy
 */
public record NodeReport(
    List<String> hears,
    @Nullable Long fileHash,
    @Nullable Declaration file,
    Set<Integer> healthy,
    Set<Integer> filling,
    List<Lead> leads,
    boolean diskFull) {

  /**
   * A group that the node leads.
   *
   * @param changing whether an order to change its members is under way, whoever gave it
   */
  public record Lead(int group, long term, List<String> members, boolean changing) {}
}
