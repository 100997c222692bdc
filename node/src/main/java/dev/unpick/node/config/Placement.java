package dev.unpick.node.config;

import static dev.unpick.node.config.ClusterFile.check;
import static java.util.Comparator.comparingInt;
import static java.util.Comparator.comparingLong;

import dev.unpick.model.topology.PlacementRule;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives groups their replicas, in the order of their numbers. A group's choice depends only on the
 * groups before it, so adding a service at the end moves nothing.
 */
final class Placement {
  private final List<Site> sites;
  private final int replicas;
  private final List<GroupSpec> groups = new ArrayList<>();

  Placement(List<Site> sites, int replicas) {
    this.sites = sites;
    this.replicas = replicas;
  }

  List<GroupSpec> groups() {
    return List.copyOf(groups);
  }

  /**
   * Places the next group.
   *
   * @param among the nodes to choose from; null for all
   * @param exactly its replicas; null to choose them
   */
  void add(String group, @Nullable List<String> among, @Nullable List<String> exactly) {
    check(among == null || exactly == null, "%s may have nodes or a placement, not both", group);
    List<Site> chosen =
        exactly != null
            ? named(group, exactly)
            : choose(group, among == null ? sites : find(group, among));
    var processes = new ArrayList<NodeSpec>();
    chosen.forEach(site -> processes.add(site.place(group, processes.isEmpty())));
    List<String> names = processes.stream().map(NodeSpec::name).toList();
    List<String> allowed =
        among == null
            ? List.of()
            : Stream.concat(find(group, among).stream().map(Site::name), names.stream())
                .distinct()
                .toList();
    var rule = new PlacementRule(names.size(), exactly == null ? List.of() : names, allowed);
    groups.add(new GroupSpec(groups.size(), group, List.copyOf(processes), rule, null));
  }

  private List<Site> named(String group, List<String> names) {
    List<Site> found = find(group, names);
    check(
        Set.of(1, 3, 5).contains(found.size()) && found.size() >= names.size(),
        "the placement of %s must name 3 or 5 different nodes, not %s",
        group,
        names);
    return found;
  }

  private List<Site> find(String group, List<String> names) {
    var found = new ArrayList<Site>();
    for (String name : names) {
      check(
          found.addAll(sites.stream().filter(site -> site.answersTo(name)).toList()),
          "%s is placed on %s, which is not a node. The nodes are: %s",
          group,
          name,
          sites.stream().map(Site::name).toList());
    }
    return found.stream().distinct().toList();
  }

  /**
   * Spreads over zones and hosts, then takes the emptiest. The one that leads least comes first.
   */
  private List<Site> choose(String group, List<Site> candidates) {
    check(
        candidates.size() >= replicas,
        "%s needs %d nodes for its replicas, and has %d to choose from",
        group,
        replicas,
        candidates.size());
    var left = new ArrayList<>(candidates);
    var chosen = new ArrayList<Site>();
    while (chosen.size() < replicas) {
      Site best =
          Collections.min(
              left,
              comparingLong((Site site) -> sharing(Site::zone, site, chosen))
                  .thenComparingLong(site -> sharing(Site::host, site, chosen))
                  .thenComparingInt(Site::replicas));
      left.remove(best);
      chosen.add(best);
    }
    chosen.sort(comparingInt(Site::leaders));
    return chosen;
  }

  private static long sharing(Function<Site, String> place, Site site, List<Site> others) {
    return others.stream().filter(other -> place.apply(other).equals(place.apply(site))).count();
  }
}
