package dev.unpick.core.repair;

import dev.unpick.core.replay.Segment;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** When a key is next looked at during an outage, and which of its cells are fenced until then. */
final class PartialProgress {
  private static final long FENCE_MICROS = 500_000;

  /** A key rests this long for each action that was loaded, so that a busy one costs little. */
  private static final long REST_MICROS = 500;

  final long round;
  boolean queued;

  /** Null if nothing is due until its draft changes. */
  @Nullable Position dueAt;

  /** That very object was its draft's when it was last looked at. */
  private Segment.@Nullable Status seen;

  private Position restsUntil = Position.START;
  private ToLongFunction<RowRef> fenced = _ -> 0;
  private long fencedUntil;
  private long misses;

  /** It doubles with each fence, so that a key which is damaged anew all the time is left open. */
  private long patience = 2;

  PartialProgress(long round) {
    this.round = round;
  }

  @SuppressWarnings("ReferenceEquality") // Each segment brings another status, equal or not.
  boolean isDone(Segment.@Nullable Status status) {
    return dueAt == null && seen == status;
  }

  void changed(Segment.Status status) {
    dueAt = dueAt != null ? dueAt : Position.max(status.last(), restsUntil);
  }

  /** All that is left of its draft is held. */
  void done(Segment.@Nullable Status status, int work, long clock) {
    seen = status;
    dueAt = null;
    misses = 0;
    fencedUntil = 0;
    restsUntil = Position.after(clock + REST_MICROS * work);
  }

  /** Some cells would have switched, but for recent actions. */
  void missed(ToLongFunction<RowRef> cells, int work, long clock, boolean mayFence) {
    boolean fences = mayFence && ++misses >= patience;
    fenced = cells;
    fencedUntil = fences ? clock + FENCE_MICROS : 0;
    dueAt = Position.after(clock + (fences ? 0 : REST_MICROS * work));
    patience *= fences ? 2 : 1;
  }

  boolean fences(RowRef row, long cells, long clock) {
    return clock < fencedUntil && (fenced.applyAsLong(row) & cells) != 0;
  }
}
