package dev.unpick.core.state;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayDeque;

/**
 * A partition's hybrid logical clock, in microseconds. A committed ceiling stays ahead of every
 * value that leaves the partition, and a new leader starts from it. So positions rise across
 * leaders, and a read can have a fresh read point without a log entry of its own.
 */
public final class Clock {
  public static final long LEASE_MICROS = 250_000;
  private static final long HEADROOM_MICROS = 5_000;

  /** A resume or a restore takes longer, so a clock that is less ahead has passed what it lost. */
  private static final long AHEAD_MICROS = 4_000_000;

  private static final long SCATTER_MICROS = 2_000_000;

  /** Nodes whose clocks are further apart do not link. */
  public static final long LONGEST_LEAD_MICROS = 600_000_000;

  /** Over a long time, a partition takes at least this for an action. */
  private static final long MICROS_PER_ACTION = 10;

  /** So many terms in a row give different values to their actions. See {@link #tick}. */
  public static final int TERMS_APART = 16;

  private final Staging staging;
  private final Register<Long> ceiling;

  /** The highest that the leader knew to be committed when it sealed a batch, or 0. */
  private final Register<Long> committedCeiling;

  private final ArrayDeque<Raise> uncommitted = new ArrayDeque<>();
  private final long sharedAtOpening;
  private long value;

  /** The highest ceiling that this leader knows to be committed. */
  private long safe;

  private record Raise(long batch, long ceiling) {}

  public Clock(Staging staging) {
    this.staging = staging;
    ceiling = staging.register(Spaces.META, Tables.Meta.CLOCK_CEILING, Codec.NUMBER, 0L);
    value = ceiling.get();
    committedCeiling =
        staging.register(Spaces.META, Tables.Meta.COMMITTED_CEILING, Codec.NUMBER, 0L);
    sharedAtOpening = committedCeiling.get() == 0 ? value : committedCeiling.get();
    safe = Math.max(1, value);
  }

  /**
   * Below every action of any other leader that this store lacks. The store's last batches may be
   * those of a leader that had been replaced, which only a resume has committed.
   */
  public long beforeOtherLeaders() {
    return sharedAtOpening;
  }

  /** Every action so far is at or below this, and every later one above it. */
  public long read() {
    return value;
  }

  /** Just after opening: below every action that a longer log of this partition could have. */
  public long beforeLease() {
    return Math.max(0, value - LEASE_MICROS - 1);
  }

  /**
   * For a new leader. While the clock is ahead of the wall clock it only counts, and a history that
   * is lost may have counted on from the same ceiling. So each starts elsewhere. That puts it
   * further ahead, so it is left out where time does the job.
   */
  public void skipLost(long now) {
    if (value - now > AHEAD_MICROS) {
      scatter(now);
    }
  }

  /**
   * After a loss: goes on from a time. If it is far past that, it skips what a lost history can
   * have counted since its lead was the longest. So a later recovery from one store skips more.
   */
  public void skipPast(long micros) {
    if (value < micros) {
      value = micros;
    } else if (value - micros > AHEAD_MICROS) {
      value += Math.floorMod(micros - value, LONGEST_LEAD_MICROS) / MICROS_PER_ACTION;
    } else {
      scatter(micros);
    }
  }

  private void scatter(long now) {
    value += Math.floorMod(now, SCATTER_MICROS) / 2;
  }

  public long advance(long atLeast) {
    value = Math.max(value, atLeast);
    return value;
  }

  /**
   * The value for a new action. Up to its committed ceiling a leader is alone, and uses even
   * values. Past that it may have been replaced, so it uses odd ones that only its term has.
   */
  public long tick(long now) {
    long next = Math.max(value + 1, now);
    value = next + (next & 1);
    if (value > safe()) {
      long own = 2 * Staging.termOf(staging.openBatch()) + 1;
      value = next + Math.floorMod(own - next, 2 * TERMS_APART);
    }
    return value;
  }

  private long safe() {
    while (!uncommitted.isEmpty() && uncommitted.getFirst().batch <= staging.committedBatch()) {
      safe = uncommitted.remove().ceiling;
    }
    return safe;
  }

  /** Raises the ceiling if it must be, or if that is due and free. Call it before each seal. */
  public void secure(long now) {
    if (value > ceiling.get() || (staging.hasChanges() && ceiling.get() < now + LEASE_MICROS / 2)) {
      advance(now - 1); // Even if the next reading is earlier: see beforeLease.
      ceiling.set(Math.max(value + HEADROOM_MICROS, now + LEASE_MICROS));
      uncommitted.add(new Raise(staging.openBatch(), ceiling.get()));
    }
    if (staging.hasChanges() && safe() != committedCeiling.get()) {
      committedCeiling.set(safe);
    }
  }
}
