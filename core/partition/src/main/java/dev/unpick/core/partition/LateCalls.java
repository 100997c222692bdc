package dev.unpick.core.partition;

import dev.unpick.core.history.Terms;
import dev.unpick.core.link.Delivery;
import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import org.jspecify.annotations.Nullable;

/**
 * The one exception to a lane's running in the order of its callers. The last calls of a leader
 * that was replaced unnoticed arrive only after a resume, behind those of later, lost actions.
 */
public final class LateCalls {
  private LateCalls() {}

  /** Takes every action that has just run. */
  public static void note(Parts parts, Action action) {
    if (action.origin() instanceof Origin.Called call
        && parts.loss().precedesLossOf(call.source(), call.parent())) {
      long term = Terms.lateLane(call.source(), action.key());
      parts.history().index(action.position(), new long[] {term, Terms.PRESENT});
    }
  }

  /** The last of a call that is known, and the late ones that were sent by a parent's index. */
  public static @Nullable Position lastOr(
      @Nullable Position known, Parts parts, Delivery.Lane lane, Position parent, int index) {
    if (!parts.loss().precedesLossOf(lane.source(), parent)) {
      return known;
    }
    long term = Terms.lateLane(lane.source(), lane.key());
    Position last = known;
    Position at = known == null ? parent : known;
    while ((at = parts.history().ceiling(term, Terms.PRESENT, Position.after(at.clock())))
        != null) {
      Action late = parts.history().live(at);
      if (late != null
          && late.origin() instanceof Origin.Called call
          && call.source() == lane.source()
          && late.key().equals(lane.key())) {
        if (!call.isSentBy(parent, index)) {
          break;
        }
        last = at;
      }
    }
    return last;
  }
}
