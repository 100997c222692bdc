package dev.unpick.lab.simulate;

import dev.unpick.testkit.Conditions;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.Timeline;
import java.util.Arrays;
import java.util.Set;

/** Random delays, losses and duplicates. Some links and some disks are much slower than others. */
final class Weather implements Conditions {
  private static final long MOST_BACKLOG_MICROS = 1_500_000;

  private final Dice dice;
  private final long[][] linkMicros;
  private final long[] commitMicros;
  private final long[] turnMicros;
  private final long[] jobMicros;
  private final int[] workers;
  private final long[][] lastArrivals;
  private final Timeline timeline;
  private final boolean reorders;
  private final boolean shortOfMemory;
  private final int lossPercent;
  private final long[] backlogMicros;
  private boolean healed;

  Weather(Dice dice, Set<Feature> features, MemoryCluster cluster) {
    this.dice = dice;
    timeline = cluster.timeline();
    reorders = features.contains(Feature.REORDERING);
    shortOfMemory = features.contains(Feature.TINY_CACHES);
    int groups = cluster.groups().size();
    lastArrivals = new long[groups][groups];
    boolean slow = features.contains(Feature.SLOW_LINKS);
    linkMicros = new long[groups][groups];
    commitMicros = new long[groups];
    turnMicros = new long[groups];
    jobMicros = new long[groups];
    workers = new int[groups];
    for (int from = 0; from < groups; from++) {
      Arrays.setAll(linkMicros[from], _ -> slow ? dice.oneOf(100, 300, 2000, 15_000) : 300);
      commitMicros[from] = slow ? dice.oneOf(200, 1000, 6000) : 1000;
      turnMicros[from] = slow ? dice.oneOf(50, 200, 1500) : 100;
      jobMicros[from] = slow ? dice.oneOf(50, 200, 1500) : 100;
      workers[from] = dice.oneOf(1, 2, 4);
    }
    backlogMicros = new long[groups];
    if (features.contains(Feature.OVERTAKING)) {
      // Behind one very slow partition, the others draft far ahead of the frontier.
      Arrays.fill(backlogMicros, dice.oneOf(0, 0, 5_000, 30_000, 200_000));
      backlogMicros[dice.between(1, groups - 1)] = dice.oneOf(400_000, 1_500_000, 1_500_000);
    }
    lossPercent = features.contains(Feature.LOSS) ? dice.oneOf(2, 10, 25) : 0;
  }

  /** Every other leader has room for a few visits, and for next to nothing that it is told. */
  @Override
  public long memory(int group) {
    return shortOfMemory && group % 2 == 1 ? 16 << 10 : Conditions.super.memory(group);
  }

  void worsen() {
    healed = false;
  }

  /** Delays and reordering go on, but a link loses nothing more. */
  void heal() {
    healed = true;
  }

  @Override
  public long[] messageDelays(int from, int to) {
    long delay = dice.around(linkMicros[from][to]);
    if (!reorders) {
      delay = Math.max(delay, lastArrivals[from][to] - timeline.now());
      lastArrivals[from][to] = timeline.now() + delay;
    }
    if (!healed && dice.percent(lossPercent)) {
      // A duplicate is most dangerous when it comes long after the original.
      return dice.percent(60) ? new long[0] : new long[] {delay, dice.around(150_000)};
    }
    return new long[] {delay};
  }

  @Override
  public long commitDelay(int group) {
    return dice.around(commitMicros[group]);
  }

  @Override
  public long turnDelay(int group) {
    return dice.around(turnMicros[group]);
  }

  @Override
  public long jobDelay(int group) {
    return dice.around(jobMicros[group]);
  }

  @Override
  public long backlogDelay(int group) {
    return healed || backlogMicros[group] == 0
        ? 0
        : Math.min(dice.around(backlogMicros[group]), MOST_BACKLOG_MICROS);
  }

  @Override
  public int workers(int group) {
    return workers[group];
  }

  @Override
  public long tickDelay(int group) {
    return dice.between(5000, 25_000);
  }

  @Override
  public long receiverDelay(int group) {
    return dice.around(dice.percent(10) ? 40_000 : 2000);
  }
}
