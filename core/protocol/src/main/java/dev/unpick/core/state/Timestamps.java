package dev.unpick.core.state;

import dev.unpick.model.Quota;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.history.Action;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The times of a partition's actions. Each is later than the last, also within a batch and under a
 * new leader, so that a range of time can start or end between any two. None is above its action's
 * clock value.
 */
public final class Timestamps {
  /**
   * Linked nodes differ by less. A longer step back is a wrong clock being set, and is followed.
   */
  public static final long MAX_SKEW_MICROS = TimeUnit.MINUTES.toMicros(10);

  private static final int RECORDS_PER_TICK = 1024;

  /** How far a pass has got, the latest time up to there, and the clock value at which it ends. */
  private record Pass(long clock, long time, long end) {
    static final Pass DONE = new Pass(0, 0, -1);
  }

  private final Staging staging;
  private final Register<Pass> pass;
  private final Register<Long> last;

  /** The latest time from which the times have ever stepped back. */
  private final Register<Long> setBackFrom;

  /** No action before this clock value was dated earlier than its database had it. */
  private final Register<Long> firstCutBack;

  public Timestamps(Staging staging) {
    this.staging = staging;
    pass =
        staging.register(
            Spaces.META, Tables.Meta.TIMESTAMP_PASS, Codec.json(Pass.class), Pass.DONE);
    last = staging.register(Spaces.META, Tables.Meta.LAST_TIMESTAMP, Codec.NUMBER, 0L);
    setBackFrom = staging.register(Spaces.META, Tables.Meta.SET_BACK_FROM, Codec.NUMBER, 0L);
    firstCutBack =
        staging.register(
            Spaces.ATTACHED, Tables.Attached.FIRST_CUT_BACK, Codec.NUMBER, Long.MAX_VALUE);
  }

  public void noteCutBack(long clock) {
    if (clock < firstCutBack.get()) {
      firstCutBack.set(clock);
    }
  }

  public long firstCutBack() {
    return firstCutBack.get();
  }

  /** Just after the time of the last action, unless a wrong clock gave it that. */
  private long afterLast(long now) {
    return last.get() - now > MAX_SKEW_MICROS ? now : last.get() + 1;
  }

  public long next(long now) {
    long time = Math.max(now, afterLast(now));
    if (time < last.get() && last.get() > setBackFrom.get()) {
      setBackFrom.set(last.get());
    }
    last.setLazily(time);
    return time;
  }

  /** Whether every live action after one with this time has a later time. */
  public boolean onlyRisesFrom(long time) {
    return time > setBackFrom.get() && pass.get().equals(Pass.DONE);
  }

  /**
   * Earlier releases did not note the steps back, so one pass finds them while the partition
   * serves.
   */
  public void beginReading() {
    pass.set(new Pass(0, 0, new Clock(staging).read()));
  }

  public void tick() {
    if (pass.get().equals(Pass.DONE)) {
      return;
    }
    Pass read = pass.get();
    List<byte[]> records = staging.store().records(read.clock, Quota.page(RECORDS_PER_TICK));
    for (byte[] record : records) {
      Action action = HistoryCodec.header(record);
      if (action.wallMicros() < read.time && read.time > setBackFrom.get()) {
        setBackFrom.set(read.time);
      }
      read =
          new Pass(action.position().clock(), Math.max(read.time, action.wallMicros()), read.end);
    }
    pass.set((records.isEmpty() || read.clock > read.end) ? Pass.DONE : read);
  }
}
