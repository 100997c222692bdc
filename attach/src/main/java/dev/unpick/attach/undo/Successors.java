package dev.unpick.attach.undo;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What has become of tables since they were changed, as one transaction sees it. */
final class Successors {
  /** A layout has its parent tables' names without their schemas. */
  private static final String TAKEN =
      """
      with ways as (select oid, relname from pg_class where oid in (select unpick.ways_to(?::oid)))
      select name from pg_class c join pg_namespace n on n.oid = relnamespace,
        concat(nullif(nspname, 'public') || '.', relname) name
      where relname = any (?::name[]) and relkind in ('r', 'p', 'f', 'v', 'm') and relpersistence <> 't'
        and c.oid not in (select oid from ways)
        and (name = any (?::text[]) or relname = any (?::name[]) and relname not in (select relname from ways))
      order by 1
      """;

  private record Fate(boolean dropped, List<String> taken) {}

  private final Sql sql;
  private final Layouts layouts;
  private final Map<Long, Fate> fates = new HashMap<>();

  Successors(Sql sql, Layouts layouts) {
    this.sql = sql;
    this.layouts = layouts;
  }

  /** The names that have led to a table since a layout, and now lead only to another. */
  List<String> takenFrom(Layout then) throws SQLException {
    return fateOf(then).taken;
  }

  /** All but those in a passing table: one that only triggers wrote, and that went with no heir. */
  List<Edit> lastingEditsOf(Commit commit) throws SQLException {
    var lasting = new ArrayList<Edit>();
    for (Edit edit : commit.edits()) {
      Layout table = edit.layout();
      if (!commit.triggered().contains(table.generation())
          || !fateOf(table).dropped
          || !takenFrom(table).isEmpty()) {
        lasting.add(edit);
      }
    }
    return lasting;
  }

  private Fate fateOf(Layout then) throws SQLException {
    Fate fate = fates.get(then.id());
    if (fate == null) {
      Set<String> aliases = new HashSet<>();
      Set<String> own = new HashSet<>();
      Set<String> parents = new HashSet<>();
      for (Layout since : layouts.ofGeneration(then.generation())) {
        if (since.id() >= then.id()) {
          own.add(since.name());
          aliases.addAll(since.body().aliases());
          since.body().aliases().stream()
              .filter(alias -> !("." + since.name()).endsWith("." + alias))
              .forEach(parents::add);
        }
      }
      fate =
          new Fate(
              sql.number("select count(*) from pg_class where oid = ?::oid", then.rel()) == 0,
              sql.texts(TAKEN, then.rel(), aliases, own, parents));
      fates.put(then.id(), fate);
    }
    return fate;
  }
}
