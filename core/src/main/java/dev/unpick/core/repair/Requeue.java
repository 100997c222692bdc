package dev.unpick.core.repair;

import dev.unpick.core.replay.Visit;
import dev.unpick.core.state.Register;
import dev.unpick.model.Position;
import java.util.Objects;

/** Queues some of an epoch's drafts again, a few at a time. */
final class Requeue implements WorkSource {
  private final Drafts drafts;
  private final RepairQueue queue;

  /** Those with any of these bits in their listing. */
  private final long mask;

  private final int limit;

  /** Those up to here have been queued. It is the end when there is nothing to do. */
  private final Register<Position> queuedThrough;

  Requeue(
      Drafts drafts, RepairQueue queue, long mask, int limit, Register<Position> queuedThrough) {
    this.drafts = drafts;
    this.queue = queue;
    this.mask = mask;
    this.limit = limit;
    this.queuedThrough = queuedThrough;
  }

  /** Starts from the first draft. No frontier may have been issued yet. */
  void begin() {
    if (drafts.next(Position.START, mask) != null) {
      queuedThrough.set(Position.START);
    }
  }

  /** The first draft that is yet to be queued, or the end. */
  @Override
  public Position lowMark() {
    Position from = queuedThrough.get();
    Position first = from.equals(Position.END) ? null : drafts.next(from, mask);
    return first == null ? Position.END : first;
  }

  /** Queues some, unless the queue has enough that are earlier. */
  @Override
  public boolean work(boolean queueIsFull) {
    for (int done = 0; done < limit && !queuedThrough.get().equals(Position.END); done++) {
      Position position = lowMark();
      if (!position.equals(Position.END)) {
        if (queue.isAmple(1) && queue.lowMark().isBefore(position)) {
          break;
        }
        queue.add(Objects.requireNonNull(drafts.action(position)).key(), position, Visit.PLAIN);
      }
      queuedThrough.set(position);
    }
    return false;
  }
}
