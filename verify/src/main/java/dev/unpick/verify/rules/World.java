package dev.unpick.verify.rules;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.model.attach.Addition;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.Recast;
import dev.unpick.model.attach.RowName;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Some rows of a database, at one place in a history. */
final class World {
  private final Map<RowName, Image> rows = new HashMap<>();

  /** Null if it is absent. */
  @Nullable Image get(RowName row) {
    return rows.get(row);
  }

  void put(RowName row, @Nullable Image image) {
    rows.compute(row, (_, _) -> image == null ? null : image.copy());
  }

  void set(Attached.Derived cell) {
    Image row = rows.get(cell.row());
    if (row != null) {
      row.set(cell.slot(), cell.value());
    }
  }

  /** Makes a change as its author meant it, to whatever this world has. */
  void apply(Edit edit, @Nullable Recast recast) {
    Image row = rows.get(edit.row());
    if (!edit.isUpdate()) {
      put(edit.row(), edit.after());
    } else if (row != null) {
      boolean isWhole = recast == Recast.ROWS && !edit.onlyAdds();
      for (Layout.Column column : edit.layout().columns()) {
        int slot = column.slot();
        String from = requireNonNull(edit.before()).get(slot);
        String to = requireNonNull(edit.after()).get(slot);
        CellChange.How how = isWhole ? CellChange.How.SET : edit.how(column);
        switch (how.as(recast, column.scale() != null, from, to)) {
          case SAW -> {}
          case SET -> row.set(slot, to);
          case ADD -> {
            Addition sum = edit.addition(column);
            if (row.knows(slot)) {
              sum = sum != null ? sum : requireNonNull(Addition.between(from, to));
              row.set(slot, sum.applyTo(row.get(slot)));
            }
          }
        }
      }
    }
  }
}
