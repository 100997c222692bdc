package dev.unpick.model.attach;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a transaction may have carried over from a wrong value, though no rule has objected.
 * Such work must not be in a group that is usually kept.
 *
 * @param explained the cells for which a rule counts
 */
record Carryovers(
    Transaction transaction, Set<Rederiver.Cell> foundWrong, Set<Rederiver.Cell> explained) {
  private record Column(long table, int slot) {}

  /**
   * The inserted cells of the columns in which it deleted wrong ones, as {@code table.column}. Some
   * applications save rows by deleting and inserting them.
   */
  Map<Rederiver.Cell, String> reinserted() {
    var lost = new HashMap<Column, String>();
    for (RowChange row : rows(RowChange.Op.DELETE)) {
      for (CellChange cell : row.cells()) {
        if (foundWrong.contains(new Rederiver.Cell(row.row(), cell.slot()))) {
          lost.put(new Column(row.id(), cell.slot()), row.table() + "." + cell.column());
        }
      }
    }
    var found = new LinkedHashMap<Rederiver.Cell, String>();
    for (RowChange row : lost.isEmpty() ? List.<RowChange>of() : rows(RowChange.Op.INSERT)) {
      for (CellChange cell : row.cells()) {
        String name = lost.get(new Column(row.id(), cell.slot()));
        if (name != null) {
          found.put(new Rederiver.Cell(row.row(), cell.slot()), name);
        }
      }
    }
    return found;
  }

  /** A cell that it copied while the row had the wrong parent, whose value may not be known. */
  Rederiver.@Nullable Trouble fromAWrongParent(List<Ruled.Copy> copies) {
    for (RowChange row : rows(RowChange.Op.UPDATE)) {
      for (Ruled.Copy copy : copies) {
        if (copy.table() == row.id()
            && sets(row, copy.slot())
            && !explained.contains(new Rederiver.Cell(row.row(), copy.slot()))
            && copy.link().stream()
                .anyMatch(
                    it ->
                        foundWrong.contains(new Rederiver.Cell(row.row(), it)) && !sets(row, it))) {
          return Rederiver.Trouble.stands(copy.target(), row.key(), Rederiver.NO_RESULT);
        }
      }
    }
    return null;
  }

  /** A derived cell that it gave another value than its rule does. */
  Rederiver.@Nullable Trouble againstItsRule(Ruled ruled) {
    for (Derivation derivation : ruled.derivations()) {
      Rule rule = ruled.rules().get(derivation.rule());
      var row = new RowName(rule.own().id(), derivation.key());
      if (derivation.lacksExplanation()
          && !explained.contains(new Rederiver.Cell(row, rule.column().slot()))) {
        return Rederiver.Trouble.stands(rule.target(), row.key(), "its rule does not count for it");
      }
    }
    return null;
  }

  private List<RowChange> rows(RowChange.Op op) {
    return transaction.rows().stream().filter(row -> row.op() == op).toList();
  }

  private static boolean sets(RowChange row, int slot) {
    return row.cells().stream().anyMatch(it -> it.slot() == slot && it.how() == CellChange.How.SET);
  }
}
