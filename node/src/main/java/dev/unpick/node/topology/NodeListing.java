package dev.unpick.node.topology;

import dev.unpick.client.wire.NodeList;
import dev.unpick.core.topology.NodeReport;
import dev.unpick.core.topology.Outlook;
import dev.unpick.model.Catalog;
import dev.unpick.model.topology.Assignment;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Member;
import dev.unpick.model.topology.Rollout;
import dev.unpick.model.topology.Upgrade;
import dev.unpick.node.config.GroupSpec;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Puts the topology, and what the planner last found, into an operator's words. */
public final class NodeListing {
  private static final int NOTES_SHOWN = 5;

  private final ClusterTopology topology;
  private final List<GroupSpec> groups;
  private final @Nullable Outlook outlook;

  public NodeListing(TopologyAgent agent) {
    LocalTopology.State state = agent.local().state();
    topology =
        state.topology().nodes().isEmpty()
            ? state.declared().applyTo(state.topology())
            : state.topology();
    groups = state.layout().groups();
    outlook = agent.outlook().orElse(null);
  }

  public NodeList list() {
    var moves = new ArrayList<NodeList.Move>();
    for (GroupSpec group : groups) {
      if (group.move() != null) {
        Assignment assignment = group.assignment();
        moves.add(
            new NodeList.Move(
                group.name(),
                assignment.leaving(),
                assignment.arriving(),
                word(group.move().reason())));
      }
    }
    Rollout rollout = topology.latestRollout();
    return new NodeList(
        topology.version(),
        topology.nodes().stream().map(this::describe).toList(),
        moves,
        troubles(),
        rollout == null ? null : Catalog.releaseName(rollout.release()),
        topology.upgrade() == null ? null : describe(topology.upgrade()));
  }

  private static NodeList.Upgrade describe(Upgrade upgrade) {
    // The command of release 0.7.0 takes `done` for every node's word.
    boolean lags = upgrade.stage() == Upgrade.Stage.DONE && !upgrade.notes().isEmpty();
    String stage =
        switch (upgrade.stage()) {
          case CHECKING -> "is being checked";
          case RESTING -> "waits for the repair that is publishing. No other repair begins";
          case SWITCHING -> "is switching the nodes";
          case DONE -> lags ? "has switched the cluster, and repairs go on" : "is done";
          case FAILED -> "has failed, and changed nothing";
          case CANCELLED -> "was cancelled, and changed nothing";
        };
    var text = new StringBuilder("The upgrade to " + upgrade.build() + " " + stage + ".");
    upgrade.notes().stream().limit(NOTES_SHOWN).forEach(it -> text.append(" " + it + "."));
    if (upgrade.notes().size() > NOTES_SHOWN) {
      text.append(" And " + (upgrade.notes().size() - NOTES_SHOWN) + " more.");
    }
    return new NodeList.Upgrade(
        upgrade.build(),
        lags ? NodeList.Upgrade.FINISHING : word(upgrade.stage()),
        upgrade.isOpen() || lags,
        text.toString());
  }

  private NodeList.Node describe(Member node) {
    int replicas =
        (int) groups.stream().filter(group -> group.assignment().involves(node.name())).count();
    String health = "unknown";
    Long deadIn = null;
    if (outlook != null && node.state() != Member.State.REMOVED) {
      Long silent = outlook.silentMillis().get(node.name());
      health = silent == null ? "up" : outlook.isDead(node.name()) ? "dead" : "silent";
      deadIn =
          silent == null || outlook.isDead(node.name())
              ? null
              : Math.ceilDiv(outlook.graceMillis() - silent, 1000);
    }
    return new NodeList.Node(
        node.name(),
        node.host() + ":" + node.port(),
        node.zone().isEmpty() ? null : node.zone(),
        health,
        state(node, replicas),
        replicas,
        deadIn,
        deployment(node));
  }

  private @Nullable String deployment(Member node) {
    if (refusals().containsKey(node.name())) {
      return word(NodeReport.Stage.REFUSED);
    }
    Rollout rollout = topology.latestRollout();
    if (rollout == null || node.state() == Member.State.REMOVED) {
      return null;
    }
    if (outlook == null || outlook.restarts().serial() != rollout.serial()) {
      return word(NodeReport.Stage.FETCHING);
    }
    NodeReport.Code code = outlook.restarts().waiting().get(node.name());
    return code == null
        ? null
        : node.name().equals(outlook.restarts().now()) ? "restarting" : word(code.stage());
  }

  /** Whether replicas cannot leave dead or draining nodes. */
  public boolean isBlocked() {
    return !obstacles().isEmpty();
  }

  private List<String> troubles() {
    var all = new ArrayList<>(obstacles());
    var refusals = new TreeMap<>(refusals());
    if (outlook != null) {
      outlook
          .restarts()
          .waiting()
          .forEach(
              (node, code) -> {
                if (code.refusal() != null) {
                  refusals.put(node, code.refusal());
                }
              });
    }
    refusals.forEach((node, why) -> all.add(node + " cannot run what was deployed: " + why));
    return all;
  }

  /** Those that ended the last deployment before it began. */
  private Map<String, String> refusals() {
    ClusterTopology.Proposal proposal = topology.proposal();
    return proposal == null ? Map.of() : proposal.refusals();
  }

  private String state(Member node, int replicas) {
    if (node.origin() == Member.Origin.DROPPED) {
      return word(Member.State.REMOVING);
    }
    return node.state() == Member.State.DRAINING
            && replicas == 0
            && outlook != null
            && outlook.emptied().contains(node.name())
        ? "drained"
        : word(node.state());
  }

  private List<String> obstacles() {
    if (outlook == null) {
      return List.of();
    }
    if (outlook.paused()) {
      return List.of(
          "No replica moves while so many nodes are silent: %s. Start them, or run `unpick node remove` for those that are gone for good."
              .formatted(String.join(", ", outlook.silentMillis().keySet())));
    }
    var blocked = new EnumMap<Outlook.Obstacle, List<String>>(Outlook.Obstacle.class);
    for (GroupSpec group : groups) {
      Outlook.Obstacle obstacle = outlook.blocked().get(group.number());
      if (obstacle != null) {
        blocked.computeIfAbsent(obstacle, _ -> new ArrayList<>()).add(group.name());
      }
    }
    return blocked.entrySet().stream().map(it -> explain(it.getKey(), it.getValue())).toList();
  }

  private static String explain(Outlook.Obstacle obstacle, List<String> names) {
    return "%s%s cannot leave a dead or draining node: %s."
        .formatted(
            names.getFirst(),
            names.size() > 1 ? " and " + (names.size() - 1) + " more" : "",
            switch (obstacle) {
              case NO_MAJORITY -> "too few replicas are healthy. See `unpick status`";
              case NO_TARGET -> "no other node is up, has room and is allowed. Add one";
              case OTHER_REPLICA_DOWN -> "another replica is down. The move waits for it";
            });
  }

  private static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }
}
