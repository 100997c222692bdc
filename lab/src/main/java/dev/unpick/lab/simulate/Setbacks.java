package dev.unpick.lab.simulate;

import dev.unpick.model.Catalog;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.RestoreCommand;
import dev.unpick.model.store.Batch;
import dev.unpick.model.view.Paging;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Takes groups back in time, as a resume from a lagging replica does, or a restore. */
final class Setbacks {
  /** The least that an operator needs. Clocks that are a second off have then passed the loss. */
  static final Duration HALT = Duration.ofSeconds(4);

  private final Dice dice;
  private final MemoryCluster cluster;
  private final Set<Feature> features;
  private final Consumer<Group> observer;
  private final Consumer<List<Batch>> failovers;
  private final List<Group> halted = new ArrayList<>();
  private final Pasts pasts;
  private long floorMicros;
  private long floorCommitTime;
  private int due;
  private int count;

  /**
   * @param failovers is given the log of a coordinator that is resumed alone, in place of the
   *     observer
   */
  Setbacks(
      Dice dice,
      Set<Feature> features,
      MemoryCluster cluster,
      Consumer<Group> observer,
      Consumer<List<Batch>> failovers) {
    this.failovers = failovers;
    this.dice = dice;
    this.cluster = cluster;
    this.observer = observer;
    this.features = features;
    pasts = new Pasts(cluster);
  }

  /**
   * Strikes in the coming time, and may strike again while the cluster recovers. What is committed
   * by now is never lost.
   */
  void strikeWithin(long micros) {
    floorMicros = cluster.timeline().now();
    floorCommitTime = latestCommitTime();
    Runnable strike = features.contains(Feature.RESTORES) ? this::restore : this::resume;
    long first = dice.between((int) micros / 4, (int) micros);
    later(first, strike);
    if (dice.percent(25)) {
      later(first + TimeUnit.MICROSECONDS.convert(HALT) + dice.around(200_000), strike);
    }
  }

  private void resume() {
    if (features.contains(Feature.ONLY_THE_COORDINATOR)) {
      resumeOnlyTheCoordinator();
      return;
    }
    var victims = new ArrayList<Group>();
    victims.add(
        features.contains(Feature.RESUMED_COORDINATOR)
            ? cluster.coordinator()
            : dice.pick(cluster.partitions()));
    int others = dice.oneOf(0, 0, 30, 100);
    for (Group group : cluster.partitions()) {
      if (!victims.contains(group) && dice.percent(others)) {
        victims.add(group);
      }
    }
    victims.forEach(this::resume);
  }

  /** Its last messages may reach only one partition, which need not be among those with pages. */
  private void resumeOnlyTheCoordinator() {
    if (dice.percent(40)) {
      resume(cluster.coordinator());
      return;
    }
    int reached = dice.pick(cluster.partitions()).number();
    Network.Hold others =
        cluster.network().hold((from, to) -> from == Catalog.COORDINATOR && to != reached);
    later(
        dice.around(60_000),
        () -> {
          others.drop();
          resume(cluster.coordinator());
        });
  }

  /** The survivor is a follower that lags, or a leader that was cut off and went on alone. */
  private void resume(Group group) {
    long lost = earlier();
    if (!features.contains(Feature.DEPOSED_LEADERS) || !group.isUp()) {
      // With its pages, the coordinator would hardly ever have to guess.
      Consumer<Group.Point> resume =
          group.number() == Catalog.COORDINATOR
                  && features.contains(Feature.RESUMED_COORDINATOR)
                  && dice.percent(50)
              ? group::resumeWithoutPagesFrom
              : group::resumeFrom;
      takeBack(group, () -> resume.accept(pasts.rewind(group, lost)));
      return;
    }
    long parted = cluster.timeline().now();
    Group.StrayLog stray = group.strand(Duration.ofSeconds(1));
    later(
        parted - lost,
        () -> {
          var _ = pasts.rewind(group, parted);
          takeBack(group, () -> group.resumeFrom(stray.point()));
          stray.commitTheRest();
        });
  }

  /** Every node stops, so no message from before outlives it. */
  private void restore() {
    long cut = Math.max(floorCommitTime, latestCommitTime() - lag());
    cluster.network().dropAll();
    cluster.groups().forEach(group -> takeBack(group, () -> group.restoreTo(cut)));
    cluster.groups().forEach(group -> group.markRestored(cut));
    floorCommitTime = latestCommitTime();
    later(
        TimeUnit.MICROSECONDS.convert(HALT) + dice.around(dice.oneOf(100_000, 2_000_000)),
        () -> cluster.groups().forEach(this::release));
  }

  private void release(Group group) {
    group.submit(new RestoreCommand.ShowRestore(null, Paging.MAX_LIMIT), _ -> {});
    due++;
    group.submit(
        new RestoreCommand.ReleaseRestore(),
        reply -> {
          due--;
          if (reply instanceof Reply.Refused) {
            later(100_000, () -> release(group));
          }
        });
  }

  private long latestCommitTime() {
    return cluster.groups().stream().mapToLong(Group::commitTime).max().orElseThrow();
  }

  private long lag() {
    return dice.around(dice.oneOf(10_000, 100_000, 500_000));
  }

  private long earlier() {
    return Math.max(floorMicros, cluster.timeline().now() - lag());
  }

  private void takeBack(Group group, Runnable loss) {
    if (features.contains(Feature.ONLY_THE_COORDINATOR)) {
      group.stop(0);
      failovers.accept(group.log());
      loss.run();
    } else {
      loss.run();
      observer.accept(group);
    }
    count++;
    group.holdElections(true);
    halted.add(group);
    later(
        TimeUnit.MICROSECONDS.convert(HALT) + dice.around(50_000),
        () -> {
          halted.remove(group);
          group.holdElections(halted.contains(group));
          group.start();
        });
  }

  private void later(long delayMicros, Runnable task) {
    due++;
    cluster
        .timeline()
        .after(
            delayMicros,
            () -> {
              due--;
              task.run();
            });
  }

  boolean areOver() {
    return due == 0;
  }

  int count() {
    return count;
  }
}
