package dev.unpick.attach.rules;

import dev.unpick.attach.setup.Installation;
import dev.unpick.model.Json;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The tables that rules can name. It needs nothing to be installed. */
record Schema(Map<String, Table> tables) {
  /**
   * One table.
   *
   * @param sql its name in a statement
   * @param obstacle why no rule can use it
   * @param indexes the columns of each that covers all rows
   */
  record Table(
      String name,
      String sql,
      @Nullable String obstacle,
      List<Column> columns,
      List<String> key,
      List<ForeignKey> parents,
      List<List<String>> indexes) {
    Column column(String named) {
      Column found =
          columns.stream()
              .filter(it -> it.name.equals(named))
              .findFirst()
              .orElseThrow(
                  () ->
                      new Mistake(
                          "%s has no column %s. It has: %s"
                              .formatted(
                                  name,
                                  named,
                                  String.join(", ", columns.stream().map(Column::name).toList()))));
      Mistake.unless(
          !found.generated,
          "%s.%s is generated, so it is not recorded. Name the columns that it is made of"
              .formatted(name, named));
      return found;
    }

    List<ForeignKey> keysTo(Table parent) {
      return parents.stream().filter(it -> it.table.equals(parent.name)).toList();
    }
  }

  /**
   * One column.
   *
   * @param kind {@code number} if it is exact, {@code text}, or else its type
   * @param places of a number, or null if they are not fixed
   */
  record Column(String name, String kind, @Nullable Integer places, boolean generated) {
    boolean isNumber() {
      return kind.equals("number");
    }
  }

  /**
   * A foreign key.
   *
   * @param columns in the order of the other table's primary key. Empty unless they spell that
   */
  record ForeignKey(String table, List<String> columns) {}

  static Schema of(Sql sql, List<String> excluded) throws SQLException {
    String query = Installation.withParts(Installation.resource("ruled.sql"));
    var tables = new TreeMap<String, Table>();
    for (String json : sql.texts(query, excluded)) {
      Table table = Json.read(json, Table.class);
      tables.put(table.name, table);
    }
    return new Schema(tables);
  }

  Table table(String name) {
    Table table = tables.get(name);
    if (table == null) {
      throw new Mistake(
          "There is no table %s. Write its name as it is stored, with its schema unless that is public"
              .formatted(name));
    }
    Mistake.unless(table.obstacle == null, "No rule can use " + name + ": " + table.obstacle);
    return table;
  }
}
