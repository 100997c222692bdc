package dev.unpick.core.attach;

import dev.unpick.core.state.StateTable;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the rows that rules read held before their last undos. A transaction may have read that. */
final class Formers {
  private static final int MOST_KEPT = 4;

  /**
   * The most that an undo is taken to need for its commit, if the adapter did not see that sooner.
   */
  private static final long COMMITTING_MICROS = TimeUnit.MINUTES.toMicros(1);

  /**
   * A row before one undo.
   *
   * @param micros a transaction that began later cannot have read the row like this
   * @param cells those that the undo changed, or null if the row was absent
   */
  record Former(long number, long micros, @Nullable List<CellChange> cells) {}

  private record Kept(long micros, List<Former> all) {}

  private final StateTable<RowName, Kept> byRow;

  Formers(ExpiringTables expiring) {
    byRow = expiring.table(Tables.Attached.FORMER_ROWS, RowName.class, Kept.class, Kept::micros);
  }

  /** Oldest first. */
  List<Former> of(RowName row) {
    Kept kept = byRow.get(row);
    return kept == null ? List.of() : kept.all;
  }

  /** An absent row is null. */
  void undone(
      Sync.Entry undo,
      RowName row,
      @Nullable List<CellChange> before,
      @Nullable List<CellChange> after) {
    List<CellChange> changed =
        before == null || after == null
            ? before
            : before.stream().filter(cell -> !after.contains(cell)).toList();
    var all = new ArrayList<>(of(row));
    long visible = Objects.requireNonNullElse(undo.visibleMicros(), Long.MAX_VALUE);
    all.add(
        new Former(undo.number(), Math.min(visible, undo.micros() + COMMITTING_MICROS), changed));
    byRow.put(
        row,
        new Kept(
            undo.micros(),
            List.copyOf(all.subList(Math.max(0, all.size() - MOST_KEPT), all.size()))));
  }
}
