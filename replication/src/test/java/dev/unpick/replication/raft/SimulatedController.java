package dev.unpick.replication.raft;

import dev.unpick.core.topology.NodeReport;
import dev.unpick.core.topology.ReplicaPlanner;
import dev.unpick.model.Json;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.replication.raft.SimulatedCluster.Replica;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Runs the real planner for one term of a leader, and keeps the topology in that leader's log. */
final class SimulatedController {
  private final SimulatedNode self;
  private final Map<String, SimulatedNode> nodes;
  private final SimulatedNetwork network;
  private final Replica leader;
  private final long term;
  private final ReplicaPlanner planner;
  private CompletableFuture<Boolean> saving = CompletableFuture.completedFuture(true);

  SimulatedController(Replica leader, Map<String, SimulatedNode> nodes, SimulatedNetwork network) {
    this.leader = leader;
    this.nodes = nodes;
    this.network = network;
    self = nodes.get(leader.name);
    term = leader.term;
    planner = new ReplicaPlanner(SimulatedNode.GRACE_MILLIS, self.told);
  }

  String name() {
    return self.name;
  }

  boolean isOf(Replica other) {
    return other.equals(leader) && other.term == term;
  }

  ClusterTopology topology() {
    leader.state.reversed().stream()
        .filter(entry -> entry.startsWith("{"))
        .findFirst()
        .ifPresent(entry -> self.accept(Json.read(entry, ClusterTopology.class)));
    return self.disk.topology;
  }

  /** It is refused while an earlier change is being saved. */
  void change(UnaryOperator<ClusterTopology> edit) {
    ClusterTopology before = topology();
    ClusterTopology after = edit.apply(before);
    if (saving.isDone() && !after.equals(before)) {
      saving = leader.write(Json.write(after.next(network.now())));
    }
  }

  ReplicaPlanner.Plan round(long elapsedMillis) {
    List<SimulatedNode> polled = self.known().stream().map(nodes::get).filter(it -> it.up).toList();
    polled.forEach(node -> self.accept(node.disk.topology));
    ClusterTopology topology = topology();
    var reports = new TreeMap<String, NodeReport>();
    for (SimulatedNode node : polled) {
      node.accept(topology);
      reports.put(node.name, node.report());
    }

    ReplicaPlanner.Plan plan = planner.plan(topology, reports, elapsedMillis);

    polled.forEach(node -> node.told = plan.outlook());
    plan.changes().forEach(change -> nodes.get(change.leader()).obey(change));
    change(_ -> plan.topology());
    return plan;
  }
}
