package dev.unpick.lab.faults;

import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.load.LoadGenerator;
import dev.unpick.lab.load.Span;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.config.NodeSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/**
 * Draws faults and aims them. Apart from the weather, a group has one fault at a time, and the next
 * only once it is whole again. A group of five may have two, each at one replica. So the promises
 * always apply.
 */
final class Nemesis {
  private static final Duration AIMING = Duration.ofSeconds(1);
  private static final Duration DEPLOYMENT_PAUSE = Duration.ofSeconds(5);
  private static final Duration WEATHER_PAUSE = Duration.ofSeconds(4);

  /** A group that is not free by then has hung, which its own fault reports. */
  private static final Duration CLAIM_PATIENCE = Duration.ofMinutes(10);

  private static final int GROUPS_PER_LANE = 12;
  private static final int BUSIEST = 3;

  /** One fault in this many lasts for half a minute, and one outage in four lasts a minute. */
  private static final int FAULTS_PER_LONG_ONE = 40;

  private final Cluster cluster;
  private final Machines machines;
  private final Health health;
  private final Board board;
  private final Logbook logbook;
  private final Span span;
  private final List<Fault> faults;
  private final OutageCheck outageCheck;
  private final Runnable onServiceAdded;

  /** A node that has yet to restart for a new service takes up no new placement. */
  private final ReadWriteLock layout = new ReentrantReadWriteLock();

  private volatile List<GroupSpec> targets;
  private final Set<GroupSpec> claimed = new HashSet<>();
  private final Map<String, Long> byKind = new ConcurrentSkipListMap<>();
  private final Map<String, Long> byStage = new ConcurrentSkipListMap<>();

  Nemesis(
      Cluster cluster,
      Machines machines,
      Health health,
      Board board,
      Logbook logbook,
      Span span,
      List<Fault> faults,
      OutageCheck outageCheck,
      Runnable onServiceAdded) {
    this.outageCheck = outageCheck;
    this.cluster = cluster;
    this.machines = machines;
    this.health = health;
    this.board = board;
    this.logbook = logbook;
    this.span = span;
    this.faults = faults;
    this.onServiceAdded = onServiceAdded;
    this.targets = machines.topology().groups();
  }

  void start(Loops loops, SplittableRandom random) {
    boolean groupsShareNodes = cluster.nodes().size() < cluster.groups().size();
    int lanes = groupsShareNodes ? 1 : 1 + Math.ceilDiv(cluster.groups().size(), GROUPS_PER_LANE);
    List<Fault> blows =
        weighted(
            fault ->
                fault.reach != Fault.Reach.WEATHER
                    && !(fault.reach == Fault.Reach.SERVICE && groupsShareNodes));
    for (int lane = 0; lane < lanes && !blows.isEmpty(); lane++) {
      SplittableRandom own = random.split();
      loops.start(Duration.ofMillis(200), () -> strike(Loops.pick(blows, own), own));
    }
    if (faults.contains(Fault.ADD_SERVICE)) {
      SplittableRandom own = random.split();
      loops.once(
          () -> {
            addService(lanes, own);
            while (faults.contains(Fault.DEPLOY)
                && targets.size() == cluster.groups().size()
                && Span.nowMicros() < span.toMicros()) {
              deploy(own);
            }
          });
    }
    List<Fault> weather = weighted(fault -> fault.reach == Fault.Reach.WEATHER);
    if (!weather.isEmpty()) {
      loops.start(
          WEATHER_PAUSE,
          () -> {
            GroupSpec group = Loops.pick(targets, random);
            run(Loops.pick(weather, random), group, victim(group, random), random);
          });
    }
  }

  void report(Figures figures) {
    outageCheck.report(figures);
    figures
        .put("faults", byKind.values().stream().mapToLong(Long::longValue).sum())
        .put("faults_by_kind", byKind)
        .put("faults_by_stage", byStage);
  }

  private void strike(Fault fault, SplittableRandom random) throws IOException {
    if (fault.reach == Fault.Reach.SERVICE || fault.reach == Fault.Reach.CLUSTER) {
      if (layout.writeLock().tryLock()) {
        try {
          if (fault == Fault.UPGRADE) {
            upgrade(random);
          } else {
            takeWholeService(random);
          }
        } finally {
          layout.writeLock().unlock();
        }
      }
      return;
    }
    Stage wanted = Loops.pick(List.of(Stage.values()), random);
    Loops.await(() -> wanted == Stage.QUIET || board.anyIn(wanted).isPresent(), AIMING);
    GroupSpec group = aim(board.anyIn(wanted).or(() -> board.open().stream().findFirst()), random);
    boolean moves = fault.reach == Fault.Reach.PLACEMENT;
    if (moves && !layout.readLock().tryLock()) {
      return;
    }
    try {
      if (claim(beside(group))) {
        strikeClaimed(fault, group, random);
      }
    } finally {
      if (moves) {
        layout.readLock().unlock();
      }
    }
  }

  /** The other groups are spared during the check, and then fair game until it is back. */
  private void takeWholeService(SplittableRandom random) {
    List<GroupSpec> all = targets;
    if (!claimEach(all)) {
      return;
    }
    String service =
        outageCheck.choose(all.stream().skip(1).map(Nemesis::serviceOf).toList(), random);
    List<GroupSpec> down = all.stream().filter(it -> serviceOf(it).equals(service)).toList();
    List<NodeSpec> nodes = down.stream().flatMap(group -> group.replicas().stream()).toList();
    count(Fault.LONG_OUTAGE.toString(), Fault.LONG_OUTAGE + " of " + service);
    health.beginOutage(down);
    nodes.forEach(machines::kill);
    outageCheck.run(service, down);
    release(all.stream().filter(group -> !down.contains(group)).toList());
    Loops.sleep(Duration.ofSeconds(random.nextInt(10)));
    nodes.forEach(machines::start);
    if (health.awaitWhole(down)) {
      logbook.note("Recovered from the outage of " + service);
      health.endOutage(down);
      release(down);
    }
  }

  private void upgrade(SplittableRandom random) throws IOException {
    List<GroupSpec> all = targets;
    if (machines.isUpgraded() || !claimEach(all)) {
      return;
    }
    count(Fault.UPGRADE.toString(), Fault.UPGRADE + " of every node");
    health.beginOutage(all);
    machines.upgrade(random);
    if (health.awaitWhole(all)) {
      logbook.note("Recovered from the upgrade");
      health.endOutage(all);
      release(all);
    }
  }

  private boolean claimEach(List<GroupSpec> groups) {
    for (GroupSpec group : groups) {
      Loops.await(() -> hasHung() || claim(List.of(group)), CLAIM_PATIENCE);
    }
    return !hasHung();
  }

  private boolean hasHung() {
    return logbook.count(Violation.HANGS) > 0;
  }

  private static String serviceOf(GroupSpec group) {
    return group.name().split("/", 2)[0];
  }

  private void strikeClaimed(Fault fault, GroupSpec group, SplittableRandom random)
      throws IOException {
    List<GroupSpec> hit = beside(group);
    if (fault.reach == Fault.Reach.MAJORITY) {
      health.beginOutage(hit);
    }
    NodeSpec victim = victim(group, random);
    var second = new Loops();
    if (fault.reach == Fault.Reach.REPLICA && group.replicas().size() > 3 && random.nextBoolean()) {
      SplittableRandom own = random.split();
      Fault other = Loops.pick(weighted(one -> one.reach == Fault.Reach.REPLICA), own);
      List<NodeSpec> rest = group.replicas().stream().filter(node -> !node.equals(victim)).toList();
      second.once(() -> run(other, group, Loops.pick(rest, own), own));
    }
    run(fault, group, victim, random);
    second.stop();
    // A group that hangs stays claimed, so that its state is left for inspection.
    if (health.awaitWhole(hit.stream().filter(targets::contains).toList())) {
      logbook.note("Recovered from " + fault + " in " + group.name());
      health.endOutage(hit);
      release(hit);
    }
  }

  /**
   * Early in the run, with a repair under way, lists the new service and restarts every node. Other
   * faults go on meanwhile.
   */
  private void addService(int lanes, SplittableRandom random) throws IOException {
    LoadGenerator.parkUntil(span.fromMicros() + random.nextLong(1 + span.micros() / 3));
    layout.writeLock().lock();
    try {
      var units = new ArrayList<>(targets.stream().map(this::beside).distinct().toList());
      Collections.shuffle(units, random);
      var waiting = new ConcurrentLinkedQueue<>(units);
      // Nodes that hold every group would be hit by another fault with the new group half begun.
      boolean together = units.size() == 1;
      if (together && !Loops.await(() -> claim(units.getFirst()), CLAIM_PATIENCE)) {
        return;
      }
      Stage wanted = random.nextBoolean() ? Stage.DRAFTING : Stage.PUBLISHING;
      Loops.await(() -> board.anyIn(wanted).isPresent(), AIMING.multipliedBy(5));
      count(Fault.ADD_SERVICE.toString(), Fault.ADD_SERVICE + " " + Latecomer.NAME);
      machines.topology().addLatecomer();
      GroupSpec late = cluster.groups().getLast();
      if (!together) {
        late.replicas().forEach(machines::start);
        health.awaitWhole(List.of(late));
      }
      var restarts = new Loops();
      for (int lane = 0; lane < lanes; lane++) {
        SplittableRandom own = random.split();
        restarts.once(() -> restartEach(waiting, together, own));
      }
      restarts.stop();
      if (health.awaitWhole(List.of(late))) {
        logbook.note("Every node knows " + Latecomer.NAME);
        targets = cluster.groups();
        onServiceAdded.run();
      }
    } finally {
      layout.writeLock().unlock();
    }
  }

  /**
   * Gives the late service's nodes a new release, and restarts them one at a time. Other faults
   * come in between, so that its replicas crash and lead while their code differs.
   */
  private void deploy(SplittableRandom random) throws IOException {
    Loops.sleep(DEPLOYMENT_PAUSE);
    GroupSpec late = cluster.groups().getLast();
    count(
        Fault.DEPLOY.toString(),
        Fault.DEPLOY + " " + Catalog.releaseName(machines.topology().deployNext()));
    for (NodeSpec node : late.replicas()) {
      if (!Loops.await(() -> claim(beside(late)), CLAIM_PATIENCE)) {
        return;
      }
      run(random.nextBoolean() ? Fault.KILL : Fault.RESTART, late, node, random);
      if (health.awaitWhole(beside(late))) {
        release(beside(late));
      }
      Loops.sleep(AIMING);
    }
  }

  private void restartEach(
      Queue<List<GroupSpec>> waiting, boolean isClaimed, SplittableRandom random)
      throws IOException {
    for (var next = waiting.poll(); next != null; next = waiting.poll()) {
      List<GroupSpec> unit = next;
      if (isClaimed || Loops.await(() -> claim(unit), CLAIM_PATIENCE)) {
        strikeClaimed(Fault.ROLLING_RESTART, unit.getFirst(), random);
      }
    }
  }

  /** The groups that share its nodes, itself included. */
  private List<GroupSpec> beside(GroupSpec group) {
    return cluster.groupsOn(group.replicas().getFirst());
  }

  private NodeSpec victim(GroupSpec group, RandomGenerator random) {
    return random.nextInt(5) > 0 ? health.leaderOf(group) : Loops.pick(group.replicas(), random);
  }

  private void run(Fault fault, GroupSpec group, NodeSpec victim, RandomGenerator random)
      throws IOException {
    Duration length = length(fault, random);
    count(
        fault.toString(),
        "%s at %s of %s for %s ms"
            .formatted(fault, victim.name(), group.name(), length.toMillis()));
    fault.course.run(new Strike(machines, health, logbook, random, group, victim, length));
  }

  void count(String fault, String description) {
    var stages = new TreeSet<>(board.open().stream().map(Stage::of).toList());
    if (stages.isEmpty()) {
      stages.add(Stage.QUIET);
    }
    logbook.note("FAULT " + description + ", while " + stages);
    byKind.merge(fault, 1L, Long::sum);
    stages.forEach(stage -> byStage.merge(stage.toString(), 1L, Long::sum));
  }

  /** The coordinator, any group, or one with the most of a repair's actions or compensations. */
  private GroupSpec aim(Optional<RepairView> repair, RandomGenerator random) {
    int dice = random.nextInt(5);
    if (dice == 0) {
      return cluster.groups().get(Catalog.COORDINATOR);
    } else if (dice == 1 || repair.isEmpty()) {
      return Loops.pick(targets, random);
    }
    ToLongFunction<Tally> work =
        Stage.of(repair.get()) == Stage.COMPENSATING ? Tally::outsideCount : Tally::actionCount;
    List<RepairView.Share> busiest =
        repair.get().partitions().stream()
            .filter(share -> share.partition() < targets.size())
            .sorted(Comparator.comparingLong(share -> -work.applyAsLong(share.tally())))
            .limit(Math.max(BUSIEST, cluster.groups().size() / 3))
            .toList();
    return busiest.isEmpty()
        ? Loops.pick(targets, random)
        : cluster.groups().get(Loops.pick(busiest, random).partition());
  }

  /** A long fault must leave the run some time to go on. */
  private Duration length(Fault fault, RandomGenerator random) {
    boolean outage = fault == Fault.SERVICE_DOWN;
    Duration lengthy = Duration.ofSeconds(outage ? 60 : 30);
    boolean fits =
        Span.starting(Span.nowMicros(), lengthy.multipliedBy(2)).toMicros() < span.toMicros();
    return fits && random.nextInt(outage ? 4 : FAULTS_PER_LONG_ONE) == 0
        ? lengthy
        : Duration.ofMillis(random.nextInt(200, 4000));
  }

  private synchronized boolean claim(List<GroupSpec> groups) {
    return Collections.disjoint(claimed, groups) && claimed.addAll(groups);
  }

  private synchronized void release(List<GroupSpec> groups) {
    groups.forEach(claimed::remove);
  }

  private List<Fault> weighted(Predicate<Fault> wanted) {
    return faults.stream()
        .filter(wanted)
        .filter(fault -> machines.hasShim() || !fault.needsShim())
        .flatMap(fault -> Collections.nCopies(fault.weight, fault).stream())
        .toList();
  }
}
