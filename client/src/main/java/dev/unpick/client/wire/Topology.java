package dev.unpick.client.wire;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What a client needs to send each request straight to its leader.
 *
 * @param groups by group number, its replicas, with the likeliest leader first
 */
@JsonIgnoreProperties(ignoreUnknown = true)
public record Topology(Map<String, Service> services, List<List<URI>> groups) {
  /**
   * Where a service's keys go.
   *
   * @param keyFields by handler, the member of its input that is the partition key
   */
  @JsonIgnoreProperties(ignoreUnknown = true)
  public record Service(int firstPartition, int partitions, Map<String, String> keyFields) {}

  /** What a node says of its own part in a group. */
  public enum Standing {
    LEADER,
    /** It knows another node to lead, and can pass requests on. */
    FOLLOWER,
    NONE
  }

  public record Probe(Standing standing) {}

  /** The groups in which a node has each standing. In all others it has none. */
  @JsonIgnoreProperties(ignoreUnknown = true)
  public record Standings(Set<Integer> leads, Set<Integer> follows) {
    public Standing in(int group) {
      if (leads.contains(group)) {
        return Standing.LEADER;
      }
      return follows.contains(group) ? Standing.FOLLOWER : Standing.NONE;
    }
  }
}
