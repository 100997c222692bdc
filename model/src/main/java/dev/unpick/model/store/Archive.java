package dev.unpick.model.store;

import dev.unpick.model.Cells;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.HistoryCodec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** A partition's committed history and rows, for tools that read a replica's store directly. */
public final class Archive {
  private final Store store;

  public Archive(Store store) {
    this.store = store;
  }

  /** A page of live actions as first recorded, after a clock value. Only the last is empty. */
  public List<Action> actions(long afterClock, int limit) {
    return actions(afterClock, Quota.page(limit));
  }

  public List<Action> actions(long afterClock, Quota quota) {
    return store.records(afterClock, quota).stream().map(HistoryCodec.ACTION::decode).toList();
  }

  /** Every action that a repair has touched or created, in position order. */
  public void forEachRevised(Consumer<Revised> visitor) {
    store.forEach(
        Spaces.REVISED, entry -> visitor.accept(HistoryCodec.REVISED.decode(entry.value())));
  }

  /** Every row with any cell that is not absent, in key order. */
  public void forEachRow(BiConsumer<RowRef, Cells> visitor) {
    store.forEach(
        Spaces.ROWS,
        entry -> visitor.accept(Keys.row(entry.key()), Codec.CELLS.decode(entry.value())));
  }
}
