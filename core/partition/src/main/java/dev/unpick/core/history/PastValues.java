package dev.unpick.core.history;

import dev.unpick.core.exec.Suspended;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Write;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The published values of one cell at past positions. A value is what the next write found there,
 * or else the live value. Only among adds whose notes cannot be corrected is that a long walk,
 * which can be paused, and which later questions build on.
 */
public final class PastValues {
  private static final int SHORT_WALK = 4;

  /** A key's draft has one of these for each cell that it has seen, so long values are let go. */
  static final int KEPT_CHARS = 4096;

  private final RowRef row;
  private final int cell;
  private final long term;
  private final long writers;

  /** The last answer, which is known to hold for some positions. */
  private @Nullable Stretch known;

  /** Whether finding that was a long walk, so that it is worth rolling forward. */
  private boolean dear;

  private @Nullable Walk walk;

  /** Where the values come from. */
  public interface Basis {
    HistoryView history();

    /** The action at a position as it is published. */
    default @Nullable Revised published(Position position) {
      return history().get(position);
    }

    default CounterMarks.Mark counterMark(RowRef row) {
      return history().counterMark(row);
    }

    /** No action at or before this is missing from the history. */
    default Position complete() {
      return Position.START;
    }

    /** Counts a step of a long walk. It may throw {@link Suspended}, and the walk goes on later. */
    default void step() {}
  }

  /** The value before each position from one to another, both included. */
  private record Stretch(Position from, Position to, Value value) {}

  /** A search forward from a position: where it goes on from, and the adds that it has passed. */
  private static final class Walk {
    final Position start;
    Position next;
    @Nullable Position firstWriter;
    long added;
    int steps;

    Walk(Position start) {
      this.start = start;
      next = start;
    }
  }

  public PastValues(RowRef row, int cell) {
    this.row = row;
    this.cell = cell;
    term = Terms.row(row);
    writers = Terms.writes(Cells.bit(cell));
  }

  /** The value just before a position. */
  public Value before(Position position, Basis basis) {
    boolean complete = !basis.complete().isBefore(position);
    if (known != null && !position.isBefore(known.from)) {
      if (dear && complete) {
        rollTo(position, basis);
      }
      if (!known.to.isBefore(position)) {
        return known.value;
      }
    }
    if (walk == null || !walk.start.equals(position)) {
      walk = new Walk(position);
    }
    Value value = resume(walk, basis).plus(-walk.added);
    Position to = walk.firstWriter != null ? walk.firstWriter : basis.complete();
    if (complete) {
      dear |= walk.steps > SHORT_WALK;
      boolean kept = dear || value.chars() <= KEPT_CHARS;
      known = kept ? new Stretch(position, Position.max(position, to), value) : null;
    }
    walk = null;
    return value;
  }

  /** Whether it holds a long walk, done or paused, which a fresh one would have to make again. */
  public boolean isDear() {
    return dear || walk != null;
  }

  /** The same, or null if finding it takes more than about a number of steps. */
  public @Nullable Value within(int steps, Position position, Basis basis) {
    try {
      return before(
          position,
          new Basis() {
            @Override
            public HistoryView history() {
              return basis.history();
            }

            @Override
            public @Nullable Revised published(Position at) {
              return basis.published(at);
            }

            @Override
            public void step() {
              if (Objects.requireNonNull(walk).steps > steps) {
                throw new Suspended();
              }
            }
          });
    } catch (Suspended _) {
      return null;
    }
  }

  /** Rolls over a few writes to a set, or over any number of adds. */
  private void rollTo(Position position, Basis basis) {
    for (int steps = 0; dear && Objects.requireNonNull(known).to.isBefore(position); steps++) {
      if (steps > SHORT_WALK) {
        basis.step();
      }
      Position at = basis.history().ceiling(term, writers, known.to);
      if (at == null || !at.isBefore(position)) {
        known = new Stretch(known.from, position, known.value);
        return;
      }
      Revised action = basis.published(at);
      Write write = action == null ? null : action.current().write(row);
      Position after = at.successor();
      known =
          write == null
              ? new Stretch(known.from, after, known.value)
              : new Stretch(after, after, write.applyTo(cell, known.value));
      dear = action == null || found(action, write, basis) == null;
    }
  }

  /** The value that the walk ends at. */
  private Value resume(Walk search, Basis basis) {
    for (Cells live = null; ; ) {
      Position at = basis.history().ceiling(term, writers, search.next);
      if (known != null
          && search.start.isBefore(known.from)
          && (at == null || !at.isBefore(known.from))) {
        search.firstWriter = Objects.requireNonNullElse(search.firstWriter, known.from);
        return known.value;
      }
      if (at == null) {
        if (live != null) {
          return live.get(cell);
        }
        // A write may be committed meanwhile, so the index is asked again after the row.
        live = basis.history().row(row);
        continue;
      }
      live = null;
      Revised action = basis.published(at);
      Write write = action == null ? null : action.current().write(row);
      if (action != null && write != null && write.touches(cell)) {
        search.firstWriter = Objects.requireNonNullElse(search.firstWriter, at);
        Value found = found(action, write, basis);
        if (found != null) {
          return found;
        }
        search.added += write.values().get(cell).count();
      }
      search.next = at.successor();
      if (++search.steps > SHORT_WALK) {
        basis.step();
      }
    }
  }

  /** What a write found in the cell, if its record can be trusted to say. */
  private @Nullable Value found(Revised action, @Nullable Write write, Basis basis) {
    if (write == null || !write.touches(cell)) {
      return null;
    }
    if (write.sets(cell)) {
      return write.before().get(cell);
    }
    Write first = action.action().run().write(row);
    if (first == null || !first.touches(cell)) {
      return null;
    }
    long clock = action.action().position().clock();
    OptionalLong correction =
        basis.counterMark(row).correction(row, cell, clock, basis.history().store);
    return correction.isEmpty() ? null : first.before().get(cell).plus(correction.getAsLong());
  }
}
