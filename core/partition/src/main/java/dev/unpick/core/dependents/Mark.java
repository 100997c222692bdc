package dev.unpick.core.dependents;

import dev.unpick.core.history.CounterMarks;
import dev.unpick.core.history.ReadAges;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;

/** What a {@link DependentSearch} remembers, so that it does nothing twice. */
sealed interface Mark {
  record Visited(Position position, boolean left, boolean callsOnly) implements Mark {}

  /** From where a span has been searched. */
  record Searched(Span span, Position from) implements Mark {}

  /** How far all the writes that have been found could move a counter, and where the first is. */
  record Swing(Counter counter, Position from, long size) implements Mark {
    Swing plus(Swing other) {
      return new Swing(
          counter, Position.min(from, other.from), CounterMarks.widen(size, other.size));
    }
  }

  /** Postings under a term, up to where their cells are next set. */
  record Span(long term, long mask, long cells, Position until, boolean left) {
    /** The further an action is past the end, the older its look-up must be to lie within. */
    long lookUpsAt(Position action) {
      return mask & ReadAges.atLeast(false, action.clock() - until.clock());
    }
  }

  /** A counter, up to where it is next set. */
  record Counter(RowRef row, int cell, Position until) {}
}
