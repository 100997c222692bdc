package dev.unpick.attach.erase;

import dev.unpick.attach.journal.Layouts;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * A foreign key to a table whose rows may be erased.
 *
 * @param parent the columns to which it refers
 * @param children the rows that refer to an erased row
 * @param cascades whether those are deleted with it
 */
record ForeignKey(Columns parent, Match children, boolean cascades) {
  private static final String REACHED =
      """
      with recursive reached (rel) as (
        select unnest(?::bigint[])::oid
        union select next from reached, lateral (
          select conrelid from pg_constraint where confrelid = rel and confdeltype = 'c'
          union select relid from pg_partition_tree(rel) union select relid from pg_partition_ancestors(rel)) tables (next))
      select confrelid, array_agg(theirs.attname::text order by place), conrelid, array_agg(own.attname::text order by place),
        confdeltype = 'c'
      from pg_constraint f, unnest(confkey, conkey) with ordinality pair (sought, seeking, place), pg_attribute theirs, pg_attribute own
      where confrelid in (table reached) and conparentid = 0
        and (theirs.attrelid, theirs.attnum, own.attrelid, own.attnum) = (confrelid, sought, conrelid, seeking)
      group by f.oid, confrelid, conrelid, confdeltype
      """;

  private record Key(
      long parent, List<String> sought, long child, List<String> seeking, boolean cascades) {}

  /** Those from recorded tables to some others, and to all that a delete in those cascades to. */
  static List<ForeignKey> from(Sql sql, Layouts layouts, List<Long> tables) throws SQLException {
    var keys = new ArrayList<Key>();
    sql.forEach(
        REACHED,
        row ->
            keys.add(
                new Key(
                    row.getLong(1),
                    Sql.texts(row, 2),
                    row.getLong(3),
                    Sql.texts(row, 4),
                    row.getBoolean(5))),
        tables);
    var foreignKeys = new ArrayList<ForeignKey>();
    for (Key key : keys) {
      var children = new Columns(sql, layouts, key.child, key.seeking);
      var types = new ArrayList<KeyType>();
      for (String column : key.sought) {
        types.add(KeyType.of(sql, key.parent, column));
      }
      if (!children.layouts().isEmpty()) {
        var parent = new Columns(sql, layouts, key.parent, key.sought);
        foreignKeys.add(new ForeignKey(parent, new Match(children, types), key.cascades));
      }
    }
    return foreignKeys;
  }
}
