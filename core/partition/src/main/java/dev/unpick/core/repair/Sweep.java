package dev.unpick.core.repair;

import dev.unpick.core.history.HistoryView;
import dev.unpick.core.history.ReadAges;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Reads;
import org.jspecify.annotations.Nullable;

/**
 * A walk over the actions after a position that are posted under a term.
 *
 * @param mask 0 if it is for just the action at the position
 * @param reads if the term is that of another partition's row, the reads that are of interest
 */
record Sweep(long term, long mask, Position after, long lastClock, @Nullable Window reads) {
  private static final long USUAL_LOOK_UP_MICROS = 128_000;

  static final Codec<Sweep> CODEC =
      new Codec<>(
          (out, s) ->
              out.fixed(s.term)
                  .mask(s.mask)
                  .position(s.after)
                  .number(s.lastClock)
                  .optional(s.reads, Window::write),
          in ->
              new Sweep(
                  in.fixed(), in.mask(), in.position(), in.number(), in.optional(Window::read)));

  /** The read points of a row from one to another, both included. */
  record Window(int partition, RowRef row, boolean cited, Position first, Position last) {
    /** A look-up that the first run did not make has the action's own position. */
    boolean concerns(Action action) {
      if (!cited) {
        Position point = action.run().reads().lookupPoint(partition, row);
        return holds(point == null ? action.position() : point);
      }
      for (Reads.Remote read : action.run().reads().remotes()) {
        if (read.partition() == partition && read.row().equals(row) && holds(read.point())) {
          return true;
        }
      }
      return false;
    }

    private boolean holds(Position point) {
      return !point.isBefore(first) && !last.isBefore(point);
    }

    private boolean isApartFrom(@Nullable Window other) {
      return other != null
          && (last.successor().isBefore(other.first) || other.last.successor().isBefore(first));
    }

    private @Nullable Window hull(@Nullable Window other) {
      return other != null
              && partition == other.partition
              && cited == other.cited
              && row.equals(other.row)
          ? new Window(
              partition,
              row,
              cited,
              Position.min(first, other.first),
              Position.max(last, other.last))
          : null;
    }

    private static void write(Encoder out, Window w) {
      out.number(w.partition).row(w.row).flag(w.cited).position(w.first).position(w.last);
    }

    private static Window read(Decoder in) {
      return new Window(in.count(), in.row(), in.flag(), in.position(), in.position());
    }
  }

  static Sweep at(Position position) {
    return new Sweep(0, 0, position, position.clock(), null);
  }

  /** The two as one, or null if they do not overlap. */
  @Nullable Sweep merge(Sweep other) {
    if (mask == 0
        || other.mask == 0
        || after.clock() > other.lastClock
        || other.after.clock() > lastClock
        || (reads != null && reads.isApartFrom(other.reads))) {
      return null;
    }
    return new Sweep(
        term,
        mask | other.mask,
        Position.min(after, other.after),
        Math.max(lastClock, other.lastClock),
        reads == null ? null : reads.hull(other.reads));
  }

  /** The same, for the actions after a position. */
  Sweep from(Position position) {
    return mask == 0 || !after.isBefore(position)
        ? this
        : new Sweep(term, mask, position, lastClock, reads);
  }

  /** Its first action up to a clock value, if the index has one. */
  @Nullable Position first(HistoryView history, long through) {
    Position first = mask == 0 ? after : next(history, after);
    return first == null || first.clock() > Math.min(lastClock, through) ? null : first;
  }

  /** Whether an action is hardly worth checking. A look-up is seldom much older than its action. */
  boolean likelyConcerns(Position action) {
    return reads == null
        || (!reads.cited
            && action.clock() - reads.first.clock() > USUAL_LOOK_UP_MICROS
            && !reads.last.isBefore(action));
  }

  /** The action is null if it did not run live. */
  boolean concerns(@Nullable Action action) {
    return action == null || reads == null || reads.concerns(action);
  }

  /** The further an action is past the window, the older a read of it must be to lie within. */
  private @Nullable Position next(HistoryView history, Position from) {
    long sought = maskAt(from);
    Position next = history.next(term, sought, from);
    while (next != null && next.clock() <= lastClock && maskAt(next) != sought) {
      sought = maskAt(next);
      next = history.ceiling(term, sought, next);
    }
    return next;
  }

  private long maskAt(Position action) {
    return reads == null
        ? mask
        : mask & ReadAges.atLeast(reads.cited, action.clock() - reads.last.clock());
  }

  /** Whether the index has anything for it after a position. */
  boolean findsAny(HistoryView history, Position from) {
    Position start = Position.max(after, from);
    Position next = start.clock() > lastClock ? null : next(history, start);
    return next != null && next.clock() <= lastClock;
  }
}
