package dev.unpick.attach.feed;

import dev.unpick.model.attach.Synced;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps how far the journal had been recorded before each order to erase. So an entry that is read
 * again after a restore stays on its side of that order. See journal/erasure-eras.md.
 */
final class RecordedEras {
  private final Sql sql;

  /** By the last number that was recorded under it, the earliest {@link Synced#heard}. */
  private final TreeMap<Long, Long> earlier = new TreeMap<>();

  private List<Long> noted = List.of();

  /** Reads what earlier adapters have noted, as far as it lies after a number. */
  RecordedEras(Sql sql, long recorded) throws SQLException {
    this.sql = sql;
    sql.forEach(
        "select through, heard from unpick.eras where through > ? order by heard",
        row -> {
          if (earlier.isEmpty() || row.getLong(1) > earlier.lastKey()) {
            earlier.put(row.getLong(1), row.getLong(2));
          }
        },
        recorded);
  }

  /** The last order that had been heard of when an entry was first recorded, if that is known. */
  @Nullable Long of(long number) {
    Map.Entry<Long, Long> era = earlier.ceilingEntry(number);
    return era == null ? null : era.getValue();
  }

  void note(Synced state) throws SQLException {
    if (state.heard() != null && !noted.equals(List.of(state.heard(), state.number()))) {
      sql.run(
          """
          insert into unpick.eras values (?, ?)
          on conflict (heard) do update set through = greatest(eras.through, excluded.through)
          """,
          state.heard(),
          state.number());
      noted = List.of(state.heard(), state.number());
    }
  }

  void expireBefore(long number) throws SQLException {
    sql.run("delete from unpick.eras where through < ?", number);
  }
}
