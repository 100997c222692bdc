package dev.unpick.attach.undo;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.model.attach.RowName;
import dev.unpick.postgres.Postgres;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Updates rows that may hand unique values to each other. PostgreSQL checks an index row by row, so
 * those go the way that their transactions went, by the same spare values. If those had none, the
 * rows pass through made-up ones.
 */
final class Swaps {
  /** Of a unique and of an exclusion constraint. */
  private static final Set<String> CLASHES = Set.of("23505", "23P01");

  /** The rows are locked meanwhile, and Unpick waits only a minute for an undo. */
  private static final int MOST_STATEMENTS = 4096;

  /**
   * For each column of a unique index that has a type with room, some values that are seldom used.
   * Whole numbers are the highest, since checks more often forbid the lowest.
   */
  private static final String SPARES =
      """
      select attname, array(
        select case when most is not null then (most - n)::text when atttypid = 'uuid'::regtype then gen_random_uuid()::text else '~' || n end
        from generate_series(1, ?) n)
      from pg_attribute left join (values ('int2'::regtype, 32767), ('int4', 2147483647), ('int8', 9223372036854775807)) whole (type, most)
        on type = atttypid
      where attrelid = ?::oid and (most is not null or atttypid = any ('{uuid,text,varchar}'::regtype[])) and attgenerated = ''
        and exists (select from pg_index where indrelid = attrelid and indisunique and attnum = any (indkey))
      """;

  private final Sql sql;
  private final LiveTable table;
  private final Layout layout;
  private final Locking locking;
  private int statements;

  Swaps(Sql sql, LiveTable table, Locking locking) {
    this.sql = sql;
    this.table = table;
    this.locking = locking;
    layout = table.layout;
  }

  void update(List<Image> rows, Map<RowName, Image> actual, Supplier<List<Image>> way)
      throws SQLException {
    if (rows.size() < 2) {
      table.update(rows, actual);
      return;
    }
    SQLException refusal = refusalOf(() -> table.update(rows, actual));
    if (refusal == null) {
      return;
    }
    if (!CLASHES.contains(refusal.getSQLState())) {
      throw refusal;
    }
    var there = new HashMap<RowName, Image>();
    rows.stream().map(layout::nameOf).forEach(row -> there.put(row, actual.get(row)));
    var stages = new ArrayList<>(way.get());
    stages.removeIf(row -> !there.containsKey(layout.nameOf(row)));
    stages.addAll(rows);
    if (refusalOf(() -> pass(stages, there)) != null
        && refusalOf(() -> park(rows, actual)) != null) {
      replace(rows, actual);
    }
  }

  private void park(List<Image> rows, Map<RowName, Image> actual) throws SQLException {
    var parked = new HashMap<RowName, Image>();
    rows.stream()
        .map(layout::nameOf)
        .forEach(name -> parked.put(name, requireNonNull(actual.get(name)).copy()));
    sql.forEach(
        SPARES,
        column -> {
          int slot = requireNonNull(layout.cells(List.of(column.getString(1)))).getFirst().slot();
          List<String> spares = Sql.texts(column, 2);
          int used = 0;
          for (Image row : rows) {
            Image spare = requireNonNull(parked.get(layout.nameOf(row)));
            if (!Objects.equals(row.get(slot), spare.get(slot))) {
              spare.set(slot, spares.get(used++));
            }
          }
        },
        rows.size(),
        layout.rel());
    table.update(List.copyOf(parked.values()), actual);
    table.update(rows, parked);
  }

  /** Leaps to the last of some stages, or else by way of the middle one. */
  private void pass(List<Image> stages, Map<RowName, Image> there) throws SQLException {
    var next = new HashMap<RowName, Image>();
    for (Image stage : stages) {
      Image row =
          next.computeIfAbsent(
              layout.nameOf(stage), name -> requireNonNull(there.get(name)).copy());
      for (int slot = 0; slot < stage.width(); slot++) {
        if (stage.knows(slot)) {
          row.set(slot, layout.current(slot, stage.get(slot)));
        }
      }
    }
    SQLException refusal = refusalOf(() -> table.update(List.copyOf(next.values()), there));
    statements++;
    if (refusal == null) {
      there.putAll(next);
    } else if (stages.size() == 1 || statements > MOST_STATEMENTS) {
      throw refusal;
    } else {
      pass(stages.subList(0, stages.size() / 2), there);
      pass(stages.subList(stages.size() / 2, stages.size()), there);
    }
  }

  /** The last resort. No writer may be waiting for a row then, since it would find it gone. */
  private void replace(List<Image> rows, Map<RowName, Image> actual) throws SQLException {
    List<Image> differing =
        rows.stream().filter(row -> !layout.agree(row, actual.get(layout.nameOf(row)))).toList();
    table.delete(
        differing.stream().map(row -> requireNonNull(actual.get(layout.nameOf(row)))).toList());
    table.insert(differing);
    locking.lockWhole(table);
  }

  /** Unlike {@link Sql#refusalOf}, it leaves deferred constraints to the undo's end. */
  private @Nullable SQLException refusalOf(Sql.Step step) throws SQLException {
    int written = table.written.size();
    Savepoint before = sql.connection().setSavepoint();
    SQLException refusal = null;
    try {
      step.run();
    } catch (SQLException e) {
      if (!Postgres.isAboutARow(e)) {
        throw e;
      }
      sql.connection().rollback(before);
      table.written.subList(written, table.written.size()).clear();
      refusal = e;
    }
    sql.connection().releaseSavepoint(before);
    return refusal;
  }
}
