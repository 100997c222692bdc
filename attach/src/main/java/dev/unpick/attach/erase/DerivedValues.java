package dev.unpick.attach.erase;

import dev.unpick.attach.journal.Journal;
import dev.unpick.model.Json;
import dev.unpick.model.attach.Attached.Derived;
import dev.unpick.model.attach.RowName;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;

/** What repairs have had rules give to rows, which {@code unpick.rulings} keeps for each commit. */
final class DerivedValues {
  private DerivedValues() {}

  /** Deletes the values for those of some rows that have been stripped from their commits. */
  static void strip(Journal journal, Set<RowName> rows) throws SQLException {
    var concerned = new TreeMap<Long, List<Derived>>();
    journal
        .sql()
        .forEach(
            "select number, derived from unpick.rulings where derived is not null",
            ruling -> {
              List<Derived> values = List.of(Json.read(ruling.getString(2), Derived[].class));
              if (values.stream().map(Derived::row).anyMatch(rows::contains)) {
                concerned.put(ruling.getLong(1), values);
              }
            });
    for (var ruling : concerned.entrySet()) {
      long number = ruling.getKey();
      var left = new HashSet<RowName>();
      journal.scan(number, number, null, it -> it.edits().forEach(edit -> left.add(edit.row())));
      List<Derived> kept =
          ruling.getValue().stream().filter(it -> left.contains(it.row())).toList();
      journal
          .sql()
          .run(
              "update unpick.rulings set derived = ? where number = ?",
              kept.isEmpty() ? null : Json.write(kept),
              number);
    }
  }
}
