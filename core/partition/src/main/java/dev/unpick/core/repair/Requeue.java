package dev.unpick.core.repair;

import dev.unpick.core.history.Listings;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.replay.Visit;
import dev.unpick.core.state.Register;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.store.Tables;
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

  private Requeue(Parts parts, int space, char table, Drafts drafts, RepairQueue queue, long mask) {
    this.drafts = drafts;
    this.queue = queue;
    this.mask = mask;
    limit = parts.settings().sliceSteps();
    queuedThrough = parts.staging().register(space, table, Codec.POSITION, Position.END);
  }

  static Requeue ofPreviews(Parts parts, int space, Drafts drafts, RepairQueue queue) {
    return new Requeue(parts, space, Tables.Epoch.PREVIEW_SCAN, drafts, queue, Listings.PREVIEWS);
  }

  /** A plan may bring back rows that lack a field which came after it was drafted. */
  static Requeue forNewFields(
      Parts parts, int space, Drafts drafts, RepairQueue queue, boolean isPlan) {
    var all = new Requeue(parts, space, Tables.Epoch.NEW_FIELDS_SCAN, drafts, queue, Cells.ALL);
    Register<Long> known =
        parts.staging().register(space, Tables.Epoch.KNOWN_FIELDS, Codec.NUMBER, 0L);
    long count = parts.schema().addedFields().additions().size();
    if (count > known.get() && isPlan) {
      known.set(count);
      all.begin();
    }
    return all;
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
        if (queue.isAmple() && queue.lowMark().isBefore(position)) {
          break;
        }
        queue.add(Objects.requireNonNull(drafts.action(position)).key(), position, Visit.PLAIN);
      }
      queuedThrough.set(position);
    }
    return false;
  }
}
