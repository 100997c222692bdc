package dev.unpick.attach.undo;

import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.model.attach.RowName;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Some values that the journal shows in rows with keys, to be looked for in the tables. It locks
 * those rows, in the open transaction.
 */
public final class KnownCells {
  private record Columns(long rel, long generation, List<Integer> slots) {}

  private interface Visitor {
    void visit(LiveTable table, List<Integer> slots, List<Image> rows) throws SQLException;
  }

  private final Map<Columns, List<Image>> rows = new LinkedHashMap<>();

  public void add(Layout table, Image row, List<Layout.Column> columns) {
    List<Integer> slots = columns.stream().map(Layout.Column::slot).toList();
    Image part = Image.unknown(0);
    Stream.concat(table.body().key().stream(), slots.stream())
        .forEach(slot -> part.set(slot, row.get(slot)));
    rows.computeIfAbsent(
            new Columns(table.rel(), table.generation(), slots), _ -> new ArrayList<>())
        .add(part);
  }

  /** The rows that have those values now. */
  public Set<RowName> standing(Sql sql, Layouts layouts) throws SQLException {
    var names = new HashSet<RowName>();
    visit(
        sql,
        layouts,
        (table, slots, known) ->
            unchanged(table, slots, known).forEach(it -> names.add(table.layout.nameOf(it))));
    return names;
  }

  /**
   * Assigns those cells their present values, and fires no trigger. A repair leaves a cell that
   * somebody has set since, and asks about that later write.
   */
  public void pin(Sql sql, Layouts layouts) throws SQLException {
    visit(
        sql,
        layouts,
        (table, slots, known) -> {
          sql.run("set local session_replication_role = replica");
          table.assignAgain(
              known,
              table.layout.columns().stream()
                  .filter(it -> slots.contains(it.slot()) && !it.generated())
                  .toList());
        });
  }

  private void visit(Sql sql, Layouts layouts, Visitor visitor) throws SQLException {
    for (var group : rows.entrySet()) {
      Columns columns = group.getKey();
      Layout layout = layouts.current(columns.rel);
      if (layout == null || layout.generation() != columns.generation) {
        continue; // No undo reaches an earlier generation.
      }
      try {
        var table = new LiveTable(sql, layout);
        visitor.visit(table, columns.slots, group.getValue());
      } catch (Conflict _) {
        // Nor does it reach a table that is no longer recorded as it is.
      }
    }
  }

  private static List<Image> unchanged(LiveTable table, List<Integer> slots, List<Image> known)
      throws SQLException {
    Layout layout = table.layout;
    Map<RowName, Image> actual = table.lock(known);
    var same = new ArrayList<Image>();
    for (Image then : known) {
      Image now = actual.get(layout.nameOf(then));
      if (now != null
          && slots.stream()
              .allMatch(it -> Objects.equals(layout.current(it, then.get(it)), now.get(it)))) {
        same.add(now);
      }
    }
    return same;
  }
}
