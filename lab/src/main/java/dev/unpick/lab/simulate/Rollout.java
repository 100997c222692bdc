package dev.unpick.lab.simulate;

import dev.unpick.lab.oracle.Oracle.Presence;
import dev.unpick.model.Catalog;
import dev.unpick.sdk.Handler;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.Timeline;

/** Two rolling deployments: one adds the second versions of handlers, and one drops the first. */
final class Rollout {
  private static final long NEVER = Long.MAX_VALUE;

  private final Dice dice;
  private final Application application;
  private final MemoryCluster cluster;
  private long addedAt = NEVER;
  private long droppingAt = NEVER;
  private long droppedAt = NEVER;

  Rollout(Dice dice, Application application, MemoryCluster cluster) {
    this.dice = dice;
    this.application = application;
    this.cluster = cluster;
  }

  static Catalog firstRelease(Application application) {
    return application.catalog(handler -> handler.version() == 1);
  }

  void start(long withinMicros) {
    Timeline timeline = cluster.timeline();
    Runnable drop =
        () -> {
          droppingAt = timeline.now();
          cluster.deploy(
              application
                  .catalog(handler -> !application.isSuperseded(handler))
                  .withFingerprint(2));
          roll(1, () -> droppedAt = timeline.now());
        };
    Runnable added =
        () -> {
          addedAt = timeline.now();
          timeline.after(dice.around(withinMicros / 4), drop);
        };
    timeline.after(
        dice.around(withinMicros / 6),
        () -> {
          cluster.deploy(application.catalog(_ -> true).withFingerprint(1));
          roll(1, added);
        });
  }

  private void roll(int partition, Runnable then) {
    if (partition > cluster.catalog().partitionCount()) {
      then.run();
    } else {
      cluster.group(partition).restart();
      cluster.timeline().after(dice.around(10_000), () -> roll(partition + 1, then));
    }
  }

  /** Whether a handler was loaded everywhere, or nowhere, all through a stretch of time. */
  Presence presence(Handler<?> handler, long from, long until) {
    if (handler.version() > 1) {
      return from > addedAt ? Presence.LOADED : Presence.EITHER;
    }
    if (!application.isSuperseded(handler) || until < droppingAt) {
      return Presence.LOADED;
    }
    return from > droppedAt ? Presence.MISSING : Presence.EITHER;
  }
}
