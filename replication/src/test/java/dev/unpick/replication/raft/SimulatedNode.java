package dev.unpick.replication.raft;

import dev.unpick.core.topology.MemberChange;
import dev.unpick.core.topology.NodeReport;
import dev.unpick.core.topology.Outlook;
import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.topology.Assignment;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Declaration;
import dev.unpick.model.topology.Member;
import dev.unpick.model.topology.PlacementRule;
import dev.unpick.model.topology.Rollout;
import dev.unpick.model.topology.Safeguards;
import dev.unpick.replication.LogStatus;
import dev.unpick.replication.Whereabouts;
import dev.unpick.replication.raft.SimulatedCluster.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;

/** A model of a node around a real replica of the coordinator. All that it knows is on its disk. */
final class SimulatedNode implements Whereabouts {
  static final List<String> FOUNDERS = List.of("a", "b", "c");
  static final long GRACE_MILLIS = 5000;

  private static final Declaration FILE =
      new Declaration(
          FOUNDERS.stream().map(SimulatedNode::member).toList(),
          List.of(new Assignment(FOUNDERS, PlacementRule.anywhere(3), null)));
  private static final long FILE_HASH = FILE.hash();

  /** Beside its replica's folder. */
  static final class Disk {
    ClusterTopology topology = ClusterTopology.NONE;
    boolean permit;
    Rollout deployed;
  }

  final String name;
  Disk disk = new Disk();
  Outlook told = Outlook.calm(GRACE_MILLIS);
  Rollout running;
  boolean up;

  private final SimulatedCluster cluster;
  private CompletableFuture<?> move = CompletableFuture.completedFuture(true);

  SimulatedNode(String name, SimulatedCluster cluster) {
    this.name = name;
    this.cluster = cluster;
    disk.permit = FOUNDERS.contains(name);
  }

  static Member member(String name) {
    Member.Origin origin = FOUNDERS.contains(name) ? Member.Origin.FILE : Member.Origin.JOINED;
    return new Member(name, name, 1, 2, "", false, origin, Member.State.ACTIVE);
  }

  @Override
  public List<String> placed() {
    return disk.topology.groups().getOrDefault(0, FILE.groups().getFirst()).replicas();
  }

  @Override
  public List<String> others() {
    return Assignment.except(known(), placed());
  }

  @Override
  public boolean hasRun() {
    return !disk.permit;
  }

  List<String> known() {
    return Stream.concat(FOUNDERS.stream(), disk.topology.nodes().stream().map(Member::name))
        .distinct()
        .toList();
  }

  Replica replica() {
    return cluster.replicas.get(name);
  }

  void start() throws IOException {
    if (!up) {
      up = true;
      running = disk.deployed;
      cluster.network.forget(name);
      keepUp();
    }
  }

  void stop(boolean losesPower) throws IOException {
    up = false;
    if (replica() == null) {
      cluster.network.silence(name);
    } else if (losesPower) {
      cluster.cutPower(name);
    } else {
      cluster.kill(name);
    }
  }

  void replaceDisk() throws IOException {
    stop(true);
    FileUtils.deleteDirectory(cluster.folder(name).toFile());
    disk = new Disk();
  }

  void accept(ClusterTopology offered) {
    if (offered.stamp().isAfter(disk.topology.stamp())) {
      disk.topology = offered;
    }
  }

  void keepUp() throws IOException {
    disk.permit &=
        disk.topology.groups().isEmpty() && (replica() == null || status().appliedIndex() == 0);
    if (hasRun()) {
      cluster.network.knowThatItHasRun.add(name);
    }
    if (replica() == null && (placed().contains(name) || Files.exists(cluster.folder(name)))) {
      cluster.start(name, name, this);
    } else if (replica() != null && !placed().contains(name) && hasBeenRemoved()) {
      cluster.kill(name);
      FileUtils.deleteDirectory(cluster.folder(name).toFile());
      cluster.network.forget(name);
    }
  }

  private boolean hasBeenRemoved() {
    return cluster.leaders().stream()
        .map(leader -> leader.log.status())
        .anyMatch(
            it ->
                known().contains(it.node())
                    && !it.changingMembers()
                    && !it.members().contains(name));
  }

  void obey(MemberChange change) {
    if (leads().stream().anyMatch(it -> !it.changing() && it.members().equals(change.from()))) {
      move = replica().log.changeMembers(change.to());
    }
  }

  void restartIfDue() throws IOException {
    Rollout rollout = disk.topology.rollout();
    if (name.equals(told.restarts().now()) && rollout != null && !rollout.equals(running)) {
      disk.deployed = rollout;
      stop(false);
      start();
    }
  }

  NodeReport report() {
    boolean isHealthy =
        replica() != null && status().disk() == LogStatus.Disk.CURRENT && status().leader() != null;
    boolean canFill = replica() != null && status().disk() != LogStatus.Disk.UNPROVEN;
    return new NodeReport(
        List.of(),
        FOUNDERS.contains(name) ? FILE_HASH : null,
        disk.topology.groups().isEmpty() ? FILE : null,
        isHealthy ? Set.of(0) : Set.of(),
        canFill ? Set.of(0) : Set.of(),
        leads(),
        new NodeReport.Disk(1L << 40, 1L << 40, false, false),
        false,
        code(),
        new Safeguards(ApprovalPolicy.NONE, 1));
  }

  /** A rollout's file is empty, or says why no node can run it. */
  private NodeReport.Code code() {
    Rollout wanted = disk.topology.latestRollout();
    if (wanted == null) {
      return NodeReport.Code.NONE;
    }
    if (!wanted.file().isEmpty()) {
      return new NodeReport.Code(wanted.serial(), NodeReport.Stage.REFUSED, wanted.file());
    }
    return new NodeReport.Code(
        wanted.serial(),
        wanted.equals(running) ? NodeReport.Stage.RUNNING : NodeReport.Stage.READY,
        null);
  }

  private List<NodeReport.Lead> leads() {
    if (replica() == null || replica().term == 0) {
      return List.of();
    }
    LogStatus log = status();
    return List.of(
        new NodeReport.Lead(
            0, log.term(), log.members(), log.changingMembers() || !move.isDone(), 0, 0, 0));
  }

  private LogStatus status() {
    return replica().log.status();
  }
}
