package dev.unpick.attach.undo;

import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.attach.journal.TableRules;
import dev.unpick.model.Json;
import dev.unpick.model.attach.Shape;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Gatherers;

/**
 * The rows with sums over what an undo is about. Its own changes do not lead to all of them: a row
 * that was wrong only for a time needs none.
 */
final class SummingRows {
  private static final int ROWS_PER_MARK = 100;

  private final Layouts layouts;

  /** By their table's oid, each as its key's values by column. */
  private final Map<Long, Set<Map<String, String>>> keys = new TreeMap<>();

  SummingRows(Layouts layouts) {
    this.layouts = layouts;
  }

  /** The layout is the one that its table has now, which may have newer rules. */
  void add(Edit edit, Layout now) {
    TableRules rules = now.body().rules();
    for (TableRules.Join join : rules == null ? List.<TableRules.Join>of() : rules.summedIn()) {
      Layout parent = layouts.lastNamed(join.table(), Long.MAX_VALUE);
      List<Shape.Column> link = now.cells(join.link());
      if (parent != null && link != null && link.size() == parent.keyColumns().size()) {
        edit.images().forEach(child -> add(parent, link, child));
      }
    }
  }

  private void add(Layout parent, List<Shape.Column> link, Image child) {
    var key = new HashMap<String, String>();
    for (int at = 0; at < link.size(); at++) {
      int slot = link.get(at).slot();
      String value = child.knows(slot) ? child.get(slot) : null;
      if (value == null) {
        return;
      }
      key.put(parent.keyColumns().get(at).name(), value);
    }
    keys.computeIfAbsent(parent.rel(), _ -> new LinkedHashSet<>()).add(key);
  }

  /** Shows them in the inbox as a witness would, behind the undo's own mark. */
  void mark(Sql sql) throws SQLException {
    for (var table : keys.entrySet()) {
      sql.run(
          """
          insert into unpick.inbox (turn, xid, at, rel, statement, new, boot, began)
          select pg_current_wal_insert_lsn() - '0/0', pg_current_xact_id(), clock_timestamp(), ?::oid, 'saw', shown,
            pg_postmaster_start_time(), now()
          from unnest(?::text[]) shown
          """,
          table.getKey(),
          table.getValue().stream()
              .gather(Gatherers.windowFixed(ROWS_PER_MARK))
              .map(Json::write)
              .toList());
    }
  }
}
