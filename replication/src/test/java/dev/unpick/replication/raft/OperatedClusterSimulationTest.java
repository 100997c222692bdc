package dev.unpick.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Member;
import dev.unpick.model.topology.Rollout;
import dev.unpick.replication.Census;
import dev.unpick.replication.raft.SimulatedCluster.Replica;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The real Raft and the real planners of replicas and restarts, under an operator who joins,
 * drains, wipes, deploys and resumes. Only a resume may lose an entry, a drained node is no member,
 * and a refused deployment never becomes the cluster's.
 */
class OperatedClusterSimulationTest extends SimulatedGroup {
  private static final int ROUND_MILLIS = 500;

  private final Map<String, SimulatedNode> nodes = new TreeMap<>();
  private SimulatedController controller;

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void theManualsStepsLoseNoWrite(long seed) throws IOException {
    cluster = new SimulatedCluster(root, seed, 10_000);
    network = cluster.network;
    names(NODES).forEach(name -> nodes.put(name, new SimulatedNode(name, cluster)));
    names(NODES).forEach(network::silence);
    recover();

    for (int day = 0; day < 4; day++) {
      for (int steps = 0; steps < 8; steps++) {
        giveAnOrder();
        run(network.random.nextInt(10));
      }
      for (int faults = 1 + network.random.nextInt(4); faults > 0; faults--) {
        harm();
        run(network.random.nextInt(20));
      }
      recover();
    }
  }

  private void giveAnOrder() throws IOException {
    SimulatedNode node = nodes.get(shuffled(NODES).getFirst());
    if (controller.topology().node(node.name).isEmpty()) {
      order(it -> it.withNode(SimulatedNode.member(node.name)));
      node.start();
    } else if (network.random.nextInt(3) > 0) {
      // Mostly off the founders, whose new disks then know of nobody who has the group.
      boolean drains = network.random.nextInt(5) > 0 == SimulatedNode.FOUNDERS.contains(node.name);
      Member.State state = drains ? Member.State.DRAINING : Member.State.ACTIVE;
      order(it -> it.withNode(SimulatedNode.member(node.name).in(state)));
    } else {
      var rollout =
          new Rollout(network.random.nextLong(), 1, network.random.nextBoolean() ? "" : "Unfit");
      order(it -> it.withProposal(new ClusterTopology.Proposal(rollout, Map.of())));
    }
  }

  private void order(UnaryOperator<ClusterTopology> edit) {
    controller.change(it -> edit.apply(it).withAnswer(network.now(), false, network.now()));
  }

  private void harm() throws IOException {
    List<String> members = shuffled(String.join("", nodes.get(controller.name()).placed()));
    if (network.random.nextInt(3) == 0) {
      // It falls behind, and is then all that is left.
      nodes.get(members.getFirst()).stop(false);
      run(4);
    }
    List<String> some =
        switch (network.random.nextInt(3)) {
          case 0 -> SimulatedNode.FOUNDERS;
          case 1 -> members.subList(1, members.size());
          default -> shuffled(NODES).subList(0, 1 + network.random.nextInt(3));
        };
    int fault = network.random.nextInt(4);
    for (String name : some) {
      SimulatedNode node = nodes.get(name);
      boolean wasUp = node.up;
      if (fault < 2) {
        node.replaceDisk();
      } else {
        node.stop(network.random.nextBoolean());
      }
      if (wasUp && fault < 3) {
        node.start();
      }
    }
  }

  /** Starts every node, and resumes only if the status would say to. */
  private void recover() throws IOException {
    for (int tries = 0; tries == 0 || !isSettled(); tries++) {
      assertThat(tries).as("tries, with %s", cluster.fork().census().logs()).isLessThan(30);
      for (SimulatedNode node : nodes.values()) {
        if (nodes.values().stream().anyMatch(it -> it.known().contains(node.name))) {
          node.start();
        }
      }
      run(10);
      Census census = cluster.fork().census();
      nodes.values().stream()
          .filter(it -> it.up && it.replica() == null)
          .forEach(it -> census.addAbsent(it.name, it.hasRun()));
      if (cluster.leaders().isEmpty()
          && tries > 0
          && (census.isMissing() || census.needsResume())) {
        cluster.resume(0);
      }
    }
  }

  private boolean isSettled() {
    if (cluster.leaders().size() != 1 || controller == null || !controller.isOf(leader())) {
      return false;
    }
    ClusterTopology topology = controller.topology();
    placed = nodes.get(leader().name).placed();
    network.runFor(ROUND_MILLIS);
    return !topology.groups().isEmpty()
        && !topology.awaitsChecks()
        && placed.stream().allMatch(it -> cluster.replicas.containsKey(it) && isWhole(it))
        && topology.nodes().stream()
            .allMatch(
                it ->
                    topology.rollout() == null
                        || Objects.equals(nodes.get(it.name()).running, topology.rollout()));
  }

  private void run(int rounds) throws IOException {
    for (; rounds > 0; rounds--) {
      for (SimulatedNode node : nodes.values()) {
        if (node.up) {
          askAPeer(node);
          node.keepUp();
          node.restartIfDue();
        }
      }
      if (cluster.leaders().size() == 1) {
        lead(leader());
      }
      network.runFor(ROUND_MILLIS);
      assertThat(cluster.violations).isEmpty();
    }
  }

  /** A node that has joined also speaks up, since nobody may remember it. */
  private void askAPeer(SimulatedNode node) {
    SimulatedNode peer = nodes.get(shuffled(String.join("", node.known())).getFirst());
    if (peer.up && network.random.nextInt(4) == 0) {
      node.accept(peer.disk.topology);
      if (!cluster.leaders().isEmpty()) {
        peer.accept(node.disk.topology);
      }
    }
  }

  private void lead(Replica leader) {
    if (controller == null || !controller.isOf(leader)) {
      controller = new SimulatedController(leader, nodes, network);
    }
    var _ = leader.write();
    List<String> members = leader.log.status().members();
    Set<String> emptied = controller.round(ROUND_MILLIS).outlook().emptied();
    assertThat(emptied).as("the drained nodes").noneMatch(members::contains);
    Rollout rollout = controller.topology().rollout();
    assertThat(rollout == null ? "" : rollout.file()).as("the deployment's fault").isEmpty();
  }
}
