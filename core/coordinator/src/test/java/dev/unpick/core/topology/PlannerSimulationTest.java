package dev.unpick.core.topology;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.topology.Assignment;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Declaration;
import dev.unpick.model.topology.Member;
import dev.unpick.model.topology.PlacementRule;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Random clusters under random faults, and then calm. {@code -Dseeds=N} runs more. */
class PlannerSimulationTest {
  private static final int EVENTS = 30;
  private static final int MOST_QUIET_SPELLS = 40;

  @Test
  void everyClusterStaysSafe_andComesToRestWhole() {
    int orders = 0;
    for (int seed = 0; seed < Integer.getInteger("seeds", 25); seed++) {
      try {
        orders += simulate(seed);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("Seed " + seed + ": " + e.getMessage(), e);
      }
    }
    assertThat(orders).isGreaterThan(1000);
  }

  private static int simulate(long seed) {
    var random = new SplittableRandom(seed);
    var cluster = new ModelCluster(draw(random), seed);
    for (ModelCluster.Group group : cluster.groups) {
      group.bytesPerSecond = 1L << random.nextInt(10, 24);
      group.bytes = 1L << random.nextInt(20, 37);
    }
    var past = new ArrayList<ClusterTopology>();
    for (int event = 0; event < EVENTS; event++) {
      past.add(cluster.topology);
      strike(cluster, past, random);
      cluster.run(random.nextInt(1, random.nextBoolean() ? 5 : 2 * ModelCluster.GRACE));
    }
    cluster.downSince.clear();
    cluster.refusing.clear();
    cluster.file.nodes().forEach(node -> cluster.order(node.name(), Member.State.ACTIVE));
    awaitRest(cluster);
    cluster.kill("n0");
    cluster.order("n1", Member.State.DRAINING);
    awaitRest(cluster);
    cluster.topology.groups().forEach((number, wanted) -> checkWhole(cluster, number, wanted));
    return cluster.orders;
  }

  private static Declaration draw(SplittableRandom random) {
    int nodes = random.nextInt(9, 14);
    var groups = new ArrayList<Assignment>();
    for (int group = random.nextInt(3, 25); group > 0; group--) {
      int size = random.nextInt(4) == 0 ? 5 : 3;
      int first = random.nextInt(nodes);
      List<String> placed = ModelCluster.names(first, size, nodes);
      PlacementRule rule =
          switch (random.nextInt(5)) {
            case 0 -> new PlacementRule(size, placed, List.of());
            case 1 ->
                new PlacementRule(size, List.of(), ModelCluster.names(first, size + 2, nodes));
            default -> PlacementRule.anywhere(size);
          };
      groups.add(new Assignment(placed, rule, null));
    }
    return new Declaration(ModelCluster.even(nodes, 3, 0).nodes(), groups);
  }

  private static void strike(
      ModelCluster cluster, List<ClusterTopology> past, SplittableRandom random) {
    String node = "n" + random.nextInt(cluster.file.nodes().size());
    ModelCluster.Group group = cluster.groups.get(random.nextInt(cluster.groups.size()));
    switch (random.nextInt(12)) {
      case 0, 1, 2 -> cluster.kill(node);
      case 3 -> cluster.downSince.remove(node);
      case 4 -> cluster.downSince.clear();
      case 5 ->
          cluster.order(node, random.nextBoolean() ? Member.State.DRAINING : Member.State.REMOVING);
      case 6 -> cluster.order(node, Member.State.ACTIVE);
      case 7 -> cluster.replacePlanner();
      case 8 -> cluster.groups.forEach(ModelCluster.Group::changeLeader);
      case 9 -> cluster.refusing.add(node);
      // Every copy of the later versions is lost.
      case 10 -> cluster.topology = past.get(random.nextInt(past.size()));
      default -> {
        // An operator resumes it from one replica.
        group.changeLeader();
        group.members.retainAll(List.of(group.members.getFirst()));
      }
    }
  }

  private static void awaitRest(ModelCluster cluster) {
    long before = -1;
    for (int spell = 0; before != cluster.topology.version() + cluster.orders; spell++) {
      assertThat(spell).as("spells until nothing moves").isLessThan(MOST_QUIET_SPELLS);
      before = cluster.topology.version() + cluster.orders;
      cluster.run(4 * ModelCluster.GRACE);
    }
  }

  private static void checkWhole(ModelCluster cluster, int number, Assignment wanted) {
    List<String> members = cluster.groups.get(number).members;
    PlacementRule rule = wanted.rule();
    assertThat(members)
        .as("%s", wanted)
        .hasSize(rule.replicas())
        .hasSameElementsAs(wanted.replicas())
        .doesNotContain("n0", "n1")
        .allMatch(rule::allows);
    assertThat(Assignment.except(rule.home(), members)).isSubsetOf("n0", "n1");
    if (rule.equals(PlacementRule.anywhere(rule.replicas()))) {
      assertThat(
              members.stream().map(it -> cluster.topology.node(it).orElseThrow().zone()).distinct())
          .hasSize(3);
    }
  }
}
