package dev.unpick.lab.simulate;

import dev.unpick.model.Catalog;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.MemoryNodes;
import dev.unpick.testkit.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Breaks things at random until it is told to stop. Each fault also ends by itself. */
final class Faults {

  private final Dice dice;
  private final MemoryCluster cluster;
  private final @Nullable MemoryNodes nodes;
  private final List<Consumer<Group>> menu = new ArrayList<>();
  private final long gapMicros;
  private final int maxSkewMillis;
  private final @Nullable Upgrades upgrades;
  private boolean stopped;
  private boolean hasStarted;
  private int count;
  private int unmended;

  Faults(Dice dice, Set<Feature> features, MemoryCluster cluster, @Nullable MemoryNodes nodes) {
    this.nodes = nodes;
    this.dice = dice;
    this.cluster = cluster;
    gapMicros =
        dice.oneOf(15_000, 40_000, 120_000) * (features.contains(Feature.OVERTAKING) ? 3L : 1L);
    maxSkewMillis = dice.oneOf(20, 100, 1000);
    var kinds = new EnumMap<Feature, Consumer<Group>>(Feature.class);
    kinds.put(Feature.CRASHES, this::crash);
    kinds.put(Feature.DEPOSED_LEADERS, this::depose);
    kinds.put(Feature.OUTAGES, this::takeDown);
    kinds.put(Feature.CUTS, this::cut);
    kinds.put(Feature.STALLS, this::stall);
    kinds.put(Feature.CLOCK_SKEW, this::skew);
    kinds.keySet().retainAll(features);
    menu.addAll(kinds.values());

    upgrades =
        features.contains(Feature.UPGRADES)
            ? new Upgrades(dice, cluster, () -> stopped || !hasStarted)
            : null;
    if (upgrades != null) {
      upgrades.poll();
    }
    if (features.contains(Feature.CLOCK_SKEW)) {
      cluster.groups().forEach(this::skew);
    }
  }

  void start() {
    stopped = false;
    hasStarted = true;
    strikeLater();
  }

  /** Within a time, two sets of partitions begin to take turns. That outlasts the other faults. */
  void takeTurns(long withinMicros) {
    List<Group> some = cluster.partitions().stream().filter(_ -> dice.percent(50)).toList();
    List<Group> others = cluster.partitions().stream().filter(it -> !some.contains(it)).toList();
    unmended++;
    cluster
        .timeline()
        .after(dice.between(0, (int) withinMicros), () -> turn(some, others, dice.between(2, 8)));
  }

  private void turn(List<Group> up, List<Group> down, int left) {
    if (left == 0) {
      up.forEach(Group::start);
      unmended--;
      return;
    }
    down.forEach(group -> group.stop(survivors(group)));
    up.forEach(Group::start);
    count++;
    cluster.timeline().after(dice.between(900_000, 1_500_000), () -> turn(down, up, left - 1));
  }

  void stop() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }

  /** Whether every outage, cut and stall has ended. */
  boolean areMended() {
    return unmended == 0 && (upgrades == null || !upgrades.isUnderWay());
  }

  int count() {
    return count;
  }

  private void strikeLater() {
    cluster
        .timeline()
        .after(
            dice.around(gapMicros),
            () -> {
              if (!stopped && !menu.isEmpty()) {
                dice.pick(menu).accept(victim());
                count++;
                strikeLater();
              }
            });
  }

  /** Prefers a leader with something to lose. */
  private Group victim() {
    List<Group> busy = cluster.groups().stream().filter(g -> !g.proposals().isEmpty()).toList();
    return dice.pick(busy.isEmpty() || dice.percent(50) ? cluster.groups() : busy);
  }

  private int survivors(Group group) {
    return dice.between(0, group.proposals().size());
  }

  private void mendLater(Runnable mend) {
    unmended++;
    cluster
        .timeline()
        .after(
            dice.around(dice.percent(20) ? 300_000 : 50_000),
            () -> {
              unmended--;
              mend.run();
            });
  }

  private void crash(Group group) {
    if (dice.percent(20)) {
      group.loseProposal();
    } else {
      group.stop(survivors(group));
      group.start();
    }
  }

  private void depose(Group group) {
    group.depose(survivors(group), Duration.ofMillis(dice.between(5, 300)));
  }

  private void takeDown(Group group) {
    if (nodes != null && dice.percent(30)) {
      nodes.kill(dice.below(nodes.count())).forEach(led -> mendLater(led::start));
      return;
    }
    group.stop(survivors(group));
    mendLater(group::start);
  }

  private void cut(Group group) {
    int one = group.number();
    int other = dice.pick(cluster.groups()).number();
    Network.Route route =
        switch (dice.below(5)) {
          case 0 -> (from, _) -> from == one;
          case 1 -> (_, to) -> to == one;
          case 2 -> (from, to) -> from == one && to == Catalog.COORDINATOR;
          case 3 -> (from, to) -> from == Catalog.COORDINATOR && to == one;
          default -> (from, to) -> from == one && to == other;
        };
    Network.Hold hold = cluster.network().hold(route);
    mendLater(dice.percent(50) ? hold::release : hold::drop);
  }

  private void stall(Group group) {
    Consumer<Boolean> hold = dice.percent(50) ? group::holdCommits : group::holdRepair;
    hold.accept(true);
    mendLater(() -> hold.accept(false));
  }

  private void skew(Group group) {
    group.skew(Duration.ofMillis(dice.between(-maxSkewMillis, maxSkewMillis)));
  }
}
