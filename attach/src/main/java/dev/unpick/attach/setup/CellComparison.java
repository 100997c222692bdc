package dev.unpick.attach.setup;

import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.CellTable;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Shape;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Compares a database's rows with what Unpick's cells say that they should be.
 *
 * @param number the last transaction that the cells have
 * @param pages gives the rows of the {@link CellTable}
 */
public record CellComparison(long number, Function<RowRef, Cells> pages) {
  /**
   * Null if they agree. An absent row is null.
   *
   * @param then the layout of the image
   * @param now the table's latest, since no undo reaches a column that has been dropped
   */
  @Nullable String difference(RowName name, @Nullable Image row, Layout then, Layout now) {
    if (CellTable.isPresent(page(name, 0)) != (row != null)) {
      return "%s %s should %s"
          .formatted(now.name(), name.key(), row == null ? "exist" : "not exist");
    }
    for (Layout.Column column : now.columns()) {
      int slot = column.slot();
      Cells page = page(name, slot);
      if (row != null && !column.generated() && row.knows(slot) && CellTable.isKnown(page, slot)) {
        String held = then.reported(row, slot);
        String right =
            CellTable.valueOf(page, new Shape.Column(slot, column.name(), now.firstScale(column)));
        // Nothing can be added to the digest of a long number.
        if (!CellChange.areSame(held, right)
            && !(column.scale() != null && CellChange.isDigest(right))) {
          return "%s %s has %s = %s, and should have %s"
              .formatted(
                  now.name(),
                  name.key(),
                  column.name(),
                  CellChange.unmarked(held),
                  CellChange.unmarked(right));
        }
      }
    }
    return null;
  }

  private Cells page(RowName row, int slot) {
    return pages.apply(CellTable.Page.of(row, slot).ref());
  }
}
