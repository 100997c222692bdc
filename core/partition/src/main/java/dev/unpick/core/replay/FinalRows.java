package dev.unpick.core.replay;

import dev.unpick.core.history.CounterMarks;
import dev.unpick.core.history.CounterShift;
import dev.unpick.core.history.HistoryView;
import dev.unpick.core.history.Terms;
import dev.unpick.core.history.WideActions;
import dev.unpick.core.question.MovedCounter;
import dev.unpick.core.replay.Publication.RowPatch;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.StoreReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a key whose entries are all history, and that takes several jobs to switch. Its draft
 * no longer changes, so the partition's thread can switch the rows that live actions need while a
 * job goes through the rest.
 */
public final class FinalRows {
  /** How many rows a scan has switched at a time, and how many it looks at for those. */
  private static final int MAX_SWITCHED = 64;

  private static final int MAX_SEARCHED = 1024;

  private final KeyDraft draft;
  private final Setting setting;

  // No row from the one to the other is still to be inserted or deleted. For the partition's
  // thread.
  private RowRef clearFrom = new RowRef(0, "");
  private RowRef clearTo = clearFrom;

  FinalRows(KeyDraft draft, Setting setting) {
    this.draft = draft;
    this.setting = setting;
    var _ = draft.sortRows();
  }

  /**
   * The first rows that the switch has yet to insert or delete, if a scan has met one. Its next run
   * may get further, so they go on past its end.
   *
   * @param waits whether a row has not switched ahead of its turn
   * @return null if there are too many rows to tell at once. Asking again gets further
   */
  public @Nullable List<RowRef> inTheWayOf(
      Reads.Scan scan, Publication.Progress progress, Predicate<RowRef> waits, StoreReader store) {
    var start = new RowRef(scan.table(), scan.from());
    start = progress.hasSwitched(start) ? progress.nextRow() : start;
    if (Publication.ROW_ORDER.compare(start, clearFrom) < 0
        || Publication.ROW_ORDER.compare(start, clearTo) > 0) {
      clearFrom = start;
      clearTo = start;
    }
    var found = new ArrayList<RowRef>();
    int searched = 0;
    for (DraftRow row : draft.finalRowsFrom(clearTo, store)) {
      if (row.ref.table() != scan.table()
          || found.size() == MAX_SWITCHED
          || (found.isEmpty() && row.ref.key().compareTo(scan.to()) >= 0)) {
        break;
      }
      if (++searched > MAX_SEARCHED) {
        return found.isEmpty() ? null : found;
      }
      clearTo = found.isEmpty() ? row.ref : clearTo;
      if (!Terms.isRange(row.ref) && Cells.has(row.mark().wrong(), 0) && waits.test(row.ref)) {
        found.add(row.ref);
      }
    }
    return found;
  }

  public RowPatch patch(RowRef row, HistoryView history, StoreReader store, WideActions actions) {
    return patch(draft.finalRow(row, store), setting, history, store, actions);
  }

  /** Says for a new leader that some rows have switched out of their turn. */
  public Segment switched(List<RowRef> rows, Segment.Status status) {
    var marks = rows.stream().map(row -> new Segment.RowMark(row, 0, 0)).toList();
    return Segment.of(draft.key, status, marks, new Encoder(), new Encoder());
  }

  /** The function gives an action with its draft. */
  static RowPatch patch(
      DraftRow row,
      Setting setting,
      HistoryView history,
      StoreReader store,
      Function<Position, @Nullable Revised> repaired) {
    long counters = row.changed & setting.schema().counters(row.ref.table());
    long wrong = row.mark().wrong();
    CounterMarks.Mark mark =
        counters == 0
            ? null
            : row.counterMark != null ? row.counterMark : history.counterMark(row.ref);
    Cells values;
    var moved = new ArrayList<MovedCounter>(0);
    var shifts = new ArrayList<CounterShift>(0);
    // A chain works out its sums when it is asked.
    synchronized (row) {
      values =
          Cells.gather(
              wrong,
              cell ->
                  Cells.has(counters, cell)
                      ? Value.ofCount(row.chain(cell).shiftBefore(Position.END))
                      : Objects.requireNonNull(row.chain(cell).before(Position.END))
                          .valueIn(history, setting.epoch()));
      for (long rest = counters; rest != 0; rest &= rest - 1) {
        int cell = Cells.first(rest);
        Chain chain = row.chain(cell);
        var read = new HashMap<Long, byte[]>();
        moved.add(
            new CounterMoves(setting, history, store, repaired)
                .of(row, cell, Objects.requireNonNull(mark), read));
        shifts.add(
            chain.shift(
                cell,
                history,
                page -> read.containsKey(page) ? read.get(page) : chain.readPage(page, store)));
      }
    }

    long swing = 0;
    for (long rest = counters; rest != 0; rest &= rest - 1) {
      swing = Math.max(swing, row.chain(Cells.first(rest)).swing());
    }
    return new RowPatch(
        row.ref,
        wrong == 0
            ? null
            : new Write(row.ref, wrong & ~counters, wrong & counters, values, Cells.EMPTY, false),
        wrong == 0 ? 0 : history.row(row.ref).chars(),
        swing,
        shifts,
        row.changed,
        moved);
  }
}
