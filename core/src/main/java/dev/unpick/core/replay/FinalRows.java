package dev.unpick.core.replay;

import dev.unpick.core.history.CounterMarks;
import dev.unpick.core.history.HistoryView;
import dev.unpick.core.history.Terms;
import dev.unpick.core.replay.Publication.RowPatch;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.history.Write;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/**
 * The rows of a key whose entries are all history, and that takes several jobs to switch. Its draft
 * no longer changes, so the partition's thread can switch the rows that live actions need while a
 * job goes through the rest.
 */
public final class FinalRows {
  private final KeyDraft draft;
  private final Setting setting;

  /** Those that a scan would find otherwise. After the first job, only the partition's thread. */
  private final NavigableSet<RowRef> replaced = new TreeSet<>(Publication.ROW_ORDER);

  FinalRows(KeyDraft draft, Setting setting) {
    this.draft = draft;
    this.setting = setting;
    draft
        .changedRows()
        .filter(row -> setting.schema().isScannable(row.ref.table()) && !Terms.isRange(row.ref))
        .filter(row -> Cells.has(row.changed, 0))
        .filter(row -> Step.differs(row.chain(0).before(Position.END)))
        .forEach(row -> replaced.add(row.ref));
  }

  /**
   * The rows that the switch has yet to insert or delete, from one on. The caller may remove them.
   */
  public Iterator<RowRef> replacedFrom(RowRef from, Publication.Progress progress) {
    RowRef start = progress.hasSwitched(from) ? Objects.requireNonNull(progress.lastRow()) : from;
    return replaced.tailSet(start, true).iterator();
  }

  public RowPatch patch(RowRef row, HistoryView history) {
    return patch(Objects.requireNonNull(draft.find(row)), setting, history);
  }

  /** Says for a new leader that some rows have switched out of their turn. */
  public Segment switched(List<RowRef> rows, Segment.Status status) {
    var marks = rows.stream().map(row -> new Segment.RowMark(row, 0, 0)).toList();
    return Segment.of(draft.key, status, marks, new Encoder(), new Encoder());
  }

  static RowPatch patch(KeyDraft.Row row, Setting setting, HistoryView history) {
    long counters = row.changed & setting.schema().counters(row.ref.table());
    long wrong = row.mark().wrong();
    Cells values;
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
    }
    CounterMarks.Mark mark =
        counters == 0
            ? null
            : row.counterMark != null ? row.counterMark : history.counterMark(row.ref);
    long swing = 0;
    for (long rest = counters; rest != 0; rest &= rest - 1) {
      swing = Math.max(swing, row.chain(Cells.first(rest)).swing());
    }
    return new RowPatch(
        row.ref,
        wrong == 0
            ? null
            : new Write(row.ref, wrong & ~counters, wrong & counters, values, Cells.EMPTY, false),
        wrong == 0 ? Cells.EMPTY : history.row(row.ref),
        mark == null ? null : mark.plus(0, swing),
        row.changed);
  }
}
