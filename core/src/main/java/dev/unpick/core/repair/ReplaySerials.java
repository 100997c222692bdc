package dev.unpick.core.repair;

import dev.unpick.core.history.Listings;
import dev.unpick.core.history.Serials;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.Finding;
import dev.unpick.core.replay.SerialGrant;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.state.Register;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Run;
import java.util.Objects;

/**
 * Grants serial numbers to replays. Those that a plan only previewed are drawn again once it is
 * applied.
 */
final class ReplaySerials {
  private final Serials serials;
  private final Serials.Preview preview;
  private final Register<Boolean> applying;
  private final Drafts drafts;
  private final RepairQueue queue;

  /** The drafts with previewed numbers up to here have been queued. */
  private final Register<Position> queuedThrough;

  ReplaySerials(
      Parts parts, int space, Register<Boolean> applying, Drafts drafts, RepairQueue queue) {
    this.applying = applying;
    this.drafts = drafts;
    this.queue = queue;
    serials = parts.serials();
    preview = serials.new Preview(parts.staging(), space);
    queuedThrough = parts.staging().register(space, 'Z', Codec.POSITION, Position.START);
  }

  SerialGrant grant(Finding.NeedsSerial need) {
    Action action = need.action();
    long number =
        switch (need.kind()) {
          case PEEKED -> serials.peek(need.sequence(), 0);
          case PREVIEWED ->
              Objects.requireNonNullElseGet(
                  serials.known(action, need.sequence(), need.name()),
                  () -> preview.number(action, need.sequence(), need.name()));
          case ISSUED -> serials.forReplay(action, need.sequence(), need.name());
        };
    return new SerialGrant(new Run.Serial(need.sequence(), need.name(), number), need.kind());
  }

  /**
   * Whether a draft is from a job that began before the plan was applied, and previews a number.
   */
  boolean isOutdated(Finding.Drafted draft) {
    return applying.get() && (draft.listing() & Listings.PREVIEWS) != 0;
  }

  /** The first draft that is yet to be queued, or the end. */
  Position lowMark() {
    Position first = applying.get() ? drafts.next(queuedThrough.get(), Listings.PREVIEWS) : null;
    return first == null ? Position.END : first;
  }

  /** Queues some, unless the queue has enough that are earlier. */
  void queueSome(int limit) {
    for (int done = 0; done < limit && !lowMark().equals(Position.END); done++) {
      Position position = lowMark();
      if (queue.isAmple(1) && queue.lowMark().isBefore(position)) {
        return;
      }
      queue.add(Objects.requireNonNull(drafts.action(position)).key(), position, Visit.PLAIN);
      queuedThrough.set(position);
    }
  }
}
