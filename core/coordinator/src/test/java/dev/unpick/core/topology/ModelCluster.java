package dev.unpick.core.topology;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.topology.Assignment;
import dev.unpick.model.topology.ClusterTopology;
import dev.unpick.model.topology.Declaration;
import dev.unpick.model.topology.Member;
import dev.unpick.model.topology.PlacementRule;
import dev.unpick.model.topology.Safeguards;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Nodes and groups as the planner sees them, a second at a time. Members change as a Raft leader
 * changes them: a newcomer is filled, then votes, and only then does another leave, unless that is
 * down. Each round checks the planner's promises against the true state.
 */
final class ModelCluster {
  static final long GRACE_MILLIS = 60_000;
  static final int GRACE = 60;
  static final Safeguards LAX = new Safeguards(ApprovalPolicy.NONE, 1);

  final Map<String, Integer> downSince = new TreeMap<>();

  /** These run, but no copy to them ever starts. */
  final Set<String> refusing = new HashSet<>();

  /** These run, and only their peers hear them. */
  final Set<String> unpolled = new HashSet<>();

  final List<Group> groups = new ArrayList<>();
  Declaration file;
  ClusterTopology topology = ClusterTopology.NONE;
  Outlook outlook = Outlook.calm(GRACE_MILLIS);
  final Map<String, Long> diskBytes = new HashMap<>();
  final Map<String, NodeReport.Code> code = new HashMap<>();
  final Map<String, Safeguards> safeguards = new HashMap<>();

  /** These run, and none of their replicas does. */
  final Set<String> unwell = new HashSet<>();

  /** Only joined nodes are left, whose files never prevail. */
  boolean allJoined;

  boolean repairing;
  int orders;
  private final SplittableRandom random;
  private ReplicaPlanner planner = new ReplicaPlanner(GRACE_MILLIS, outlook);
  private int now;

  final class Group {
    final List<String> members;
    private @Nullable List<String> ordered;
    private int copySeconds;
    long logBytes;
    long bytes;
    long bytesPerSecond;
    private long appliedBytes;

    Group(List<String> members) {
      this.members = new ArrayList<>(members);
    }

    private void advance() {
      appliedBytes += (long) (bytesPerSecond * random.nextDouble(0.5, 1.5));
      List<String> to = ordered;
      if (to == null) {
        return;
      }
      List<String> joining = Assignment.except(to, members);
      if (!hasMajority(members)
          || joining.stream().anyMatch(it -> !isUp(it) || refusing.contains(it))) {
        ordered = null;
      } else if (joining.isEmpty()) {
        members.retainAll(to);
        ordered = null;
      } else if (--copySeconds <= 0) {
        if (!members.removeIf(it -> !to.contains(it) && !isUp(it))) {
          members.addAll(joining);
        }
      }
    }

    void changeLeader() {
      ordered = null;
      Collections.rotate(members, 1);
    }
  }

  ModelCluster(Declaration file, long seed) {
    this.file = file;
    random = new SplittableRandom(seed);
    file.groups().forEach(group -> groups.add(new Group(group.replicas())));
    run(2);
  }

  static Member node(int number, int zones) {
    return new Member(
        "n" + number,
        "host" + number,
        1,
        2,
        "zone" + number % zones,
        false,
        Member.Origin.FILE,
        Member.State.ACTIVE);
  }

  /** Groups of three on consecutive nodes. */
  static Declaration even(int nodes, int zones, int groups) {
    return new Declaration(
        IntStream.range(0, nodes).mapToObj(number -> node(number, zones)).toList(),
        IntStream.range(0, groups)
            .mapToObj(
                group ->
                    new Assignment(names(3 * group, 3, nodes), PlacementRule.anywhere(3), null))
            .toList());
  }

  static List<String> names(int first, int count, int nodes) {
    return IntStream.range(first, first + count).mapToObj(number -> "n" + number % nodes).toList();
  }

  boolean isUp(String node) {
    return !downSince.containsKey(node);
  }

  void kill(String... nodes) {
    Stream.of(nodes).forEach(node -> downSince.putIfAbsent(node, now));
  }

  void replacePlanner() {
    planner = new ReplicaPlanner(GRACE_MILLIS, outlook);
  }

  void order(String node, Member.State state) {
    topology = topology.withNode(topology.node(node).orElseThrow().in(state)).next(now);
  }

  NodeReport.Disk diskOf(String node) {
    long total = diskBytes.getOrDefault(node, 1L << 50);
    long used =
        groups.stream()
            .filter(it -> it.members.contains(node))
            .mapToLong(it -> it.bytes + 2 * it.logBytes)
            .sum();
    return new NodeReport.Disk(total, total - used, used >= total, false);
  }

  long replicasOn(String node) {
    return groups.stream().filter(group -> group.members.contains(node)).count();
  }

  void run(int seconds) {
    long hash = file.hash();
    for (int end = now + seconds; now < end; ) {
      now++;
      groups.forEach(Group::advance);
      ReplicaPlanner.Plan plan = planner.plan(topology, reports(hash), 1000);
      plan.changes().forEach(this::obey);
      plan.topology().groups().forEach(this::checkMove);
      outlook = plan.outlook();
      topology = plan.topology().equals(topology) ? topology : plan.topology().next(now);
    }
  }

  private void obey(MemberChange change) {
    Group group = groups.get(change.group());
    assertThat(group.ordered).as("an order under way").isNull();
    assertThat(Assignment.except(change.to(), group.members)).hasSizeLessThan(2);
    assertThat(Assignment.except(group.members, change.to())).hasSizeLessThan(2);
    assertThat(hasMajority(group.members) && hasMajority(change.to()))
        .as("a live majority for %s", change)
        .isTrue();
    assertThat(change.to().size()).isGreaterThanOrEqualTo(Math.min(group.members.size(), 3));
    group.ordered = change.to();
    group.copySeconds = random.nextInt(random.nextInt(20) == 0 ? 100 : 5);
    orders++;
  }

  private void checkMove(int group, Assignment next) {
    Assignment before = topology.groups().get(group);
    if (next.move() != null && before != null && !next.move().equals(before.move())) {
      assertThat(next.arriving()).allMatch(this::isUp).allMatch(next.rule()::allows);
      if (next.move().reason() == Assignment.Reason.HEAL) {
        assertThat(next.leaving())
            .as("dead for the grace time")
            .allMatch(node -> now - downSince.getOrDefault(node, now) >= GRACE);
      }
    }
  }

  private boolean hasMajority(List<String> members) {
    return members.stream().filter(this::isUp).count() > members.size() / 2;
  }

  Map<String, NodeReport> reports(long hash) {
    List<String> up =
        Stream.concat(file.nodes().stream(), topology.nodes().stream())
            .map(Member::name)
            .distinct()
            .filter(this::isUp)
            .toList();
    return up.stream()
        .filter(node -> !unpolled.contains(node))
        .collect(toMap(node -> node, node -> report(node, up, hash)));
  }

  private NodeReport report(String node, List<String> up, long hash) {
    var healthy = new HashSet<Integer>();
    var filling = new HashSet<Integer>();
    var leads = new ArrayList<NodeReport.Lead>();
    for (int number = 0; number < groups.size(); number++) {
      Group group = groups.get(number);
      Assignment wanted = topology.groups().get(number);
      if (group.members.contains(node)) {
        if (!unwell.contains(node)) {
          healthy.add(number);
        }
        // Even without a majority, as a leader that has yet to notice.
        if (node.equals(group.members.stream().filter(this::isUp).findFirst().orElseThrow())) {
          leads.add(
              new NodeReport.Lead(
                  number,
                  1,
                  List.copyOf(group.members),
                  group.ordered != null,
                  group.bytes,
                  group.logBytes,
                  group.appliedBytes));
        }
      } else if (wanted != null && wanted.replicas().contains(node)) {
        filling.add(number);
      }
    }
    return new NodeReport(
        up,
        allJoined ? null : hash,
        hash == topology.fileHash() ? null : file,
        healthy,
        filling,
        leads,
        diskOf(node),
        repairing,
        code.getOrDefault(node, NodeReport.Code.NONE),
        safeguards.getOrDefault(node, LAX));
  }
}
