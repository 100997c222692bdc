package dev.unpick.lab.simulate;

import dev.unpick.model.Deployment;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a service restarting at all times: the next goes just before or after the last is back.
 * Beside that a leader dies about every second, and each fifth is the coordinator's.
 */
final class Restarts {
  private static final int COORDINATOR_EVERY = 5;

  private final Dice dice;
  private final MemoryCluster cluster;
  private final int awayMicros;
  private final int failoverMicros;
  private @Nullable Deployment last;
  private boolean stopped = true;
  private int pending;
  private int services;
  private int leaders;

  Restarts(Dice dice, MemoryCluster cluster) {
    this.dice = dice;
    this.cluster = cluster;
    awayMicros = dice.oneOf(1_200_000, 2_000_000, 4_000_000);
    failoverMicros = dice.oneOf(100_000, 300_000, 600_000);
  }

  void startWithin(long micros) {
    stopped = false;
    later(dice.between(0, (int) micros), this::restartAService);
    later(dice.between(0, (int) micros), this::killALeader);
  }

  /** Those that are away still take their time. */
  void stop() {
    stopped = true;
  }

  boolean areOver() {
    return pending == 0;
  }

  /** How many restarts of whole services have begun. */
  int ofServices() {
    return services;
  }

  int count() {
    return services + leaders;
  }

  private void restartAService() {
    if (stopped) {
      return;
    }
    Deployment next =
        dice.pick(cluster.catalog().services().stream().filter(it -> !it.equals(last)).toList());
    last = cluster.catalog().services().size() > 1 ? next : null;
    services++;
    int micros = dice.between(awayMicros, awayMicros * 5 / 4);
    int first = next.firstPartition();
    takeDown(cluster.groups().subList(first, first + next.partitions()), micros);
    later(micros + dice.between(-200_000, 50_000), this::restartAService);
  }

  private void killALeader() {
    if (stopped) {
      return;
    }
    Group group =
        leaders++ % COORDINATOR_EVERY == 1
            ? cluster.coordinator()
            : dice.pick(cluster.partitions());
    takeDown(List.of(group), dice.between(failoverMicros, 3 * failoverMicros));
    later(dice.between(800_000, 1_200_000), this::killALeader);
  }

  private void takeDown(List<Group> groups, long micros) {
    List<Group> up = groups.stream().filter(Group::isUp).toList();
    up.forEach(group -> group.stop(dice.between(0, group.proposals().size())));
    later(micros, () -> up.forEach(Group::start));
  }

  private void later(long micros, Runnable task) {
    pending++;
    cluster
        .timeline()
        .after(
            micros,
            () -> {
              pending--;
              task.run();
            });
  }
}
