package dev.unpick.core.dependents;

import dev.unpick.core.dependents.Mark.Counter;
import dev.unpick.core.dependents.Mark.Span;
import dev.unpick.core.dependents.Mark.Swing;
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
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Write;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Finds in the index who read, looked up, scanned or guarded what a dependent action wrote. */
final class ReaderSearch {
  private record CellsOfRow(RowRef row, long cells) {}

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
  private final SearchState state;
  private final DependentSearch dependents;

  /** Where the index has only sets that no longer stand. Each earlier write would pass them all. */
  private final Map<CellsOfRow, Stretches> unset = new HashMap<>();

  ReaderSearch(
      Parts parts,
      WideActions actions,
      long throughClock,
      SearchState state,
      DependentSearch dependents) {
    this.parts = parts;
    this.actions = actions;
    this.throughClock = throughClock;
    this.state = state;
    this.dependents = dependents;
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
        new Task.LookUp(reads));
  }

  void queueRuleCells(RowRef row, long cells, Position from, Source source) {
    state.add(new Task.NextSets(row, cells, Map.of(), from, from, source));
  }

  void queueWrite(Write write, Position from, Source source) {
    RowRef row = write.row();
    long cells = write.setMask() | write.addMask();
    // An effect that is not carried out changes no value, and a guard tells of none.
    long counters = source.isAction() ? cells & parts.schema().counters(row.table()) : 0;
    state.add(new Task.NextSets(row, cells, swingsOf(write, counters), from, from, source));
    if (write.sets(0) && parts.schema().isScannable(row.table())) {
      state.add(new Task.Scans(row, from, source));
    }
  }

  private static Map<Integer, Long> swingsOf(Write write, long counters) {
    Map<Integer, Long> swings = counters == 0 ? Map.of() : new TreeMap<>();
    for (long rest = counters; rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      swings.put(
          cell, write.sets(cell) ? Long.MAX_VALUE : Terms.gap(write.values().get(cell).count(), 0));
    }
    return swings;
  }

  void run(Task.Scans task) {
    RowRef row = task.row();
    long term = Terms.row(Terms.range(row.table(), row.key()));
    long mask = Terms.reads(Cells.EXISTENCE);
    var span = new Span(term, mask, Cells.EXISTENCE, Position.END, task.source().left());
    search(span, task.from(), 0, task.source(), new Task.Scan(row.table()));
  }

  void run(Task.NextSets task) {
    RowRef row = task.row();
    long cells = task.cells();
    var cellsOfRow = new CellsOfRow(row, cells);
    Stretches known = unset.get(cellsOfRow);
    Position start = known == null ? task.after() : known.endFrom(task.after());
    Position next = parts.history().next(Terms.row(row), Terms.sets(cells), start);
    if (next == null || next.clock() > throughClock) {
      followCells(task, cells, Position.END);
      return;
    }
    Revised setter = actions.apply(next);
    Write later = setter == null ? null : setter.current().write(row);
    long ended = later == null ? 0 : cells & later.setMask();
    if (ended != 0) {
      followCells(task, ended, next);
    } else {
      unset.computeIfAbsent(cellsOfRow, _ -> new Stretches()).add(start, next);
    }
    if (ended != cells) {
      state.add(
          new Task.NextSets(row, cells & ~ended, task.swings(), task.from(), next, task.source()));
    }
  }

  private void followCells(Task.NextSets write, long cells, Position until) {
    RowRef row = write.row();
    Source source = write.source();
    var span = new Span(Terms.row(row), Terms.reads(cells), cells, until, source.left());
    search(span, write.from(), 0, source, new Task.RowRead(row, cells));
    for (int reader : parts.readers().of(row, cells)) {
      dependents.pass(
          new Lead.LookUps(reader, source, parts.id(), row, cells, write.from(), until));
    }
    write
        .swings()
        .forEach(
            (cell, size) -> {
              if ((cells & Cells.bit(cell)) != 0) {
                followGuards(new Swing(new Counter(row, cell, until), write.from(), size), source);
              }
            });
  }

  private void followGuards(Swing swing, Source source) {
    Swing all = state.widen(swing);
    RowRef row = all.counter().row();
    int cell = all.counter().cell();
    long repaired = parts.history().counterMark(row).swingFrom(all.from());
    long margins = Terms.marginsUpTo(CounterMarks.widen(all.size(), repaired));
    var span =
        new Span(Terms.guards(row, cell), margins, Cells.bit(cell), all.counter().until(), false);
    search(span, all.from(), 0, source, new Task.Guard(row, cell));
  }

  /**
   * Visits the readers in the part of a span that has not been searched yet.
   *
   * @param ageMicros how long before its action a read may have been made
   */
  private void search(Span span, Position from, long ageMicros, Source source, Task.Sought sought) {
    Position end = state.searchedFrom(span);
    Position limit = Position.after(Math.min(end.clock(), throughClock - ageMicros) + ageMicros);
    if (from.isBefore(end)
        && searchOn(
            span, from, ageMicros == 0 ? Position.min(end, limit) : limit, source, sought)) {
      state.mark(new Mark.Searched(span, from));
    }
  }

  /** Returns whether the index has anything. */
  private boolean searchOn(
      Span span, Position after, Position end, Source source, Task.Sought sought) {
    long mask = span.until().isBefore(after) ? span.lookUpsAt(after) : span.mask();
    Position next = parts.history().next(span.term(), mask, after);
    if (next == null || end.isBefore(next)) {
      return false;
    }
    state.add(new Task.Reader(span, next, end, sought, source));
    return true;
  }

  void run(Task.Reader task) {
    Revised reader = dependents.unlessVisited(task.action(), task.source());
    if (reader != null && task.sought().isIn(reader.current().reads())) {
      dependents.visit(reader, task.source());
    }
    searchOn(task.span(), task.action(), task.end(), task.source(), task.sought());
  }
}
