package dev.unpick.core.topology;

import static dev.unpick.core.topology.ModelCluster.GRACE;
import static dev.unpick.core.topology.ModelCluster.even;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.topology.Assignment;
import dev.unpick.model.topology.Declaration;
import dev.unpick.model.topology.Member;
import dev.unpick.model.topology.PlacementRule;
import dev.unpick.model.topology.Safeguards;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplicaPlannerTest {
  private static final int LONG = 20 * GRACE;
  private static final List<String> FIRST = List.of("n0", "n1", "n2");

  private static ModelCluster oneGroup(int nodes, PlacementRule rule) {
    return new ModelCluster(fileOf(nodes, rule), 1);
  }

  private static Declaration fileOf(int nodes, PlacementRule rule) {
    return new Declaration(
        even(nodes, 1, 0).nodes(),
        List.of(new Assignment(rule.home().isEmpty() ? FIRST : rule.home(), rule, null)));
  }

  @Test
  void aDeadNodeIsReplacedInItsZone_thoughThePlannerKeepsChanging() {
    var cluster = new ModelCluster(even(6, 3, 20), 1);
    cluster.kill("n0");
    cluster.run(GRACE - 1);
    assertThat(cluster.orders).isZero();
    for (int turn = 0; turn < 100; turn++) {
      cluster.replacePlanner();
      cluster.run(10);
    }
    assertThat(cluster.replicasOn("n0")).isZero();
    assertThat(cluster.replicasOn("n3")).isEqualTo(20);
  }

  @Test
  void theStrictestSafeguardsHold_untilTheirNodeSaysOtherwise() {
    var cluster = new ModelCluster(even(3, 3, 1), 1);
    var strict = new Safeguards(new ApprovalPolicy(5L, null, null), 2);
    cluster.safeguards.put("n1", strict);
    cluster.run(5);
    cluster.kill("n1");
    cluster.safeguards.clear();
    cluster.run(LONG);
    assertThat(cluster.topology.safeguards()).isEqualTo(strict);
    cluster.downSince.clear();
    cluster.run(5);
    assertThat(cluster.topology.safeguards()).isEqualTo(ModelCluster.LAX);
  }

  @Test
  void aNodeThatOnlyThePlannerCannotReachKeepsItsReplicas() {
    var cluster = new ModelCluster(even(6, 3, 20), 1);
    cluster.unpolled.add("n1");
    cluster.run(LONG);
    assertThat(cluster.orders).isZero();
  }

  @Test
  void nothingMovesWhileAZoneIsSilent_andTheLastNodeBackStillHasItsGrace() {
    var cluster = new ModelCluster(even(9, 3, 30), 1);
    cluster.kill("n0", "n3", "n6");
    cluster.run(LONG);
    assertThat(cluster.outlook.paused()).isTrue();
    cluster.downSince.keySet().retainAll(Set.of("n0"));
    cluster.run(GRACE - 1);
    assertThat(cluster.orders).isZero();
    cluster.run(LONG);
    assertThat(cluster.replicasOn("n0")).isZero();
  }

  @Test
  void anOperatorsWordEndsThePause() {
    var cluster = new ModelCluster(even(6, 3, 20), 1);
    cluster.kill("n0", "n3");
    cluster.run(LONG);
    cluster.order("n0", Member.State.REMOVING);
    cluster.run(LONG);
    assertThat(cluster.replicasOn("n0") + cluster.replicasOn("n3")).isZero();
    assertThat(cluster.topology.node("n0").orElseThrow().state()).isEqualTo(Member.State.REMOVED);
  }

  @Test
  void aMinorityIsLeftAsItIs() {
    var cluster = oneGroup(12, PlacementRule.anywhere(3));
    cluster.kill("n1", "n2");
    cluster.run(LONG);
    assertThat(cluster.orders).isZero();
    assertThat(cluster.outlook.blocked()).containsEntry(0, Outlook.Obstacle.NO_MAJORITY);
  }

  @Test
  void aHandWrittenPlacementIsLeftForADeadNode_andRestoredWhenThatIsBack() {
    var cluster = oneGroup(4, new PlacementRule(3, FIRST, List.of()));
    cluster.kill("n0");
    cluster.run(LONG);
    assertThat(cluster.groups.getFirst().members).containsOnly("n1", "n2", "n3");
    cluster.downSince.clear();
    cluster.run(LONG);
    assertThat(cluster.groups.getFirst().members).hasSameElementsAs(FIRST);
    assertThat(cluster.topology.groups().values())
        .extracting(Assignment::replicas)
        .containsExactly(FIRST);
  }

  @Test
  void aGroupNeverLeavesTheNodesThatItIsLimitedTo() {
    var cluster = oneGroup(5, new PlacementRule(3, List.of(), FIRST));
    cluster.kill("n0");
    cluster.run(LONG);
    assertThat(cluster.outlook.blocked()).containsEntry(0, Outlook.Obstacle.NO_TARGET);
  }

  @Test
  void aMoveThatKeepsFailingGoesElsewhere() {
    var cluster = oneGroup(5, PlacementRule.anywhere(3));
    cluster.refusing.add("n3");
    cluster.kill("n0");
    cluster.run(LONG);
    assertThat(cluster.groups.getFirst().members).containsOnly("n1", "n2", "n4");
  }

  @Test
  void theFileCanGrowAGroup_andDropANode() {
    var cluster = oneGroup(6, PlacementRule.anywhere(3));
    Declaration five = fileOf(6, PlacementRule.anywhere(5));
    cluster.file = new Declaration(five.nodes().subList(1, 6), five.groups());
    cluster.run(LONG);
    assertThat(cluster.groups.getFirst().members).containsOnly("n1", "n2", "n3", "n4", "n5");
    assertThat(cluster.topology.node("n0")).isEmpty();
  }

  @Test
  void newNodesGetTheirShareOfReplicasAndLeaders_butNotDuringARepair() {
    var cluster = new ModelCluster(even(3, 3, 24), 1);
    cluster.file = even(6, 3, 24);
    cluster.repairing = true;
    cluster.run(LONG);
    assertThat(cluster.orders).isZero();
    cluster.repairing = false;
    cluster.run(LONG);
    for (String node : ModelCluster.names(0, 6, 6)) {
      assertThat(cluster.replicasOn(node)).isBetween(10L, 14L);
      assertThat(
              cluster.topology.groups().values().stream()
                  .filter(it -> it.replicas().getFirst().equals(node))
                  .count())
          .isBetween(3L, 5L);
    }
    assertThat(cluster.orders).as("no replica moves twice").isLessThanOrEqualTo(36);
  }

  @Test
  void busyGroupsPartOrGetNodesToThemselves_andThenStay() {
    var cluster = new ModelCluster(even(6, 3, 12), 1);
    List<ModelCluster.Group> busy = List.of(cluster.groups.get(0), cluster.groups.get(2));
    busy.forEach(group -> group.bytesPerSecond = 5 << 20);
    cluster.run(LONG);
    assertThat(busy.getFirst().members)
        .filteredOn(busy.getLast().members::contains)
        .hasSizeLessThan(3)
        .allMatch(node -> cluster.replicasOn(node) == 2);
    int orders = cluster.orders;
    cluster.run(LONG);
    assertThat(cluster.orders).isEqualTo(orders);
  }

  @Test
  void aSmallDiskShedsReplicasUntilItHasRoom_andIsNotGivenThemBack() {
    var cluster = new ModelCluster(even(6, 3, 20), 1);
    cluster.groups.forEach(group -> group.bytes = 10L << 30);
    cluster.diskBytes.put("n0", 101L << 30);
    cluster.run(LONG);
    assertThat(cluster.replicasOn("n0")).isEqualTo(8);
    assertThat(cluster.orders).isEqualTo(2);
  }

  /** A young group has no snapshot yet, and all that it has is in its log. */
  @ParameterizedTest
  @CsvSource({"100, 0", "0, 50"})
  void healingLeavesEachDiskItsReserve(long storeMiB, long logMiB) {
    var cluster = new ModelCluster(even(4, 1, 16), 1);
    cluster.groups.forEach(group -> group.bytes = storeMiB << 20);
    cluster.groups.forEach(group -> group.logBytes = logMiB << 20);
    List<String> sound = List.of("n1", "n2", "n3");
    sound.forEach(
        node -> cluster.diskBytes.put(node, cluster.replicasOn(node) * (100 << 20) + (360 << 20)));

    cluster.kill("n0");
    cluster.run(LONG);

    assertThat(cluster.orders).isPositive();
    assertThat(sound.stream().map(cluster::diskOf))
        .allMatch(disk -> disk.freeBytes() > disk.totalBytes() / 20);

    cluster.diskBytes.clear();
    cluster.run(LONG);
    assertThat(cluster.replicasOn("n0")).isZero();
  }

  @Test
  void aGroupThatBeganWithOnlyJoinedNodesLeftMovesOffOneThatIsRemoved() {
    var cluster = new ModelCluster(even(4, 1, 1), 1);
    cluster.allJoined = true;
    cluster.file = even(4, 1, 2);
    cluster.groups.add(cluster.new Group(cluster.file.groups().getLast().replicas()));
    cluster.run(2);

    cluster.order("n0", Member.State.REMOVING);
    cluster.run(LONG);

    assertThat(cluster.replicasOn("n0")).isZero();
    assertThat(cluster.topology.hasRemoved("n0")).isTrue();
  }

  @Test
  void aNodeIsDrainedOnlyOnceItHasLeftTheLogs_whateverThePlacementSays() {
    ModelCluster cluster = oneGroup(5, PlacementRule.anywhere(3));
    Assignment edited = cluster.file.groups().getFirst().settledOn(List.of("n3", "n4", "n2"));
    cluster.topology = cluster.topology.withGroups(Map.of(0, edited));
    cluster.order("n0", Member.State.DRAINING);

    cluster.run(1);
    assertThat(cluster.orders).isOne();
    for (int second = 0; second < LONG && cluster.replicasOn("n0") > 0; second++) {
      assertThat(cluster.outlook.emptied()).isEmpty();
      cluster.run(1);
    }

    assertThat(cluster.outlook.emptied()).containsExactly("n0");
  }
}
