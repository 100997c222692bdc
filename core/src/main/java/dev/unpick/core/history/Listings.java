package dev.unpick.core.history;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Status;
import dev.unpick.model.store.Spaces;
import org.jspecify.annotations.Nullable;

/** The actions that each repair has published, and those that await a decision now. */
public final class Listings {
  /** In a listing's mask, beside the bit of the action's status: its outside effects changed. */
  public static final long OUTSIDE = 1 << 8;

  /** In a listing's mask: a refused request that would now succeed. */
  public static final long WOULD_SUCCEED = 1 << 9;

  private static final int FIRST_HANDLER_BIT = 16;

  private final Timelines<Long, Boolean> published;
  private final Timelines<Boolean, Boolean> undecided;

  public Listings(Staging staging) {
    published = new Timelines<>(staging, Spaces.POSTINGS, 'r', Encoder::number, Timelines.NO_VALUE);
    undecided = new Timelines<>(staging, Spaces.POSTINGS, 'u', Encoder::flag, Timelines.NO_VALUE);
  }

  @SuppressWarnings("EnumOrdinal") // Stored enums only ever gain constants at the end.
  public static long bit(Status status) {
    return 1L << status.ordinal();
  }

  /** The bit of a handler's actions. Handlers may share one. */
  public static long bit(String handler) {
    return 1L
        << (FIRST_HANDLER_BIT
            + Math.floorMod(Hashes.of(0, handler), Long.SIZE - FIRST_HANDLER_BIT));
  }

  public static long mask(Action action, Revision revision, boolean outside) {
    return bit(revision.status())
        | bit(action.handler())
        | (outside ? OUTSIDE : 0)
        | (revision.wouldSucceed() ? WOULD_SUCCEED : 0);
  }

  public void add(Action action, @Nullable Revision earlier, Revision revision, boolean outside) {
    Position position = action.position();
    published.put(revision.repair(), position, mask(action, revision, outside), true);
    if (revision.awaitsDecision()) {
      undecided.put(true, position, 1, true);
    } else if (earlier != null && earlier.awaitsDecision()) {
      undecided.remove(true, position);
    }
  }

  /**
   * A repair's next action with any bit of a mask, as it was when published. It may have expired.
   */
  public @Nullable Position next(long repair, Position after, long mask) {
    var item = published.next(repair, after, mask);
    return item == null ? null : item.position();
  }

  public @Nullable Position nextUndecided(Position after) {
    var item = undecided.next(true, after, 1);
    return item == null ? null : item.position();
  }
}
