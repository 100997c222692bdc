package dev.unpick.core.topology;

import static java.util.Objects.requireNonNullElse;

import dev.unpick.model.topology.Assignment;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Member;
import dev.unpick.model.topology.Rollout;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Restarts nodes for a rollout, one at a time. It begins once all have checked it, and goes no
 * further than a node that comes back unwell, or not at all.
 */
final class RestartPlanner {
  private final ClusterTopology topology;
  private final Round round;
  private final FailureDetector failures;
  private final Map<String, NodeReport.Code> waiting = new TreeMap<>();

  RestartPlanner(ClusterTopology topology, Round round, FailureDetector failures) {
    this.topology = topology;
    this.round = round;
    this.failures = failures;
  }

  Outlook.Restarts plan(Outlook.Restarts latest) {
    Rollout rollout = topology.latestRollout();
    if (rollout == null) {
      return Outlook.Restarts.NONE;
    }
    Outlook.Restarts earlier = requireNonNullElse(latest.interrupted(), latest);
    Outlook.Restarts last = earlier.serial() == rollout.serial() ? earlier : latest;
    var fetching = new NodeReport.Code(rollout.serial(), NodeReport.Stage.FETCHING, null);
    for (Member node : topology.nodes()) {
      NodeReport report = round.of(node.name());
      NodeReport.Code code =
          report != null
              ? (report.code().serial() == rollout.serial() ? report.code() : fetching)
              : (last.serial() == rollout.serial() ? last.waiting().get(node.name()) : fetching);
      if (code != null
          && code.stage() != NodeReport.Stage.RUNNING
          && node.state() != Member.State.REMOVED
          && (!failures.isDead(node.name())
              || (last.serial() == rollout.serial() && node.name().equals(last.now())))) {
        waiting.put(node.name(), code);
      }
    }
    // The last choice stands, since that node may be stopping without having said so yet.
    String now =
        topology.awaitsChecks() || !waiting.keySet().stream().allMatch(this::isReady)
            ? null
            : last.serial() == rollout.serial()
                    && last.now() != null
                    && waiting.containsKey(last.now())
                ? last.now()
                : waiting.keySet().stream().filter(this::canSpare).findFirst().orElse(null);
    return new Outlook.Restarts(
        rollout.serial(), waiting, now, topology.awaitsChecks() ? earlier : null);
  }

  /** A proposal ends with the first refusal, or becomes the rollout once all have checked it. */
  static ClusterTopology decideProposal(ClusterTopology topology, Outlook.Restarts checks) {
    Rollout proposed = topology.latestRollout();
    if (proposed == null || !topology.awaitsChecks()) {
      return topology;
    }
    var refusals = new TreeMap<String, String>();
    checks
        .waiting()
        .forEach(
            (node, code) -> {
              if (code.refusal() != null) {
                refusals.put(node, code.refusal());
              }
            });
    if (!refusals.isEmpty()) {
      return topology.withProposal(new ClusterTopology.Proposal(proposed, refusals));
    }
    return checks.waiting().values().stream().allMatch(it -> it.stage() == NodeReport.Stage.READY)
        ? topology.withRollout(proposed).withProposal(null)
        : topology;
  }

  private boolean isReady(String node) {
    NodeReport.Code code = waiting.get(node);
    return code != null && code.stage() == NodeReport.Stage.READY;
  }

  private boolean canSpare(String node) {
    return round.of(node) != null
        && topology.groups().entrySet().stream()
            .allMatch(it -> canSpare(node, it.getKey(), it.getValue()));
  }

  /** A replica may be unwell for want of this very rollout, if its node is still to restart. */
  private boolean canSpare(String node, int group, Assignment wanted) {
    NodeReport.Lead lead = round.lead(group);
    List<String> members = lead == null ? wanted.replicas() : lead.members();
    List<String> others = Assignment.except(members, List.of(node));
    long healthy = others.stream().filter(it -> round.isHealthy(group, it)).count();
    return others.stream()
            .allMatch(it -> round.isHealthy(group, it) || isReady(it) || failures.isDead(it))
        && (others.isEmpty() || !round.isHealthy(group, node) || healthy > members.size() / 2);
  }
}
