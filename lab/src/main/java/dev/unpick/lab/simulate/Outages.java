package dev.unpick.lab.simulate;

import dev.unpick.model.Deployment;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Takes whole services away until it is told to end that. They are down, or cut off from all other
 * groups while they go on serving their own clients.
 */
final class Outages {
  private final Dice dice;
  private final MemoryCluster cluster;
  private final Set<String> absent = new TreeSet<>();
  private final List<Runnable> mends = new ArrayList<>();
  private boolean armed;
  private boolean due;
  private long awaySince = Repairs.NEVER;
  private int count;

  Outages(Dice dice, MemoryCluster cluster) {
    this.dice = dice;
    this.cluster = cluster;
  }

  /** An outage will begin just before the next order, or in the midst of its repair. */
  void arm() {
    armed = true;
  }

  /** An order is about to be sent. */
  void ordered() {
    if (armed) {
      armed = false;
      if (dice.percent(65)) {
        begin(Set.of());
      } else {
        due = true;
        cluster
            .timeline()
            .after(dice.around(dice.oneOf(5_000, 20_000, 100_000)), () -> begin(Set.of()));
      }
    }
  }

  /** Whether one is about to begin. */
  boolean isDue() {
    return armed || due;
  }

  /** Other services go as these come back. */
  void takeTurns() {
    Set<String> back = absent();
    end();
    begin(back);
  }

  void end() {
    mends.forEach(Runnable::run);
    mends.clear();
    absent.clear();
    awaySince = Repairs.NEVER;
  }

  /** Whether the last outage of this run is to end {@linkplain #endWithoutDrafting slowly}. */
  boolean endsSlowly() {
    return dice.percent(40);
  }

  /** The absent services come back, and get no time for repairs at first. */
  void endWithoutDrafting(Duration duration) {
    List<Group> returning =
        cluster.partitions().stream()
            .filter(it -> absent.contains(cluster.catalog().ofPartition(it.number()).name()))
            .toList();
    returning.forEach(it -> it.holdRepair(true));
    end();
    cluster
        .timeline()
        .after(
            TimeUnit.MICROSECONDS.convert(duration),
            () -> returning.forEach(it -> it.holdRepair(false)));
  }

  Set<String> absent() {
    return new TreeSet<>(absent);
  }

  /** The true time at which the present outage began. */
  long awaySince() {
    return awaySince;
  }

  int count() {
    return count;
  }

  private void begin(Set<String> spared) {
    List<Deployment> services =
        cluster.catalog().services().stream().filter(it -> !spared.contains(it.name())).toList();
    int number = services.size() > 2 && dice.percent(15) ? 2 : 1;
    dice.shuffled(services).subList(0, number).forEach(this::takeAway);
    awaySince = cluster.timeline().now();
    due = false;
    count++;
  }

  private void takeAway(Deployment service) {
    absent.add(service.name());
    int first = service.firstPartition();
    int end = first + (dice.percent(85) ? service.partitions() : 1);
    if (dice.percent(45)) {
      Network.Hold hold =
          cluster
              .network()
              .hold((from, to) -> (from >= first && from < end) != (to >= first && to < end));
      mends.add(dice.percent(20) ? hold::release : hold::drop);
      return;
    }
    for (Group group : cluster.groups().subList(first, end)) {
      group.holdElections(true);
      group.stop(dice.between(0, group.proposals().size()));
      mends.add(
          () -> {
            group.holdElections(false);
            group.start();
          });
    }
  }
}
