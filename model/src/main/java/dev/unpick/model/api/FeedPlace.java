package dev.unpick.model.api;

import org.jspecify.annotations.Nullable;

/**
 * How far a follower has read one partition's changes.
 *
 * @param copyFrom the store key from which rows are still to be copied; null once all are
 * @param ahead a later point, as of which it has been given a large row. The log must have that too
 */
@SuppressWarnings("ArrayRecordComponent")
public record FeedPlace(Mark mark, byte @Nullable [] copyFrom, @Nullable Mark ahead) {
  /**
   * A point in a log of changes.
   *
   * @param stamp a hash of the way there. A restored backup reaches the same numbers with others
   */
  public record Mark(long number, long stamp) {}
}
