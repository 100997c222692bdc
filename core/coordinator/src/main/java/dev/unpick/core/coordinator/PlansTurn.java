package dev.unpick.core.coordinator;

import com.fasterxml.jackson.annotation.JsonAutoDetect;

/**
 * Publishing outdates every plan, so a stream of small repairs could keep a large plan from ever
 * being ready. Plans that have been overtaken therefore get a turn, during which approved repairs
 * wait. All that waited then go before the next turn, so neither side can starve the other.
 *
 * <p>It is stored, so that a coordinator that keeps failing over still comes to the end of a turn.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
final class PlansTurn {
  /** A turn that runs out before the plans are ready doubles the next. */
  private static final long FIRST_MICROS = 10_000_000;

  private static final int MAX_DOUBLINGS = 10;

  /** How long ready plans stand, so that whoever waits for one gets to see it. */
  private static final long SHOWN_MICROS = 2_000_000;

  private enum Phase {
    NONE,
    OWED,
    DRAFTING,
    SHOWN
  }

  private Phase phase = Phase.NONE;
  private long sinceMicros;
  private int doublings;

  /** The repairs up to this place in the order of publishing have waited through a turn. */
  private long waitedThrough;

  void overtaken() {
    phase = Phase.OWED;
  }

  /** Whether plans go before the repair that would be the next to publish. */
  boolean precedes(long order) {
    return phase != Phase.NONE && order > waitedThrough;
  }

  /**
   * Moves a turn on, and returns whether it changed.
   *
   * @param ready every plan that is being drafted has caught up
   * @param lastWaiting the order that the last approved repair will have
   */
  boolean advance(boolean hasPlans, boolean ready, long lastWaiting, long now) {
    long length = phase == Phase.SHOWN ? SHOWN_MICROS : FIRST_MICROS << doublings;
    if (!hasPlans || (phase != Phase.OWED && Math.abs(now - sinceMicros) >= length)) {
      doublings = hasPlans && phase == Phase.DRAFTING ? Math.min(doublings + 1, MAX_DOUBLINGS) : 0;
      phase = Phase.NONE;
      waitedThrough = lastWaiting;
    } else if (phase == Phase.OWED || (phase == Phase.DRAFTING && ready)) {
      phase = phase == Phase.OWED ? Phase.DRAFTING : Phase.SHOWN;
      sinceMicros = now;
    } else {
      return false;
    }
    return true;
  }
}
