package dev.unpick.attach.erase;

import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The type in which keys are compared with a column. It is the column's own, without the domains
 * and lengths to which a cast would cut a key.
 *
 * @param name as a cast names it
 */
record KeyType(String name) {
  private static final String BASE =
      """
      with recursive below (type, depth) as (
        select ?::oid, 0 union all select typbasetype, depth + 1 from below join pg_type t on t.oid = type and typtype = 'd')
      select format_type(type, -1) from below order by depth desc limit 1
      """;

  /** These take several texts for one value, and refuse a text that they cannot hold. */
  private static final Set<String> LOSSLESS =
      Set.of(
          "smallint",
          "integer",
          "bigint",
          "numeric",
          "boolean",
          "uuid",
          "bytea",
          "inet",
          "cidr",
          "macaddr",
          "macaddr8",
          "jsonb");

  static KeyType of(Sql sql, long type) throws SQLException {
    return new KeyType(sql.texts(BASE, type).getFirst());
  }

  /** A query for the values of some keys, which are its parameter. */
  String values() {
    return "select k::%s from pg_catalog.unnest(?::text[]) k".formatted(name);
  }

  /** How the journal spells some keys. Refuses them if the type would cut or round one. */
  List<String> spell(Sql sql, List<String> keys, String place) throws SQLException {
    var spelled = new ArrayList<String>();
    sql.forEach(
        "select unpick.image(v), %s from (select k, k::%s from pg_catalog.unnest(?::text[]) k) given (k, v)"
            .formatted(isUnchanged(), name),
        row -> {
          if (!row.getBoolean(2)) {
            throw new Place.Refused(
                "A key might be cut or rounded to be a %s, which %s needs. Write it as PostgreSQL does"
                    .formatted(name, place));
          }
          spelled.add(row.getString(1));
        },
        keys);
    return spelled;
  }

  /** The condition that the value {@code v} is all that the text {@code k} says. */
  private String isUnchanged() {
    return switch (name) {
      case "real", "double precision" -> "v::text::numeric = k::numeric";
      case "date", "timestamp without time zone", "timestamp with time zone" ->
          "v::timestamptz = k::timestamptz and k !~ '[.][0-9]{6}0*[1-9]'";
      default -> LOSSLESS.contains(name) ? "true" : "unpick.image(v) = k";
    };
  }
}
