package dev.unpick.attach.undo;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Rows that come back when their partition no longer takes them. The journal has each come back
 * there, and then move to its new partition in a transaction of its own, so both rows' histories
 * are whole.
 */
final class Moves {
  private static final String BOUNDS =
      "select pg_get_partition_constraintdef(it) from cast(? as oid) it where"
          + " pg_get_partition_constraintdef(it) is not null";

  private static final String SIBLINGS =
      "select relid::oid from pg_partition_tree(pg_partition_root(?::oid)) where isleaf";

  private final Sql sql;
  private final Layouts layouts;
  private final Map<LiveTable, List<Image>> homeless = new LinkedHashMap<>();

  Moves(Sql sql, Layouts layouts) {
    this.sql = sql;
    this.layouts = layouts;
  }

  /** Inserts the rows that a table takes, and keeps the others for {@link #finish}. */
  void insert(LiveTable table, List<Image> rows) throws SQLException {
    var rest = new ArrayList<>(rows);
    table.insert(take(table, rest, table.layout.rel()));
    if (!rest.isEmpty()) {
      homeless.put(table, rest);
    }
  }

  /** Comes after the undo's other writes. Returns the partitions that it has written. */
  List<LiveTable> finish() throws SQLException {
    var homes = new ArrayList<LiveTable>();
    if (homeless.isEmpty()) {
      return homes;
    }
    record(false);
    sql.texts("select unpick.mark('move', 0)");
    record(true);
    for (var from : homeless.entrySet()) {
      LiveTable table = from.getKey();
      List<Image> rest = from.getValue();
      for (String rel : sql.texts(SIBLINGS, table.layout.rel())) {
        Layout home = layouts.current(Long.parseLong(rel));
        List<Image> rows = home == null ? List.of() : take(table, rest, home.rel());
        if (!rows.isEmpty()) {
          homes.add(new LiveTable(sql, requireNonNull(home)));
          homes.getLast().insert(rows.stream().map(row -> copy(row, table.layout, home)).toList());
        }
      }
      if (!rest.isEmpty()) {
        throw new Conflict(
            "No recorded partition takes %s %s"
                .formatted(table.layout.name(), table.layout.nameOf(rest.getFirst()).key()));
      }
    }
    return homes;
  }

  private void record(boolean leaving) throws SQLException {
    for (var from : homeless.entrySet()) {
      LiveTable table = from.getKey();
      List<String> images = from.getValue().stream().map(table.layout::text).toList();
      sql.texts(
          "select unpick.pass_through(?::oid, ?::text[], ?)", table.layout.rel(), images, leaving);
      for (Image row : from.getValue()) {
        table.written.add(new LiveTable.Written(leaving ? row : null, leaving ? null : row));
      }
    }
  }

  /** Removes from some rows of a table those that are within a partition's bounds. */
  private List<Image> take(LiveTable table, List<Image> rows, long partition) throws SQLException {
    List<String> bounds = rows.isEmpty() ? List.of() : sql.texts(BOUNDS, partition);
    List<Image> within =
        bounds.isEmpty() ? List.copyOf(rows) : table.select(rows, bounds.getFirst());
    rows.removeAll(Set.copyOf(within));
    return within;
  }

  private static Image copy(Image row, Layout from, Layout to) {
    Map<String, Layout.Column> byName =
        from.columns().stream().collect(Collectors.toMap(Layout.Column::name, Function.identity()));
    Image copy = Image.unknown(to.width());
    for (Layout.Column column : to.columns()) {
      copy.set(column.slot(), row.get(requireNonNull(byName.get(column.name())).slot()));
    }
    return copy;
  }
}
