package dev.unpick.core.topology;

import static java.util.Objects.requireNonNull;

import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Declaration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The reports of the nodes that answered one poll. */
final class Round {
  private final Map<String, NodeReport> reports;
  private final Map<Integer, NodeReport.Lead> leads = new HashMap<>();
  private final Map<Integer, String> leaders = new HashMap<>();
  private final Set<String> heard = new HashSet<>();

  Round(Map<String, NodeReport> reports) {
    this.reports = new TreeMap<>(reports);
    this.reports.forEach(
        (node, report) -> {
          heard.add(node);
          heard.addAll(report.hears());
          for (NodeReport.Lead lead : report.leads()) {
            NodeReport.Lead rival = leads.get(lead.group());
            if (rival == null || rival.term() < lead.term()) {
              leads.put(lead.group(), lead);
              leaders.put(lead.group(), node);
            }
          }
        });
  }

  @Nullable NodeReport of(String node) {
    return reports.get(node);
  }

  /** A node that anybody hears from runs, though it may be too slow to answer. */
  boolean isSilent(String node) {
    return !heard.contains(node);
  }

  NodeReport.@Nullable Lead lead(int group) {
    return leads.get(group);
  }

  String leaderOrThrow(int group) {
    return requireNonNull(leaders.get(group));
  }

  boolean isHealthy(int group, String node) {
    NodeReport report = reports.get(node);
    return report != null && report.healthy().contains(group);
  }

  boolean canFill(int group, String node) {
    NodeReport report = reports.get(node);
    return report != null && (report.filling().contains(group) || report.healthy().contains(group));
  }

  boolean hasMajority(int group, List<String> members) {
    return members.stream().filter(node -> isHealthy(group, node)).count() > members.size() / 2;
  }

  /** The nodes that are members of any group or, where no leader says, should be. */
  Set<String> holders(ClusterTopology topology) {
    var nodes = new HashSet<String>();
    topology
        .groups()
        .forEach(
            (group, assignment) -> {
              NodeReport.Lead lead = leads.get(group);
              nodes.addAll(lead == null ? assignment.replicas() : lead.members());
            });
    leads.values().forEach(lead -> nodes.addAll(lead.members()));
    return nodes;
  }

  /** The files that have something which the topology lacks, those of joined nodes too. */
  List<Declaration> files() {
    return reports.values().stream().map(NodeReport::file).filter(Objects::nonNull).toList();
  }

  boolean isRepairing() {
    return reports.values().stream().anyMatch(NodeReport::repairing);
  }

  /** False while an edit is being copied from machine to machine. */
  boolean allFilesAre(long hash) {
    return fileHashes().allMatch(it -> it == hash);
  }

  /** The file that most nodes have, if the topology lacks any of it. */
  Optional<Declaration> prevailingFile() {
    long files = fileHashes().count();
    return reports.values().stream()
        .filter(it -> it.file() != null)
        .filter(it -> fileHashes().filter(hash -> hash.equals(it.fileHash())).count() > files / 2)
        .findFirst()
        .map(NodeReport::file);
  }

  private Stream<Long> fileHashes() {
    return reports.values().stream().map(NodeReport::fileHash).filter(Objects::nonNull);
  }
}
