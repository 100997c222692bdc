package dev.unpick.core.repair;

import dev.unpick.core.history.History;
import dev.unpick.core.state.Clock;
import dev.unpick.model.Position;
import org.jspecify.annotations.Nullable;

/** Decides which job an attempt starts next. */
final class JobPicker {
  private static final long FAR_BEHIND_MICROS = 5_000_000;

  private final History history;
  private final Clock clock;
  private final RepairQueue queue;
  private final Scouting scouting;
  private final DraftSpiller draftSpiller;
  private final Arrivals arrivals;
  private final Surveys surveys;
  private final Publisher publisher;
  private final Sweeps sweeps;
  private final Drafter drafter;
  private long arrivalsTurnClock;

  JobPicker(
      History history,
      Clock clock,
      RepairQueue queue,
      Scouting scouting,
      DraftSpiller draftSpiller,
      Arrivals arrivals,
      Surveys surveys,
      Publisher publisher,
      Sweeps sweeps,
      Drafter drafter) {
    this.history = history;
    this.clock = clock;
    this.queue = queue;
    this.scouting = scouting;
    this.draftSpiller = draftSpiller;
    this.arrivals = arrivals;
    this.surveys = surveys;
    this.publisher = publisher;
    this.sweeps = sweeps;
    this.drafter = drafter;
  }

  boolean isFull() {
    return queue.isFull(scouting.width() != RunAheadWindow.FREE || scouting.isUnderway());
  }

  /** Whether it runs freely, far behind the present or through many keys that are due. */
  boolean hasBacklog() {
    return scouting.width() == RunAheadWindow.FREE
        && (clock.read() - queue.lowMark().clock() > FAR_BEHIND_MICROS || publisher.hasBacklog());
  }

  /** For a key that has been handed back. It takes the place of its last job. */
  Jobs.@Nullable Job nextDraft(Position frontier) {
    long through = history.committedThrough(clock.read());
    return isFull() || arrivals.isBehind()
        ? null
        : drafter.next(scouting.end(queue), scouting.width(), through, frontier, scouting.safe());
  }

  /** For the keys whose switch live work waits for. */
  Jobs.@Nullable Job nextAwaited() {
    return publisher.isAwaited() ? publisher.next(history.committedThrough(clock.read())) : null;
  }

  /** Messages go first: drafting without them would only have to be done again. */
  Jobs.@Nullable Job next(Position frontier, boolean alone, long now) {
    long through = history.committedThrough(clock.read());
    boolean full = isFull();
    Jobs.Job job = draftSpiller.next(through);
    // Live traffic alone can keep the queue full, so messages get a turn whenever it has turned
    // over.
    if (job == null && !alone && (!full || queue.lowMark().clock() > arrivalsTurnClock)) {
      arrivalsTurnClock = clock.read();
      job = arrivals.next(through, now);
    }
    job = job != null ? job : surveys.next(through);
    job = job != null ? job : publisher.next(through);
    if (job != null) {
      return job;
    }
    Position end = full ? Position.END : scouting.end(queue);
    int width = full ? RunAheadWindow.FREE : scouting.width();
    if (!full) {
      // A sweep can wait unless it may find work before what is drafted next, or little is queued.
      job =
          sweeps.next(
              width == RunAheadWindow.FREE && !queue.isAmple() ? Position.END : end,
              width,
              through);
      if (job != null || arrivals.isBehind()) {
        return job;
      }
    }
    job = drafter.next(end, width, through, frontier, scouting.safe());
    // However much is queued, it may all be waiting for a sweep.
    job = job != null ? job : sweeps.next(queue.lowMark(), width, through);
    return job != null ? job : drafter.nextReadAhead(through);
  }
}
