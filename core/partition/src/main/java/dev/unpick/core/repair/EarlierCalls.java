package dev.unpick.core.repair;

import dev.unpick.core.history.HistoryView;
import dev.unpick.core.history.Terms;
import dev.unpick.core.link.Delivery;
import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import org.jspecify.annotations.Nullable;

/** The live calls of a lane that had been sent when a parent sent its call of an index. */
record EarlierCalls(HistoryView history, Delivery.Lane lane, Position parent, int index) {
  /**
   * The last of them, if it ran after that parent. A lane runs in the order of sending, so a long
   * queue is searched by halves, from about where history ends.
   */
  @Nullable Position last(long lastClock) {
    Position found = next(parent.clock() - 1);
    for (long end = lastClock; found != null; ) {
      Position next = next(found.clock());
      if (next == null) {
        break;
      }
      long middle = (next.clock() + Math.max(next.clock(), end)) >>> 1;
      Position far = next(middle);
      found = far == null ? next : far;
      end = far == null ? middle : end;
    }
    return found;
  }

  /** The lane's first call after a clock value, if it is one of them. */
  @Nullable Position next(long afterClock) {
    Action next =
        history.findLive(
            Terms.lane(lane.source(), lane.key()),
            afterClock,
            action ->
                action.origin() instanceof Origin.Called call
                    && call.source() == lane.source()
                    && action.key().equals(lane.key()));
    return next != null && ((Origin.Called) next.origin()).isSentBy(parent, index)
        ? next.position()
        : null;
  }
}
