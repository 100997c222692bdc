package dev.unpick.model.store;

import java.util.concurrent.TimeUnit;

/**
 * How a store divides its history. A slice is a stretch of clock values whose records share no file
 * with others, so that it can be packed once and deleted whole.
 *
 * @param sliceMicros later slices end at multiples of this
 * @param closeBefore nobody looks for a {@link Store#SHORT_LIVED} posting below this clock value
 *     again, and no record comes below it
 */
public record Slicing(long sliceMicros, long closeBefore) {
  public static final Slicing UNCHANGED = new Slicing(0, 0);

  /** Of a store that has been told nothing. */
  public static final Slicing FIRST = new Slicing(TimeUnit.DAYS.toMicros(1), 0);

  public Slicing then(Slicing next) {
    return next.sliceMicros == 0
        ? this
        : new Slicing(next.sliceMicros, Math.max(closeBefore, next.closeBefore));
  }

  /** The first clock value after the slice that a record would begin. */
  public long endOfSlice(long clock) {
    long start = clock - Math.floorMod(clock, sliceMicros);
    return start > Long.MAX_VALUE - sliceMicros ? Long.MAX_VALUE : start + sliceMicros;
  }
}
