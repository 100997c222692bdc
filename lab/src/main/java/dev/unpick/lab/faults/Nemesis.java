package dev.unpick.lab.faults;

import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.load.Span;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.GroupSpec;
import dev.unpick.node.config.NodeSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/**
 * Draws faults and aims them. Apart from the weather, a group has one fault at a time, and the next
 * only once it is whole again. So the promises always apply.
 */
final class Nemesis {
  private static final Duration AIMING = Duration.ofSeconds(1);
  private static final Duration WEATHER_PAUSE = Duration.ofSeconds(4);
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
  private final Set<GroupSpec> claimed = new HashSet<>();
  private final Map<String, Long> byKind = new ConcurrentSkipListMap<>();
  private final Map<String, Long> byStage = new ConcurrentSkipListMap<>();

  Nemesis(
      Cluster cluster, Machines machines, Health health, Board board, Logbook logbook, Span span) {
    this.cluster = cluster;
    this.machines = machines;
    this.health = health;
    this.board = board;
    this.logbook = logbook;
    this.span = span;
  }

  void start(Loops loops, List<Fault> faults, SplittableRandom random) {
    boolean groupsShareNodes = cluster.nodes().size() < cluster.groups().size();
    int lanes = groupsShareNodes ? 1 : 1 + Math.ceilDiv(cluster.groups().size(), GROUPS_PER_LANE);
    List<Fault> blows = weighted(faults, fault -> fault.reach != Fault.Reach.WEATHER);
    for (int lane = 0; lane < lanes && !blows.isEmpty(); lane++) {
      SplittableRandom own = random.split();
      loops.start(Duration.ofMillis(200), () -> strike(Loops.pick(blows, own), own));
    }
    List<Fault> weather = weighted(faults, fault -> fault.reach == Fault.Reach.WEATHER);
    if (!weather.isEmpty()) {
      loops.start(
          WEATHER_PAUSE,
          () -> run(Loops.pick(weather, random), Loops.pick(cluster.groups(), random), random));
    }
  }

  void report(Figures figures) {
    figures
        .put("faults", byKind.values().stream().mapToLong(Long::longValue).sum())
        .put("faults_by_kind", byKind)
        .put("faults_by_stage", byStage);
  }

  private void strike(Fault fault, RandomGenerator random) throws IOException {
    Stage wanted = Loops.pick(List.of(Stage.values()), random);
    Loops.await(() -> wanted == Stage.QUIET || board.anyIn(wanted).isPresent(), AIMING);
    GroupSpec group = aim(board.anyIn(wanted).or(() -> board.open().stream().findFirst()), random);
    List<GroupSpec> hit = cluster.groupsOn(group.replicas().getFirst());
    if (!claim(hit)) {
      return;
    }
    if (fault.reach == Fault.Reach.MAJORITY) {
      health.beginOutage(hit);
    }
    run(fault, group, random);
    // A group that hangs stays claimed, so that its state is left for inspection.
    if (health.awaitWhole(hit)) {
      logbook.note("Recovered from " + fault + " in " + group.name());
      health.endOutage(hit);
      release(hit);
    }
  }

  private void run(Fault fault, GroupSpec group, RandomGenerator random) throws IOException {
    NodeSpec victim =
        random.nextInt(5) > 0 ? health.leaderOf(group) : Loops.pick(group.replicas(), random);
    Duration length = length(fault, random);
    var stages = new TreeSet<>(board.open().stream().map(Stage::of).toList());
    if (stages.isEmpty()) {
      stages.add(Stage.QUIET);
    }
    logbook.note(
        "FAULT %s at %s of %s for %s ms, while %s"
            .formatted(fault, victim.name(), group.name(), length.toMillis(), stages));
    byKind.merge(fault.toString(), 1L, Long::sum);
    stages.forEach(stage -> byStage.merge(stage.toString(), 1L, Long::sum));
    fault.course.run(new Strike(machines, health, logbook, random, group, victim, length));
  }

  /** The coordinator, any group, or one with the most of a repair's actions or compensations. */
  private GroupSpec aim(Optional<RepairView> repair, RandomGenerator random) {
    int dice = random.nextInt(5);
    if (dice == 0) {
      return cluster.groups().get(Catalog.COORDINATOR);
    } else if (dice == 1 || repair.isEmpty() || repair.get().partitions().isEmpty()) {
      return Loops.pick(cluster.groups(), random);
    }
    ToLongFunction<Tally> work =
        Stage.of(repair.get()) == Stage.COMPENSATING ? Tally::outsideCount : Tally::actionCount;
    List<RepairView.Share> busiest =
        repair.get().partitions().stream()
            .sorted(Comparator.comparingLong(share -> -work.applyAsLong(share.tally())))
            .limit(Math.max(BUSIEST, cluster.groups().size() / 3))
            .toList();
    return cluster.groups().get(Loops.pick(busiest, random).partition());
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

  private List<Fault> weighted(List<Fault> faults, Predicate<Fault> wanted) {
    return faults.stream()
        .filter(wanted)
        .filter(fault -> machines.hasShim() || !fault.needsShim())
        .flatMap(fault -> Collections.nCopies(fault.weight, fault).stream())
        .toList();
  }
}
