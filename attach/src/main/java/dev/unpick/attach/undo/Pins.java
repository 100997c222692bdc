package dev.unpick.attach.undo;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.model.attach.RowName;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Keeps some updates from being undone, by assigning their values once more. A repair leaves a cell
 * that somebody has set since, and asks about that later write.
 */
public final class Pins {
  private record Cells(long rel, long generation, List<Integer> slots) {}

  private final Map<Cells, List<Image>> rows = new LinkedHashMap<>();

  public void add(Edit update, List<Layout.Column> columns) {
    Layout table = update.layout();
    List<Integer> slots = columns.stream().map(Layout.Column::slot).toList();
    Image after = requireNonNull(update.after());
    Image part = update.changedIn(after);
    slots.forEach(slot -> part.set(slot, after.get(slot)));
    rows.computeIfAbsent(new Cells(table.rel(), table.generation(), slots), _ -> new ArrayList<>())
        .add(part);
  }

  /** Writes those that still have the values, in the open transaction, and fires no trigger. */
  public void write(Sql sql, Layouts layouts) throws SQLException {
    for (var group : rows.entrySet()) {
      Cells cells = group.getKey();
      Layout table = layouts.current(cells.rel);
      if (table == null || table.generation() != cells.generation) {
        continue; // No undo reaches an earlier generation.
      }
      sql.run("set local session_replication_role = replica");
      try {
        write(new LiveTable(sql, table), cells.slots, group.getValue());
      } catch (Conflict _) {
        // Nor does it reach a table that is no longer recorded as it is.
      }
    }
  }

  private static void write(LiveTable table, List<Integer> slots, List<Image> updated)
      throws SQLException {
    Layout layout = table.layout;
    Map<RowName, Image> actual = table.lock(updated);
    var same = new ArrayList<Image>();
    for (Image then : updated) {
      Image now = actual.get(layout.nameOf(then));
      if (now != null
          && slots.stream()
              .allMatch(it -> Objects.equals(layout.current(it, then.get(it)), now.get(it)))) {
        same.add(now);
      }
    }
    table.assignAgain(
        same,
        layout.columns().stream()
            .filter(it -> slots.contains(it.slot()) && !it.generated())
            .toList());
  }
}
