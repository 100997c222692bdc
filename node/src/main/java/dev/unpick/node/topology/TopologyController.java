package dev.unpick.node.topology;

import dev.unpick.client.RefusedException;
import dev.unpick.core.topology.MemberChange;
import dev.unpick.core.topology.NodeReport;
import dev.unpick.core.topology.Outlook;
import dev.unpick.core.topology.ReplicaPlanner;
import dev.unpick.core.topology.UpgradePlanner;
import dev.unpick.core.topology.UpgradeReport;
import dev.unpick.model.Catalog;
import dev.unpick.model.topology.Assignment;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Upgrade;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.replica.Groups;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * On the node that leads the coordinator: polls every node, runs the planner, and stores what it
 * decides. One thread runs it.
 */
final class TopologyController {
  private static final Logger LOG = LoggerFactory.getLogger(TopologyController.class);

  /** The pause between rounds while replicas move. */
  static final Duration BUSY_ROUND = Duration.ofMillis(200);

  private static final long QUIET_ROUND_MILLIS = 1000;

  /** A round counts for no more, so that a pause of this process blames nobody. */
  private static final long LONGEST_ROUND_MILLIS = 3000;

  private static final int ROUNDS_PER_OFFER = 60;

  private final LocalTopology local;
  private final TopologyAgent agent;
  private final Groups groups;

  /** The versions of the nodes that answered their last poll. */
  private final Map<String, ClusterTopology.Stamp> answering = new ConcurrentHashMap<>();

  private @Nullable ReplicaPlanner planner;
  private ReplicaPlanner.Plan last;
  private long lastNanos = System.nanoTime();
  private long rounds;

  TopologyController(LocalTopology local, TopologyAgent agent, Groups groups) {
    this.local = local;
    this.agent = agent;
    this.groups = groups;
    last = inheritedPlan();
  }

  void run() {
    if (!local.self().equals(groups.leader(Catalog.COORDINATOR))) {
      planner = null;
      return;
    }
    long elapsedMillis = (System.nanoTime() - lastNanos) / 1_000_000;
    if (planner == null || last.outlook().graceMillis() != graceMillis()) {
      last = inheritedPlan();
      planner = new ReplicaPlanner(graceMillis(), last.outlook());
      local.layout().nodes().forEach(node -> answering.put(node.name(), local.current().stamp()));
      rounds = 0;
      elapsedMillis = 0;
      if (agent.isPolled() && !isBusy()) {
        // Dialling every node would delay the reports that a new coordinator needs first.
        lastNanos = System.nanoTime();
        return;
      }
    } else if (elapsedMillis < QUIET_ROUND_MILLIS && !isBusy()) {
      return;
    }
    lastNanos = System.nanoTime();
    try {
      round(planner, Math.min(elapsedMillis, LONGEST_ROUND_MILLIS));
    } catch (RefusedException e) {
      LOG.debug("The coordinator did not take the topology", e);
    }
  }

  private ReplicaPlanner.Plan inheritedPlan() {
    return new ReplicaPlanner.Plan(
        local.current(), List.of(), agent.outlook().orElse(Outlook.calm(graceMillis())));
  }

  private long graceMillis() {
    return local.layout().replaceAfter().toMillis();
  }

  private boolean isBusy() {
    ClusterTopology topology = local.current();
    return !topology.stamp().equals(last.topology().stamp())
        || (topology.upgrade() != null && topology.upgrade().isOpen())
        || topology.groups().values().stream().anyMatch(it -> it.move() != null);
  }

  private void round(ReplicaPlanner running, long elapsedMillis) {
    if (rounds % ROUNDS_PER_OFFER == 0) {
      // A version's author may have died before telling anybody, or the coordinator have lost it.
      local.offer(local.current());
    }
    rounds++;
    ClusterTopology topology = local.current();
    var reports = new HashMap<String, NodeReport>();
    var upgrades = new HashMap<String, UpgradeReport>();
    poll(topology)
        .forEach(
            (node, answer) -> {
              reports.put(node, Objects.requireNonNull(answer.report()));
              upgrades.put(node, answer.upgrade());
            });
    ReplicaPlanner.Plan plan = running.plan(topology, reports, elapsedMillis);
    if (plan.outlook().paused() && !last.outlook().paused()) {
      LOG.warn(
          "No replica will move while so many nodes are silent: {}",
          plan.outlook().silentMillis().keySet());
    }
    last = plan;
    if (!plan.topology().equals(topology)
        && topology.stamp().equals(local.current().stamp())
        && local.saveAsNext(plan.topology(), topology.stamp())) {
      plan.topology()
          .groups()
          .forEach((group, after) -> log(group, topology.groups().get(group), after));
    }
    Upgrade upgrade = topology.upgrade();
    if (upgrade != null && topology.stamp().equals(local.current().stamp())) {
      Upgrade next = new UpgradePlanner(topology, upgrade, reports, upgrades).next();
      if (!next.equals(upgrade)
          && local.saveAsNext(topology.withUpgrade(next), topology.stamp())
          && next.stage() != upgrade.stage()) {
        LOG.info("The upgrade to {} is now {} {}", next.build(), next.stage(), next.notes());
      }
    }
  }

  /**
   * It does not wait for a node that missed its last poll. If that answers, it counts next time.
   */
  private Map<String, Poll.Answer> poll(ClusterTopology topology) {
    List<MemberChange> changes = stillWanted(topology);
    var awaited = new HashMap<String, CompletableFuture<Optional<Poll.Answer>>>();
    for (NodeSpec node : local.layout().nodes()) {
      String name = node.name();
      ClusterTopology.Stamp known = answering.get(name);
      var poll =
          new Poll(
              topology.stamp(),
              known != null && topology.stamp().isAfter(known) ? topology : null,
              last.outlook(),
              changes.stream().filter(it -> it.leader().equals(name)).toList());
      var report = agent.send(name, poll).handle((answer, _) -> take(name, answer));
      if (known != null) {
        awaited.put(name, report);
      }
    }
    var answers = new HashMap<String, Poll.Answer>();
    awaited.forEach((name, answer) -> answer.join().ifPresent(it -> answers.put(name, it)));
    return answers;
  }

  private List<MemberChange> stillWanted(ClusterTopology topology) {
    return last.changes().stream()
        .filter(
            it ->
                Objects.equals(
                    topology.groups().get(it.group()), last.topology().groups().get(it.group())))
        .toList();
  }

  private Optional<Poll.Answer> take(String node, Poll.@Nullable Answer answer) {
    if (answer == null) {
      answering.remove(node);
      return Optional.empty();
    }
    answering.put(node, answer.stamp());
    return Optional.of(answer);
  }

  private static void log(int group, @Nullable Assignment before, Assignment after) {
    Assignment.Move move = after.move();
    if (move != null && !after.equals(before)) {
      LOG.info(
          "group-{}: moving from {} to {} ({})",
          group,
          move.from(),
          after.replicas(),
          move.reason());
    } else if (move == null && before != null && before.move() != null) {
      LOG.info(
          "group-{}: its move has {}",
          group,
          after.replicas().equals(before.replicas()) ? "ended" : "been given up");
    }
  }
}
