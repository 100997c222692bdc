package dev.unpick.core.topology;

import static java.util.Objects.requireNonNull;

import dev.unpick.core.topology.UpgradeReport.State;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Member;
import dev.unpick.model.topology.Upgrade;
import dev.unpick.model.topology.Upgrade.Stage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Takes an upgrade to its next stage, from the answers to one poll. It is decided only by a poll
 * that every node has answered as ready, and the coordinator stores that only while repairs are at
 * rest. See journal/coordinated-restart.md.
 */
public final class UpgradePlanner {
  private final ClusterTopology topology;
  private final Upgrade upgrade;
  private final Round round;
  private final Map<String, UpgradeReport> checks = new TreeMap<>();

  public UpgradePlanner(
      ClusterTopology topology,
      Upgrade upgrade,
      Map<String, NodeReport> reports,
      Map<String, UpgradeReport> answers) {
    this.topology = topology;
    this.upgrade = upgrade;
    round = new Round(reports);
    for (Member node : topology.nodes()) {
      UpgradeReport answer = answers.get(node.name());
      if (answer != null && node.state() != Member.State.REMOVED) {
        checks.put(node.name(), answer.serial() == upgrade.serial() ? answer : UpgradeReport.NONE);
      }
    }
  }

  public Upgrade next() {
    if (upgrade.stage() == Stage.DONE) {
      return upgrade.in(Stage.DONE, behind().stream().filter(upgrade.notes()::contains).toList());
    }
    if (!upgrade.isOpen()) {
      return upgrade;
    }
    if (!nodesThatAre(State.SWITCHED).isEmpty()) {
      return upgrade.in(Stage.DONE, behind());
    }
    List<String> refusals = refusals();
    if (upgrade.isDecided()) {
      return isWithdrawn() ? upgrade.in(Stage.FAILED, withAbsent(refusals)) : upgrade;
    }
    if (!refusals.isEmpty()) {
      return upgrade.in(Stage.FAILED, refusals);
    }
    List<String> waits = waits();
    if (!waits.isEmpty()) {
      return upgrade.in(Stage.CHECKING, waits);
    }
    String digest = checks.values().iterator().next().detail();
    return upgrade.stage() == Stage.RESTING && digest.equals(upgrade.to())
        ? upgrade.in(Stage.SWITCHING, List.of())
        : upgrade.checkedAs(digest);
  }

  private List<String> behind() {
    List<String> switched = nodesThatAre(State.SWITCHED);
    return members().stream()
        .filter(node -> !switched.contains(node))
        .map(node -> node + " has yet to switch")
        .toList();
  }

  /**
   * Whether the owners have taken the build away again, since it did not start. A node that does
   * not answer may run it. But it has converted nothing, and never can, if nodes that refuse lead
   * every group and are its majority.
   */
  private boolean isWithdrawn() {
    List<String> refusing = nodesThatAre(State.REFUSED);
    return refusing.size() == members().size()
        || (refusing.size() == checks.size()
            && topology.groups().keySet().stream().allMatch(group -> isKeptBy(refusing, group)));
  }

  private boolean isKeptBy(List<String> nodes, int group) {
    NodeReport.Lead lead = round.lead(group);
    return lead != null
        && !lead.changing()
        && 2 * lead.members().stream().filter(nodes::contains).count() > lead.members().size();
  }

  private List<String> withAbsent(List<String> refusals) {
    Stream<String> absent =
        members().stream()
            .filter(node -> !checks.containsKey(node))
            .map(
                node ->
                    "%s did not answer. Take builds/%s away there too, and then start it again"
                        .formatted(node, upgrade.build()));
    return Stream.concat(absent, refusals.stream()).toList();
  }

  private List<String> members() {
    return topology.nodes().stream()
        .filter(node -> node.state() != Member.State.REMOVED)
        .map(Member::name)
        .toList();
  }

  private List<String> nodesThatAre(State state) {
    return checks.entrySet().stream()
        .filter(it -> it.getValue().state() == state)
        .map(Map.Entry::getKey)
        .toList();
  }

  private List<String> refusals() {
    var refusals = new ArrayList<String>();
    var firstWith = new TreeMap<String, String>();
    checks.forEach(
        (node, check) -> {
          if (check.state() == State.REFUSED) {
            refusals.add(node + ": " + check.detail());
          } else if (check.state() == State.READY) {
            firstWith.putIfAbsent(check.detail(), node);
          }
        });
    if (firstWith.size() > 1) {
      refusals.add(
          String.join(" and ", firstWith.values().stream().sorted().toList())
              + " have different builds under that name");
    }
    return refusals;
  }

  private List<String> waits() {
    var waits = new ArrayList<String>();
    for (String node : members()) {
      UpgradeReport check = checks.get(node);
      NodeReport report = round.of(node);
      if (check == null || report == null) {
        waits.add(node + " does not answer. Start it, or remove it");
      } else if (check.state() != State.READY) {
        waits.add(node + " is checking the build");
      } else if (topology.awaitsChecks() || report.code().stage() != NodeReport.Stage.RUNNING) {
        waits.add(node + " does not run what was deployed yet");
      }
    }
    if (waits.isEmpty() && !topology.groups().keySet().stream().allMatch(this::isSettled)) {
      waits.add("Some replica is moving or unwell. See `unpick status`");
    }
    return waits;
  }

  /** A replica that is still being filled would have to start again, and was not checked. */
  private boolean isSettled(int group) {
    NodeReport.Lead lead = round.lead(group);
    return lead != null
        && !lead.changing()
        && requireNonNull(topology.groups().get(group)).move() == null
        && lead.members().stream().allMatch(node -> round.isHealthy(group, node));
  }
}
