package dev.unpick.lab.simulate;

import dev.unpick.model.Catalog;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Releases;
import dev.unpick.model.store.Batch;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import dev.unpick.oracle.Oracle.Presence;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Rolls out the application's releases one replica at a time, and may roll the last one back. A
 * group's leaders meanwhile have either. Later the copies of the first release are lost, and may
 * come back. It checks that a release is activated only once every replica has it.
 */
final class Rollout implements Checker {
  private static final long NEVER = Long.MAX_VALUE;
  private static final int REPLICAS = 3;

  private record Everywhere(int partition, long release) {}

  private final Dice dice;
  private final List<Catalog> releases;
  private final MemoryCluster cluster;
  private final List<List<Catalog>> replicas = new ArrayList<>();
  private final Set<Everywhere> completed = new HashSet<>();
  private final int rollbackPercent;
  private boolean underway;
  private long lostAt = NEVER;
  private long foundAt = NEVER;

  Rollout(Dice dice, Application application, MemoryCluster cluster) {
    this.dice = dice;
    this.cluster = cluster;
    releases = application.releases();
    rollbackPercent = application.changesKinds() ? 60 : 25;
    for (Group group : cluster.partitions()) {
      replicas.add(new ArrayList<>(Collections.nCopies(REPLICAS, releases.getFirst())));
      completed.add(new Everywhere(group.number(), releases.getFirst().fingerprint()));
    }
  }

  void start(long withinMicros) {
    underway = true;
    var order = new ArrayList<>(releases.subList(1, releases.size()));
    if (dice.percent(rollbackPercent)) {
      order.add(releases.get(releases.size() - 2));
    }
    deploy(order, withinMicros / 6);
  }

  boolean isUnderway() {
    return underway;
  }

  private void deploy(List<Catalog> order, long gapMicros) {
    if (order.isEmpty()) {
      loseFirstRelease(gapMicros);
      return;
    }
    var steps = new ArrayList<Integer>();
    cluster
        .partitions()
        .forEach(group -> steps.addAll(Collections.nCopies(REPLICAS, group.number())));
    Runnable begin =
        () -> {
          cluster.keepCode(order.getFirst());
          roll(
              order.getFirst(),
              steps,
              gapMicros / steps.size(),
              () -> deploy(order.subList(1, order.size()), gapMicros));
        };
    cluster.timeline().after(dice.around(gapMicros), begin);
  }

  private void roll(Catalog release, List<Integer> steps, long gapMicros, Runnable then) {
    if (steps.isEmpty()) {
      then.run();
      return;
    }
    Group group = cluster.group(steps.remove(/* index */ dice.below(steps.size())));
    List<Catalog> own = replicas.get(group.number() - 1);
    own.set(Collections.frequency(steps, group.number()), release);
    group.setReplicas(own);
    boolean last = !steps.contains(group.number());
    if (last) {
      completed.add(new Everywhere(group.number(), release.fingerprint()));
    }
    if (group.isUp() && (last || dice.percent(60))) {
      group.stop(dice.between(0, group.proposals().size()));
      group.start();
    }
    cluster.timeline().after(dice.around(gapMicros), () -> roll(release, steps, gapMicros, then));
  }

  private void loseFirstRelease(long gapMicros) {
    if (dice.percent(40)) {
      underway = false;
      return;
    }
    lostAt = cluster.timeline().now();
    cluster.loseCode(releases.getFirst());
    underway = dice.percent(70);
    Runnable find =
        () -> {
          foundAt = cluster.timeline().now();
          cluster.keepCode(releases.getFirst());
          underway = false;
        };
    if (underway) {
      cluster.timeline().after(dice.around(10 * gapMicros), find);
    }
  }

  boolean hasEverLostARelease() {
    return lostAt != NEVER;
  }

  /** Whether a release has been lost at any time since a true time. */
  boolean hasLackedAReleaseSince(long time) {
    return lostAt != NEVER && time <= foundAt;
  }

  boolean lacksARelease() {
    return lostAt != NEVER && foundAt == NEVER;
  }

  /** Whether the nodes had copies of a release, or had none, all through a stretch of time. */
  Presence presence(long release, long from, long until) {
    if (release != releases.getFirst().fingerprint() || until < lostAt || from > foundAt) {
      return Presence.LOADED;
    }
    return from > lostAt && until < foundAt ? Presence.MISSING : Presence.EITHER;
  }

  @Override
  public void committed(int partition, Batch batch) {
    for (Batch.Put put : batch.puts()) {
      if (put.space() == Spaces.META
          && put.key()[0] == Tables.Meta.RELEASES
          && put.value() != null) {
        Releases recorded = Releases.CODEC.decode(put.value());
        long active = recorded.active().fingerprint();
        // An empty partition has nothing else to run.
        require(
            recorded.activations().size() == 1
                || completed.contains(new Everywhere(partition, active)),
            () ->
                "Partition "
                    + partition
                    + " activated release "
                    + active
                    + ", which a replica lacks");
      }
    }
    for (Batch.Append record : batch.records()) {
      Action action = HistoryCodec.ACTION.decode(record.bytes());
      require(
          action.version() != 0 || action.run().isCancelled(),
          () -> "A call did not wait for its code: " + action);
    }
  }
}
