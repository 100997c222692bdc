package dev.unpick.core.repair;

import dev.unpick.core.history.History;
import dev.unpick.core.history.Listings;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.core.state.PackedShelf;
import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Write;
import org.jspecify.annotations.Nullable;

/** One epoch's drafts: by position, in order, and by the cells whose writes they change. */
public final class Drafts {
  private final History history;
  private final PackedShelf<Position, Draft> drafts;
  private final Timelines<Boolean, Boolean> listing;
  private final Timelines<RowRef, Boolean> changes;
  private final Register<Position> unpublishedFrom;

  Drafts(Parts parts, int space) {
    Staging staging = parts.staging();
    history = parts.history();
    drafts = staging.packedShelf(space, 'd', Keys::of, Draft.CODEC);
    listing = new Timelines<>(staging, space, 'l', Encoder::flag, Timelines.NO_VALUE);
    changes = new Timelines<>(staging, space, 'c', Encoder::row, Timelines.NO_VALUE);
    unpublishedFrom = staging.register(space, 'u', Codec.POSITION, Position.START);
  }

  /** Null once it is published. */
  public @Nullable Draft get(Position position) {
    return position.isBefore(unpublishedFrom.get()) ? null : drafts.get(position);
  }

  /** The next drafted or published action with any bit of a {@link Listings} mask. */
  public @Nullable Position next(Position after, long mask) {
    var item = listing.next(true, after, mask);
    return item == null ? null : item.position();
  }

  /** The write to a row that counts in this epoch at a position. */
  public @Nullable Write write(Position position, RowRef row) {
    Draft draft = get(position);
    Revision revision = draft == null ? null : draft.revision();
    return revision == null ? history.write(position, row) : revision.run().write(row);
  }

  /**
   * The last position before another at which this epoch changes the write of any of some cells.
   */
  public @Nullable Position lastChange(RowRef row, long cells, Position before) {
    var item = changes.previous(row, before, cells);
    return item == null ? null : item.position();
  }

  void put(Action action, @Nullable Draft draft) {
    Position position = action.position();
    drafts.put(position, draft);
    if (draft != null && draft.revision() != null) {
      listing.put(
          true,
          position,
          Listings.mask(action, draft.revision(), !draft.forecasts().isEmpty()),
          true);
    } else {
      listing.remove(true, position);
    }
  }

  /**
   * Notes the cells of a row that a draft writes otherwise than history. Publishing keeps the note.
   */
  void noteChange(RowRef row, Position position, long cells) {
    if (cells == 0) {
      changes.remove(row, position);
    } else {
      changes.put(row, position, cells, true);
    }
  }

  /** The first draft that is not history yet, or the end. */
  Position firstUnpublished() {
    var item = listing.ceiling(true, unpublishedFrom.get(), Cells.ALL);
    return item == null ? Position.END : item.position();
  }

  Position firstUnpublishedChange(RowRef row, long cells) {
    return nextChange(row, cells, unpublishedFrom.get());
  }

  /** The first change to any of some cells at or after a position, or the end. */
  Position nextChange(RowRef row, long cells, Position from) {
    var item = changes.ceiling(row, from, cells);
    return item == null ? Position.END : item.position();
  }

  void markPublished(Position position) {
    drafts.put(position, null);
    unpublishedFrom.set(position.successor());
  }

  /** Those of some cells whose published value at a point may differ from the drafted one. */
  long wrongCells(RowRef row, long cells, Position point) {
    if (!firstUnpublishedChange(row, cells).isBefore(point)) {
      return 0;
    }
    long wrong = 0;
    for (long rest = cells; rest != 0; rest &= rest - 1) {
      long cell = Long.lowestOneBit(rest);
      Position change = lastChange(row, cell, point);
      if (change != null && !change.isBefore(unpublishedFrom.get())) {
        Position replaced = history.nextSet(row, cell, change);
        wrong |= replaced == null || !replaced.isBefore(point) ? cell : 0;
      }
    }
    return wrong;
  }

  /** The first position after another at which this epoch sets a cell, or the end. */
  Position nextSet(RowRef row, int cell, Position after) {
    Position at = after;
    while ((at = history.next(Terms.row(row), Terms.sets(Cells.bit(cell)), at)) != null) {
      Write write = write(at, row);
      if (write != null && write.sets(cell)) {
        return at;
      }
    }
    return Position.END;
  }
}
