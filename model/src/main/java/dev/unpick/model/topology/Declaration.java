package dev.unpick.model.topology;

import dev.unpick.model.Hashes;
import dev.unpick.model.Json;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.TreeMap;

/**
 * What a cluster file says of nodes and placements.
 *
 * @param groups by number, each where it would be founded
 */
public record Declaration(List<Member> nodes, List<Assignment> groups) {

  /** Without the ports for peers, which a machine's own copy may point at proxies. */
  public long hash() {
    long hash = Hashes.of(0, Json.write(groups));
    for (Member node : nodes) {
      hash =
          Hashes.of(hash, Json.write(List.of(node.name(), node.host(), node.port(), node.zone())));
    }
    return hash;
  }

  /** Only a group whose hand-written placement is new gets other nodes by this. */
  public ClusterTopology applyTo(ClusterTopology topology) {
    var members = new LinkedHashMap<String, Member>();
    nodes.forEach(node -> members.put(node.name(), node));
    for (Member known : topology.nodes()) {
      Member listed = members.get(known.name());
      members.put(
          known.name(),
          listed != null
              ? listed.in(known.state())
              : known.origin() == Member.Origin.JOINED ? known : known.dropped());
    }
    var placed = new TreeMap<>(topology.groups());
    placed.replaceAll(
        (number, known) ->
            number < groups.size() ? under(groups.get(number).rule(), known) : known);
    return topology.withFile(hash(), List.copyOf(members.values())).withGroups(placed);
  }

  private static Assignment under(PlacementRule rule, Assignment known) {
    return rule.home().isEmpty() || rule.home().equals(known.rule().home())
        ? new Assignment(known.replicas(), rule, known.move())
        : new Assignment(rule.home(), rule, null);
  }
}
