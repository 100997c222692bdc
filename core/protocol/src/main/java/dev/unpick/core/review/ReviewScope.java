package dev.unpick.core.review;

import dev.unpick.model.Hashes;
import java.util.Map;

/**
 * One review.
 *
 * @param link names the review, and stands for the epoch in the packets of its leads
 * @param throughClock no effect that has changed up to the epoch is later
 * @param stoppable the epoch of each repair that has published, and may yet be taken back. The
 *     decisions that those have settled count as open, since a stop would open them again
 */
public record ReviewScope(long link, long epoch, long throughClock, Map<Long, Long> stoppable) {
  /** Far above every epoch, and below the outbox's link. */
  private static final long FIRST_LINK = 1L << 61;

  /** A coordinator that has gone back uses its serial numbers again, but under another tenure. */
  public static long linkOf(Review.Kind kind, long tenure, long serial) {
    long digest = (Hashes.of(tenure, serial) >>> 4) << 1;
    return FIRST_LINK | digest | (kind == Review.Kind.STEPS ? 1 : 0);
  }

  /** Whether the epoch of a packet stands for a review. */
  public static boolean isLink(long epoch) {
    return epoch >= FIRST_LINK && epoch < 2 * FIRST_LINK;
  }

  public static Review.Kind kindOf(long link) {
    return (link & 1) == 1 ? Review.Kind.STEPS : Review.Kind.DECISIONS;
  }
}
