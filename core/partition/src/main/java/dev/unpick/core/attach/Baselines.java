package dev.unpick.core.attach;

import dev.unpick.core.history.Rows;
import dev.unpick.model.Cells;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.CellTable;
import dev.unpick.model.attach.RowChange;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Sync;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** Finds the cells whose first values have to be recorded before some entries can be. */
public final class Baselines {
  private Baselines() {}

  /** The changes that are the first to meet some cell. */
  public static List<RowChange> unknownIn(List<Sync.Entry> entries, Rows pages) {
    record Slot(RowName row, int number) {}
    var met = new HashSet<Slot>();
    var unknown = new ArrayList<RowChange>();
    for (Sync.Entry entry : entries) {
      var rows = new ArrayList<>(entry.principal().isEmpty() ? List.of() : entry.rows());
      rows.addAll(RuleCheck.sourcesOf(entry).seen());
      for (RowChange row : rows) {
        boolean isNew = !page(pages, row, 0).exists() && met.add(new Slot(row.row(), -1));
        for (CellChange cell : row.cells()) {
          isNew |=
              met.add(new Slot(row.row(), cell.slot()))
                  && !CellTable.isKnown(page(pages, row, cell.slot()), cell.slot());
        }
        if (isNew) {
          unknown.add(row);
        }
      }
    }
    return unknown;
  }

  private static Cells page(Rows pages, RowChange row, int slot) {
    return pages.get(CellTable.Page.of(row.row(), slot).ref());
  }
}
