package dev.unpick.core.attach;

import dev.unpick.core.state.StateTable;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.RowChange;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Transaction;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What the database held wrongly until an undo. An application may have read it, and save it. */
public final class WrongValues {
  /** An undo has changed a row. */
  record Row(long micros, boolean deleted) {}

  private record Cell(RowName row, int slot) {}

  private record Held(RowName row, int slot, @Nullable String value) {
    Held {
      value = CellChange.identity(value);
    }
  }

  /** A value that only came with an undone insert, or was recast, may be the right one too. */
  private record Undone(long micros, boolean mayBeRight) {}

  /** The entry whose add last led to a value, and the one that had last set its cell. */
  private record Added(long micros, long number, long setBy) {}

  /** The first and last undone entries that wrote to a number, and the last before their undo. */
  private record Span(long micros, long first, long last, long until) {
    boolean spoils(Added sum) {
      return sum.setBy <= last && first <= sum.number && sum.number <= until;
    }
  }

  private record Spans(long micros, List<Span> all) {}

  private final StateTable<RowName, Row> rows;
  private final StateTable<Held, Undone> undone;
  private final StateTable<Held, Added> added;
  private final StateTable<Cell, Spans> spans;

  public WrongValues(ExpiringTables expiring) {
    rows = expiring.table(Tables.Attached.UNDONE_ROWS, RowName.class, Row.class, Row::micros);
    undone =
        expiring.table(Tables.Attached.UNDONE_VALUES, Held.class, Undone.class, Undone::micros);
    added = expiring.table(Tables.Attached.ADDED_VALUES, Held.class, Added.class, Added::micros);
    spans = expiring.table(Tables.Attached.UNDONE_SPANS, Cell.class, Spans.class, Spans::micros);
  }

  @Nullable Row of(RowName row) {
    return rows.get(row);
  }

  /** Whether a change brings back a value that was wrong until after the horizon. */
  public boolean isRestoredBy(RowName row, CellChange cell, long horizon) {
    if (cell.how() != CellChange.How.SET || !changes(cell)) {
      return false;
    }
    var value = new Held(row, cell.slot(), cell.after());
    Undone wrong = undone.get(value);
    if (wrong != null && wrong.micros > horizon) {
      return true;
    }
    Added sum = cell.scale() == null ? null : added.get(value);
    return sum != null
        && spansOf(new Cell(row, cell.slot()), horizon).stream().anyMatch(span -> span.spoils(sum));
  }

  private List<Span> spansOf(Cell cell, long horizon) {
    Spans stored = spans.get(cell);
    return stored == null
        ? List.of()
        : stored.all.stream().filter(it -> it.micros > horizon).toList();
  }

  private static boolean changes(CellChange cell) {
    return cell.how() != CellChange.How.SAW && !Objects.equals(cell.before(), cell.after());
  }

  /** No repair visits an add, so only this says which sums a wrong value led to. */
  void noteAdd(Sync.Entry entry, RowName row, CellChange cell, long setBy) {
    added.put(
        new Held(row, cell.slot(), cell.after()), new Added(entry.micros(), entry.number(), setBy));
  }

  /** An undo's own entry shows only the last of a cell's wrong values. */
  void undoing(Transaction transaction, long lastEntry, long horizon, long now) {
    var deleted = new HashMap<Cell, CellChange>();
    for (RowChange row : transaction.rows()) {
      boolean inserts = row.op() == RowChange.Op.INSERT;
      for (CellChange change : row.cells()) {
        var cell = new Cell(row.row(), change.slot());
        CellChange old = inserts ? deleted.get(cell) : null;
        if (row.op() == RowChange.Op.DELETE) {
          deleted.putIfAbsent(cell, change);
        } else if (inserts
            ? old == null || !Objects.equals(old.before(), change.after())
            : row.op() == RowChange.Op.UPDATE && changes(change)) {
          undone.put(
              new Held(row.row(), change.slot(), change.after()),
              new Undone(now, inserts || transaction.as() != null));
          if (change.scale() != null && transaction.as() == null) {
            merge(
                cell,
                new Span(now, transaction.number(), transaction.number(), lastEntry),
                horizon);
          }
        }
      }
    }
  }

  private void merge(Cell cell, Span added, long horizon) {
    var all = new ArrayList<Span>();
    Span merged = added;
    for (Span span : spansOf(cell, horizon)) {
      if (span.until < added.first) {
        all.add(span);
      } else {
        merged =
            new Span(
                added.micros,
                Math.min(span.first, merged.first),
                Math.max(span.last, merged.last),
                added.until);
      }
    }
    all.add(merged);
    spans.put(cell, new Spans(added.micros, all));
  }

  /** Takes a row of an undo's own entry, and what the database held before that entry. */
  void follow(Sync.Entry entry, RowChange row, List<CellChange> before, long horizon) {
    if (row.op() != RowChange.Op.INSERT) {
      replaced(row.row(), row.op() == RowChange.Op.DELETE, row.cells(), entry.micros());
    }
    for (CellChange right : row.cells()) {
      var cell = new Cell(row.row(), right.slot());
      List<Span> all = right.scale() == null ? List.of() : spansOf(cell, horizon);
      if (!all.isEmpty()) {
        Span open = all.getLast();
        merge(cell, new Span(open.micros, open.first, open.last, entry.number()), horizon);
      }
      if (row.op() == RowChange.Op.INSERT) {
        inserted(row.row(), right, before, entry.micros());
      }
    }
  }

  /** An undo that hands unique values around may take each row out, and insert the right one. */
  private void inserted(RowName row, CellChange right, List<CellChange> before, long micros) {
    for (CellChange was : before) {
      if (was.slot() == right.slot() && !CellChange.areSame(was.before(), right.after())) {
        undone.put(new Held(row, was.slot(), was.before()), new Undone(micros, false));
      }
    }
  }

  /** An undo has updated or deleted a row. */
  public void replaced(RowName row, boolean deleted, List<CellChange> cells, long micros) {
    rows.put(row, new Row(micros, deleted));
    for (CellChange cell : cells) {
      if (changes(cell)) {
        undone.put(new Held(row, cell.slot(), cell.before()), new Undone(micros, false));
      }
    }
  }

  /** Takes a whole row as an undo has left it. */
  void acquit(RowChange right) {
    for (CellChange cell : right.cells()) {
      var value = new Held(right.row(), cell.slot(), cell.before());
      Undone noted = undone.get(value);
      if (noted != null && noted.mayBeRight) {
        undone.put(value, null);
      }
    }
  }
}
