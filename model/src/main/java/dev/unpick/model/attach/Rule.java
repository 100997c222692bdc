package dev.unpick.model.attach;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a column follows from others, in the terms of the tables as they were at one time.
 *
 * @param scale the column's at that time, which may have grown since Unpick first held it
 * @param tables those that it reads. The first is the column's own
 */
public record Rule(
    Shape.Column column, @Nullable Integer scale, Expression value, List<Table> tables) {
  /** A sum of more rows than this, with those that were ever among them, is not followed. */
  public static final int MOST_CHILDREN = 500;

  /**
   * A table, and the columns of it that are read.
   *
   * @param link the foreign key that joins it: its own columns if it holds the children, and
   *     otherwise those of the first table
   */
  public record Table(
      String name, long id, boolean children, List<Shape.Column> columns, List<Shape.Column> link) {
    Shape.Column column(String named) {
      return columns.stream().filter(it -> it.name().equals(named)).findFirst().orElseThrow();
    }
  }

  public Table own() {
    return tables.getFirst();
  }

  /** Those that are joined to its own. */
  public List<Table> others() {
    return tables.subList(1, tables.size());
  }

  /** With the foreign keys that it follows. */
  public List<Shape.Column> columnsReadIn(long id) {
    var columns = new ArrayList<Shape.Column>();
    for (Table table : tables) {
      if (table.id == id) {
        columns.addAll(table.columns);
      }
      if ((table.children ? table : own()).id == id) {
        columns.addAll(table.link);
      }
    }
    return columns;
  }

  public boolean sums() {
    return others().stream().anyMatch(Table::children);
  }

  /** As {@code table.column}. */
  public String target() {
    return own().name() + "." + column.name();
  }

  /** Whether two values of its column are the same. */
  public boolean agrees(@Nullable String one, @Nullable String other) {
    var difference = column.scale() == null ? null : CellChange.difference(one, other);
    return difference != null ? difference.signum() == 0 : CellChange.areSame(one, other);
  }
}
