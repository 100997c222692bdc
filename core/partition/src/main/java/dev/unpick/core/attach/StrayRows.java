package dev.unpick.core.attach;

import dev.unpick.core.history.Rows;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Cells;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.CellTable;
import dev.unpick.model.attach.Derivation;
import dev.unpick.model.attach.RowChange;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Rule;
import dev.unpick.model.attach.Shape;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The rows that the database has changed in a way that the cells here have not followed, as by the
 * undo of a repair that a restore has lost. The cells are then not the right ones, so no rule may
 * take values from them until the two agree again.
 */
final class StrayRows {
  private final Traces traces;
  private final Rows pages;

  /** With the entry that showed it, negated if only lost undos have changed it. */
  private final StateTable<RowName, Long> marked;

  StrayRows(Staging staging, Traces traces, Rows pages) {
    this.traces = traces;
    this.pages = pages;
    marked =
        staging.table(
            Spaces.ATTACHED,
            Tables.Attached.STRAY_ROWS,
            row -> Keys.of(CellTable.Page.of(row, 0).ref()),
            Codec.NUMBER);
  }

  void mark(RowName row, Sync.Entry entry) {
    boolean isUndone = entry.principal().isEmpty() && (marked.get(row) == null || isUndone(row));
    marked.put(row, isUndone ? -entry.number() : entry.number());
  }

  /** Whether giving lost orders again can put it right. */
  boolean isUndone(RowName row) {
    Long entry = marked.get(row);
    return entry != null && entry < 0;
  }

  /** What a rule reads in a row that differs here, and that a transaction does not replace. */
  List<Derivation.Stray> readBy(Rule rule, RowName row, List<RowChange> changes) {
    var replaced = new HashSet<Integer>();
    for (RowChange change : changes) {
      if (change.id() != row.table() || !change.key().equals(row.key())) {
        continue;
      }
      if (change.op() == RowChange.Op.INSERT || change.op() == RowChange.Op.DELETE) {
        return List.of();
      }
      change.cells().stream()
          .filter(cell -> cell.how() == CellChange.How.SET)
          .forEach(cell -> replaced.add(cell.slot()));
    }
    List<CellChange> held = traces.held(row);
    boolean isPresent = CellTable.isPresent(page(row, 0));
    if (isPresent != (held != null)) {
      return List.of(new Derivation.Stray(row, null, Boolean.toString(isPresent)));
    }
    var strays = new ArrayList<Derivation.Stray>();
    for (Shape.Column column : rule.columnsReadIn(row.table())) {
      CellChange cell = HeldRows.find(held, column.slot());
      String here = CellTable.valueOf(page(row, column.slot()), column);
      if (cell != null
          && !replaced.contains(column.slot())
          && !CellChange.areSame(cell.before(), here)) {
        strays.add(new Derivation.Stray(row, column, here));
      }
    }
    return strays;
  }

  void forget(RowName row) {
    marked.put(row, null);
  }

  /** The rows that a transaction did not find as the journal had left them. */
  Set<RowName> changedUnseen(List<RowChange> rows) {
    var met = new HashSet<RowName>();
    var changed = new HashSet<RowName>();
    for (RowChange row : rows) {
      List<CellChange> held = met.add(row.row()) ? traces.held(row.row()) : null;
      for (CellChange cell : held == null ? List.<CellChange>of() : row.cells()) {
        CellChange was = HeldRows.find(held, cell.slot());
        if (was != null
            && row.op() != RowChange.Op.INSERT
            && !CellChange.areSame(was.before(), cell.before())) {
          changed.add(row.row());
        }
      }
    }
    return changed;
  }

  /** Whether a transaction found rows otherwise than the cells have them, and only stray ones. */
  boolean areAllThatDiffer(List<RowChange> rows) {
    var met = new HashSet<RowName>();
    List<RowChange> differing =
        rows.stream().filter(row -> met.add(row.row()) && differs(row)).toList();
    return !differing.isEmpty()
        && differing.stream().allMatch(row -> marked.get(row.row()) != null);
  }

  private boolean differs(RowChange row) {
    return CellTable.isPresent(page(row.row(), 0)) != row.op().foundRow()
        || (row.op().foundRow() && !holds(row.row(), row.cells()));
  }

  boolean has(RowName row) {
    if (marked.get(row) != null && agrees(row)) {
      marked.put(row, null);
    }
    return marked.get(row) != null;
  }

  private boolean agrees(RowName row) {
    List<CellChange> held = traces.held(row);
    return held == null
        ? !CellTable.isPresent(page(row, 0))
        : CellTable.isPresent(page(row, 0)) && holds(row, held);
  }

  private boolean holds(RowName row, List<CellChange> found) {
    return found.stream()
        .allMatch(
            cell ->
                CellChange.areSame(
                    cell.before(), CellTable.valueOf(page(row, cell.slot()), cell.place())));
  }

  private Cells page(RowName row, int slot) {
    return pages.get(CellTable.Page.of(row, slot).ref());
  }
}
