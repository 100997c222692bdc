package dev.unpick.core.replay;

import dev.unpick.core.history.CounterMarks;
import dev.unpick.core.history.Terms;
import dev.unpick.model.Cells;
import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Origin;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Passes on what one key's visits change: to its later actions, to callees, and to readers. */
final class ChangePropagation {
  final List<Cursor.RanOut> ranOut = new ArrayList<>(0);

  private final KeyView view;
  private final Setting setting;
  private final List<Finding> findings;
  private final NavigableMap<Position, Visit> queue;
  private final Set<DraftRow> changedRows = new LinkedHashSet<>(2);

  /**
   * Those of actions that have come into doubt or left it, which decides whether they are listed.
   */
  private final Set<DraftRow> doubtedRows = new LinkedHashSet<>(0);

  /** The counters that have changed, and from where. One notice covers all of one's changes. */
  private final Map<Cell, Position> counters = new LinkedHashMap<>(0);

  ChangePropagation(KeyView view, NavigableMap<Position, Visit> queue) {
    this.view = view;
    this.queue = queue;
    setting = view.setting;
    findings = view.bench.findings;
  }

  List<Segment.RowMark> marks() {
    var marks = new ArrayList<Segment.RowMark>(changedRows.size());
    changedRows.forEach(row -> marks.add(row.mark()));
    return marks;
  }

  /** Queues a cursor's next stop after a position. */
  void follow(Cursor cursor, Position after) {
    view.bench.step();
    Position next = view.history().next(cursor.term(), cursor.stops(), after);
    if (next != null && next.clock() <= Math.min(cursor.lastClock(), setting.through())) {
      queue.merge(next, Visit.of(cursor), Visit::plus);
    } else if (cursor.lastClock() > setting.through()) {
      ranOut.add(new Cursor.RanOut(cursor, after));
    }
  }

  void queue(Position later, Visit visit) {
    queue.merge(later, visit, Visit::plus);
  }

  /** Sends cursors on past an action, but not for the cells that it sets or did set. */
  void pass(List<Cursor> cursors, Position position, DraftSource source, Run run) {
    for (Cursor cursor : cursors) {
      RowRef row = cursor.row();
      long cells =
          row == null
              ? cursor.cells()
              : cursor.cells() & ~setBy(source.publishedWrite(row)) & ~setBy(run.write(row));
      if (cells != 0) {
        follow(new Cursor(cursor.term(), row, cells, cursor.lastClock()), position);
      }
    }
  }

  private static long setBy(@Nullable Write write) {
    return write == null ? 0 : write.setMask();
  }

  /** Starts cursors for the cells whose steps at a position have changed. */
  void cells(Position position, List<Step> old, List<Step> steps, Map<RowRef, Long> moved) {
    if (old.isEmpty() && steps.isEmpty() && moved.isEmpty()) {
      return;
    }
    old.forEach(step -> changedRows.add(view.draft.row(step.row())));
    steps.forEach(step -> changedRows.add(view.draft.row(step.row())));
    addRanges(moved);
    moved.forEach(
        (row, cells) -> {
          follow(new Cursor(Terms.row(row), row, cells, Cursor.OPEN), position);
          for (long rest = cells & setting.schema().counters(row.table());
              rest != 0;
              rest &= rest - 1) {
            counterMoved(row, Cells.first(rest), position);
          }
        });
  }

  /** Another epoch has revised an action, so any cell that it has ever written may have moved. */
  void addAllWritten(Revised stored, Map<RowRef, Long> moved) {
    var runs = new ArrayList<>(List.of(stored.action().run()));
    stored.revisions().forEach(revision -> runs.add(revision.run()));
    for (Run run : runs) {
      for (Write write : run.writes()) {
        RowRef row = write.row();
        long cells = (write.setMask() | write.addMask()) & setting.schema().cells(row.table());
        if (cells != 0) {
          moved.merge(row, cells, (one, other) -> one | other);
        }
      }
    }
  }

  private void addRanges(Map<RowRef, Long> moved) {
    var ranges = new ArrayList<RowRef>(0);
    moved.forEach(
        (row, cells) -> {
          if (Cells.has(cells, 0) && setting.schema().isScannable(row.table())) {
            ranges.add(Terms.range(row.table(), row.key()));
          }
        });
    ranges.forEach(range -> moved.putIfAbsent(range, Cells.EXISTENCE));
  }

  /** By row, the cells that two lists of steps leave differently. */
  static Map<RowRef, Long> moved(List<Step> old, List<Step> steps) {
    var moved = new LinkedHashMap<RowRef, Long>(4);
    Differences.forEach(
        old,
        steps,
        step -> new Cell(step.row(), step.cell()),
        (before, after) -> {
          Step either = Objects.requireNonNull(after == null ? before : after);
          if ((Step.differs(before) || Step.differs(after)) && !Terms.isRange(either.row())) {
            moved.merge(either.row(), Cells.bit(either.cell()), (one, other) -> one | other);
          }
        });
    return moved;
  }

  /**
   * Queues the guards that a counter's change could flip. A guard is indexed by how far it was from
   * flipping, so a few wrong reservations of a well-stocked product visit none of its others.
   */
  private void counterMoved(RowRef row, int cell, Position position) {
    if (setting.readTables().get(row.table())) {
      counters.merge(new Cell(row, cell), position, Position::min);
    }
    long term = Terms.guards(row, cell);
    Chain chain = view.draft.row(row).chain(cell);
    // The mark is dear to read, and says nothing of guards that are yet to be committed.
    boolean guarded = view.history().next(term, Cells.ALL, position) != null;
    long earlier = guarded ? view.counterMark(row).swingFrom(position) : 0;
    long margins = Terms.marginsUpTo(CounterMarks.widen(chain.swing(), earlier));
    Position end =
        !guarded || view.history().next(term, margins, position) == null
            ? null
            : view.nextSet(row, cell, position, Position.END);
    follow(new Cursor(term, null, margins, end == null ? Cursor.OPEN : end.clock()), position);
  }

  /**
   * The notices that new steps at a position call for. It changes nothing, and may be paused.
   *
   * @param moved since the steps that readers have been told of
   */
  List<Finding> notices(
      Position position, Map<RowRef, Long> moved, List<Step> steps, DraftSource source) {
    boolean read = false;
    for (RowRef row : moved.keySet()) {
      read |= setting.readTables().get(row.table());
    }
    if (!read) {
      return List.of();
    }
    var notices = new ArrayList<Finding>(0);
    Map<Cell, Step> after = new HashMap<>(4);
    moved.forEach(
        (row, cells) -> {
          long told = setting.readTables().get(row.table()) ? cells : 0;
          for (long rest = told & ~setting.schema().counters(row.table());
              rest != 0;
              rest &= rest - 1) {
            if (after.isEmpty()) {
              steps.forEach(step -> after.put(new Cell(step.row(), step.cell()), step));
            }
            var cell = new Cell(row, Cells.first(rest));
            notices.add(notice(position, cell, after.get(cell), source));
          }
        });
    return notices;
  }

  private Finding notice(Position position, Cell cell, @Nullable Step step, DraftSource source) {
    RowRef row = cell.row();
    Write published = source.publishedWrite(row);
    Value value =
        step != null && Step.differs(step)
            ? view.valueOf(step)
            : published != null && published.sets(cell.number())
                ? published.values().get(cell.number())
                : source.cell(row, cell.number());
    Chain chain = view.draft.changed(row, cell.number());
    Position bound =
        Objects.requireNonNullElse(chain == null ? null : chain.stepAfter(position), Position.END);
    Position until = view.nextSet(row, cell.number(), position, bound);
    boolean known = until != null && value.textBytes() <= Footprint.LARGE_BYTES;
    return new Finding.Changed(
        new Message.Notice(
            position, row, cell.number(), until == null ? bound : until, known ? value : null));
  }

  /** Amends the calls that an action makes otherwise than it did. */
  void calls(Action action, Run before, Run after) {
    // A call that moves is withdrawn from its old place, and made again in the new one.
    Differences.forEach(
        before.calls(),
        after.calls(),
        call -> Hashes.of(Hashes.of(call.identity(), call.index()), call.after()),
        (old, call) ->
            findings.add(
                new Finding.Amended(
                    action, Objects.requireNonNull(call == null ? old : call), call == null)));
  }

  /** Tells of another answer. A reader may have asked for it before an overtaker changed it. */
  void answer(Revised stored, @Nullable Revision was, @Nullable Revision draft, boolean rebased) {
    Action action = stored.action();
    if (action.origin() instanceof Origin.Request) {
      Cells answer = answerOf(stored, draft);
      if ((rebased && (stored.mayHaveAnotherAnswer() || !answer.equals(stored.answerCells())))
          || !answer.equals(answerOf(stored, was))) {
        findings.add(new Finding.Answered(action.position(), answer.get(1)));
      }
    }
  }

  private static Cells answerOf(Revised stored, @Nullable Revision draft) {
    return draft == null
        ? stored.answerCells()
        : draft.run().answerCells(stored.action().run(), draft.wouldSucceed());
  }

  /** An action with some writes has another doubt, or none. */
  void doubted(List<Write> writes) {
    if (!setting.applying()) {
      writes.stream()
          .map(write -> view.draft.find(write.row()))
          .filter(Objects::nonNull)
          .forEach(doubtedRows::add);
    }
  }

  /** Tells a call's caller that a draft is under a new order. */
  void orders(Revised stored, @Nullable Revision draft) {
    if (draft != null && stored.action().origin() instanceof Origin.Called call) {
      Message.Ordered.of(stored.action(), call, draft.verdicts().beyond(stored.verdicts()))
          .forEach(message -> findings.add(new Finding.Send(call.source(), message)));
    }
  }

  void flush() {
    counters.forEach(
        (cell, from) ->
            findings.add(
                new Finding.Changed(
                    new Message.Notice(from, cell.row(), cell.number(), Position.END, null))));
    counters.clear();
    if (!setting.applying()) {
      doubtedRows.addAll(changedRows);
      CounterMoves.preview(view, doubtedRows);
    }
  }
}
