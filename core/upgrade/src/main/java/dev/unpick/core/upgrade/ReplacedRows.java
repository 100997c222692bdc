package dev.unpick.core.upgrade;

import dev.unpick.core.attach.ExpiringTables;
import dev.unpick.core.attach.WrongValues;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Quota;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.CellTable;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.Tables;
import java.util.List;

/** Format 4 kept an attached row's last wrong values with that row, and for ever. */
final class ReplacedRows {
  private static final int ROWS_PER_BATCH = 1024;
  private static final Codec<Replaced> CODEC = Codec.json(Replaced.class);

  private record Replaced(long micros, boolean deleted, List<CellChange> cells) {}

  private ReplacedRows() {}

  /** Returns whether there were any. */
  static boolean convertSome(Staging staging) {
    byte tag = Tables.Attached.REPLACED_ROWS;
    List<Store.Entry> page =
        staging
            .store()
            .scan(
                Spaces.ATTACHED,
                new byte[] {tag},
                new byte[] {(byte) (tag + 1)},
                Quota.page(ROWS_PER_BATCH));
    if (page.isEmpty()) {
      return false;
    }
    var wrong = new WrongValues(new ExpiringTables(staging));
    for (Store.Entry entry : page) {
      Replaced old = CODEC.decode(entry.value());
      RowName row = CellTable.Page.parse(Keys.row(Staging.untagged(entry.key())).key()).row();
      wrong.replaced(row, old.deleted, old.cells, old.micros);
      staging.put(Spaces.ATTACHED, entry.key(), null);
    }
    return true;
  }
}
