package dev.unpick.core.repair;

import dev.unpick.core.control.Outage;
import dev.unpick.core.replay.Segment;
import dev.unpick.model.Position;
import org.jspecify.annotations.Nullable;

/** When a key is next looked at in one round of an outage. */
final class PartialProgress {
  /** Work that held cells cause elsewhere may keep a key busy. It then waits for the next seal. */
  private static final int MOST_MISSES = 4;

  /** A key rests this long for each action that was loaded, so that a busy one costs little. */
  private static final long REST_MICROS = 500;

  final long round;
  private final boolean sealed;
  boolean queued;
  boolean hurried;

  /** Null if nothing is due until its draft changes. */
  @Nullable Position dueAt;

  /** That very object was its draft's when it was last looked at. */
  private Segment.@Nullable Status seen;

  private Position restsUntil = Position.START;
  private int misses;
  private boolean justMissed;

  PartialProgress(Outage outage) {
    round = outage.round();
    sealed = outage.sealed();
  }

  /** Under a seal a key has one turn, since live actions may join it after that. */
  @SuppressWarnings("ReferenceEquality") // Each segment brings another status, equal or not.
  boolean isDone(Segment.@Nullable Status status) {
    return dueAt == null && (sealed ? seen != null : seen == status);
  }

  void changed(Segment.Status status) {
    if (dueAt == null) {
      dueAt = sealed ? Position.START.successor() : Position.max(status.last(), restsUntil);
    }
  }

  /** All that is left of its draft is held. */
  void done(Segment.@Nullable Status status, int work, long clock) {
    seen = status;
    dueAt = null;
    restsUntil = Position.after(clock + REST_MICROS * work);
  }

  /** A visit has kept it from switching. Returns whether that ends its turn. */
  boolean missed() {
    justMissed = true;
    return ++misses >= MOST_MISSES;
  }

  /** Whether its visits go first, as they do once after each miss. */
  boolean yields() {
    boolean was = justMissed;
    justMissed = false;
    return was;
  }
}
