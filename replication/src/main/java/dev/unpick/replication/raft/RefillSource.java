package dev.unpick.replication.raft;

import org.jspecify.annotations.Nullable;

/**
 * Chooses the replica that a refill reads. Each has its rows in files of its own, and only the same
 * replica's later snapshots share those. So a refill keeps its source when the lead moves on, and
 * waits for one that is away for as long as the refill had taken until then. Only under the group's
 * lock.
 */
final class RefillSource {
  /** Time for a source that is well to save a snapshot. */
  private static final int LEAST_PATIENCE_TICKS = 2000 / RaftGroup.TICK_MILLIS;

  private static final int MOST_PATIENCE_TICKS = 60_000 / RaftGroup.TICK_MILLIS;

  private @Nullable String source;
  private int ticks;

  /** Zero while the source serves. */
  private int giveUpAtTick;

  /** The source is that of a refill which a restart has cut short. */
  RefillSource(@Nullable String source) {
    this.source = source;
  }

  void tick() {
    ticks += source == null ? 0 : 1;
  }

  String choose(String leader) {
    source = source == null ? leader : source;
    return source;
  }

  /** The source has been sending files until now. */
  void served() {
    giveUpAtTick = 0;
  }

  /** The source is down, cut off or behind. */
  void failed(String leader) {
    if (giveUpAtTick == 0) {
      giveUpAtTick = ticks + Math.clamp(ticks, LEAST_PATIENCE_TICKS, MOST_PATIENCE_TICKS);
    } else if (ticks >= giveUpAtTick) {
      source = leader;
      giveUpAtTick = 0;
    }
  }

  /** The replica has caught up, or what the source sent was of no use. */
  void forget() {
    source = null;
    ticks = 0;
    giveUpAtTick = 0;
  }
}
