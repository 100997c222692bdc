package dev.unpick.core.attach;

import dev.unpick.core.history.Rows;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.CellTable;
import dev.unpick.model.attach.Evaluation;
import dev.unpick.model.attach.RowChange;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Shape;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The database's rows at the end of a transaction that has yet to be followed. */
final class HeldRows {
  private final Traces traces;
  private final Formers formers;
  private final Rows pages;
  private final Map<RowName, Boolean> present = new HashMap<>();
  private final Map<RowName, Map<Integer, CellChange>> own = new HashMap<>();

  HeldRows(Traces traces, Formers formers, Rows pages, List<RowChange> changes) {
    this.traces = traces;
    this.formers = formers;
    this.pages = pages;
    for (RowChange row : changes) {
      present.put(row.row(), row.op() != RowChange.Op.DELETE);
      var cells = own.computeIfAbsent(row.row(), _ -> new HashMap<>());
      row.cells().forEach(cell -> cells.put(cell.slot(), cell.left()));
    }
  }

  /** As if no undo from that number on had been made. */
  Evaluation.Rows before(long undo) {
    return new Evaluation.Rows() {
      @Override
      public boolean isPresent(RowName row) {
        List<Formers.Former> since = since(row, undo);
        return present.getOrDefault(
            row, since.isEmpty() ? traces.held(row) != null : since.getFirst().cells() != null);
      }

      @Override
      public Optional<Evaluation.Result> get(RowName row, Shape.Column column) {
        CellChange cell = own.getOrDefault(row, Map.of()).get(column.slot());
        for (Formers.Former former : since(row, undo)) {
          cell = cell != null ? cell : find(former.cells(), column.slot());
        }
        cell = cell != null ? cell : find(traces.held(row), column.slot());
        // A replay can read only the cells that a baseline has filled.
        return cell != null && isKnown(row, column)
            ? Optional.of(new Evaluation.Result(cell.before()))
            : Optional.empty();
      }
    };
  }

  boolean isKnown(RowName row, Shape.Column column) {
    return CellTable.isKnown(pages.get(CellTable.Page.of(row, column.slot()).ref()), column.slot());
  }

  Evaluation.Rows now() {
    return before(Long.MAX_VALUE);
  }

  private List<Formers.Former> since(RowName row, long undo) {
    return undo == Long.MAX_VALUE
        ? List.of()
        : formers.of(row).stream().filter(it -> it.number() >= undo).toList();
  }

  static @Nullable CellChange find(@Nullable List<CellChange> cells, int slot) {
    return cells == null
        ? null
        : cells.stream().filter(cell -> cell.slot() == slot).findFirst().orElse(null);
  }
}
