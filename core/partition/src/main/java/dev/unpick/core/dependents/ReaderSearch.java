package dev.unpick.core.dependents;

import dev.unpick.core.history.CounterMarks;
import dev.unpick.core.history.ReadAges;
import dev.unpick.core.history.Terms;
import dev.unpick.core.history.WideActions;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.Cells;
import dev.unpick.model.Limits;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.api.Lead;
import dev.unpick.model.api.Lead.Source;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Write;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds in the index who read, looked up, scanned or guarded what a dependent action wrote. */
final class ReaderSearch {
  /** Postings under a term, up to where their cells are next set. */
  private record Span(long term, long mask, long cells, Position until, boolean left) {
    /** The further an action is past the end, the older its look-up must be to lie within. */
    long lookUpsAt(Position action) {
      return mask & ReadAges.atLeast(false, action.clock() - until.clock());
    }
  }

  private record CellsOfRow(RowRef row, long cells) {}

  /** A counter, up to where it is next set. */
  private record Counter(RowRef row, int cell, Position until) {}

  /** How far all the writes that have been found could move one, and where the first is. */
  private record Swing(Position from, long size) {
    Swing plus(Swing other) {
      return new Swing(Position.min(from, other.from), CounterMarks.widen(size, other.size));
    }
  }

  /** Ranges of positions, joined where they touch. */
  private static final class Stretches {
    private final TreeMap<Position, Position> ends = new TreeMap<>();

    Position endFrom(Position position) {
      var around = ends.floorEntry(position);
      return around == null ? position : Position.max(position, around.getValue());
    }

    void add(Position from, Position to) {
      var before = ends.floorEntry(from);
      Position start = before == null || before.getValue().isBefore(from) ? from : before.getKey();
      Position end = endFrom(to);
      ends.subMap(start, true, to, true).clear();
      ends.put(start, end);
    }
  }

  private final Parts parts;
  private final WideActions actions;
  private final long throughClock;
  private final DependentSearch dependents;

  /** From where each span has been searched. */
  private final Map<Span, Position> searched = new HashMap<>();

  /** Where the index has only sets that no longer stand. Each earlier write would pass them all. */
  private final Map<CellsOfRow, Stretches> unset = new HashMap<>();

  private final Map<Counter, Swing> swings = new HashMap<>();

  ReaderSearch(Parts parts, WideActions actions, long throughClock, DependentSearch dependents) {
    this.parts = parts;
    this.actions = actions;
    this.throughClock = throughClock;
    this.dependents = dependents;
  }

  /** How many spans and counters it remembers. */
  int marks() {
    return searched.size() + swings.size();
  }

  void followLookUps(Lead.LookUps reads) {
    Source source = reads.source();
    search(
        new Span(
            Terms.remote(reads.owner(), reads.row(), false),
            ReadAges.any(reads.cells()),
            reads.cells(),
            reads.until(),
            source.left()),
        reads.from(),
        Limits.LOOKUP_AGE_MICROS,
        source,
        seen -> seen.remotes().stream().anyMatch(read -> isAmong(read, reads)));
  }

  private static boolean isAmong(Reads.Remote read, Lead.LookUps reads) {
    return !read.cited()
        && read.partition() == reads.owner()
        && read.row().equals(reads.row())
        && (read.mask() & reads.cells()) != 0
        && reads.from().isBefore(read.point())
        && !reads.until().isBefore(read.point());
  }

  void followRuleCells(RowRef row, long cells, Position from, Source source) {
    findNextSets(row, null, cells, from, from, source);
  }

  void followWrite(Write write, Position from, Source source) {
    RowRef row = write.row();
    findNextSets(row, write, write.setMask() | write.addMask(), from, from, source);
    if (write.sets(0) && parts.schema().isScannable(row.table())) {
      long term = Terms.row(Terms.range(row.table(), row.key()));
      search(
          new Span(
              term, Terms.reads(Cells.EXISTENCE), Cells.EXISTENCE, Position.END, source.left()),
          from,
          0,
          source,
          seen -> seen.scans().stream().anyMatch(scan -> scan.table() == row.table()));
    }
  }

  /**
   * Follows each of some cells up to its next set, which comes after a position.
   *
   * @param write null if no guard on them matters
   */
  private void findNextSets(
      RowRef row, @Nullable Write write, long cells, Position from, Position after, Source source) {
    var cellsOfRow = new CellsOfRow(row, cells);
    Stretches known = unset.get(cellsOfRow);
    Position start = known == null ? after : known.endFrom(after);
    Position next = parts.history().next(Terms.row(row), Terms.sets(cells), start);
    if (next == null || next.clock() > throughClock) {
      followCells(row, write, cells, from, Position.END, source);
      return;
    }
    Revised setter = actions.apply(next);
    Write later = setter == null ? null : setter.current().write(row);
    long ended = later == null ? 0 : cells & later.setMask();
    if (ended != 0) {
      followCells(row, write, ended, from, next, source);
    } else {
      unset.computeIfAbsent(cellsOfRow, _ -> new Stretches()).add(start, next);
    }
    if (ended != cells) {
      dependents.later(() -> findNextSets(row, write, cells & ~ended, from, next, source));
    }
  }

  private void followCells(
      RowRef row, @Nullable Write write, long cells, Position from, Position until, Source source) {
    search(
        new Span(Terms.row(row), Terms.reads(cells), cells, until, source.left()),
        from,
        0,
        source,
        seen ->
            seen.rows().stream()
                .anyMatch(read -> (read.mask() & cells) != 0 && read.row().equals(row)));
    for (int reader : parts.readers().of(row, cells)) {
      dependents.pass(new Lead.LookUps(reader, source, parts.id(), row, cells, from, until));
    }
    // An effect that is not carried out changes no value, and a guard tells of none.
    if (write != null && source.isAction()) {
      followGuards(write, cells, from, until, source);
    }
  }

  private void followGuards(Write write, long cells, Position from, Position until, Source source) {
    RowRef row = write.row();
    for (long rest = cells & parts.schema().counters(row.table()); rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      long swing =
          write.sets(cell) ? Long.MAX_VALUE : Terms.gap(write.values().get(cell).count(), 0);
      Swing all = swings.merge(new Counter(row, cell, until), new Swing(from, swing), Swing::plus);
      long repaired = parts.history().counterMark(row).swingFrom(all.from);
      long margins = Terms.marginsUpTo(CounterMarks.widen(all.size, repaired));
      search(
          new Span(Terms.guards(row, cell), margins, Cells.bit(cell), until, false),
          all.from,
          0,
          source,
          seen ->
              seen.guards().stream()
                  .anyMatch(guard -> guard.cell() == cell && guard.row().equals(row)));
    }
  }

  /**
   * Visits the readers in the part of a span that has not been searched yet.
   *
   * @param ageMicros how long before its action a read may have been made
   */
  private void search(
      Span span, Position from, long ageMicros, Source source, Predicate<Reads> reads) {
    Position end = searched.getOrDefault(span, span.until);
    Position limit = Position.after(Math.min(end.clock(), throughClock - ageMicros) + ageMicros);
    if (from.isBefore(end)
        && searchOn(span, from, ageMicros == 0 ? Position.min(end, limit) : limit, source, reads)) {
      searched.put(span, from);
    }
  }

  /** Returns whether the index has anything. */
  private boolean searchOn(
      Span span, Position after, Position end, Source source, Predicate<Reads> reads) {
    long mask = span.until.isBefore(after) ? span.lookUpsAt(after) : span.mask;
    Position next = parts.history().next(span.term, mask, after);
    if (next == null || end.isBefore(next)) {
      return false;
    }
    dependents.later(
        () -> {
          Revised reader = dependents.unlessVisited(next, source);
          if (reader != null && reads.test(reader.current().reads())) {
            dependents.visit(reader, source);
          }
          searchOn(span, next, end, source, reads);
        });
    return true;
  }
}
