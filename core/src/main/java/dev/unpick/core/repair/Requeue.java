package dev.unpick.core.repair;

import dev.unpick.core.replay.Visit;
import dev.unpick.core.state.Register;
import dev.unpick.model.Position;
import dev.unpick.model.history.Action;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Queues the actions of a listing again, a few at a time. */
final class Requeue {
  private final Drafts drafts;
  private final RepairQueue queue;

  /** Gives the next of them after a position, if there is one. */
  private final Function<Position, @Nullable Position> next;

  /** Those up to here have been queued. It is the end when there is nothing to do. */
  private final Register<Position> queuedThrough;

  Requeue(
      Drafts drafts,
      RepairQueue queue,
      Function<Position, @Nullable Position> next,
      Register<Position> queuedThrough) {
    this.drafts = drafts;
    this.queue = queue;
    this.next = next;
    this.queuedThrough = queuedThrough;
  }

  /** Starts from the first draft. No frontier may have been issued yet. */
  void begin() {
    if (next.apply(Position.START) != null) {
      queuedThrough.set(Position.START);
    }
  }

  /** The first draft that is yet to be queued, or the end. */
  Position lowMark() {
    Position from = queuedThrough.get();
    Position first = from.equals(Position.END) ? null : next.apply(from);
    return first == null ? Position.END : first;
  }

  /** Queues some, unless the queue has enough that are earlier. */
  void queueSome(int limit) {
    for (int done = 0; done < limit && !queuedThrough.get().equals(Position.END); done++) {
      Position position = lowMark();
      if (!position.equals(Position.END)) {
        if (queue.isAmple(1) && queue.lowMark().isBefore(position)) {
          return;
        }
        // Release 0.4.0 could list a call that a stopped repair had only drafted.
        Action action = drafts.action(position);
        if (action != null) {
          queue.add(action.key(), position, Visit.PLAIN);
        }
      }
      queuedThrough.set(position);
    }
  }
}
