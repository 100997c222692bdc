package dev.unpick.attach.erase;

import static java.util.stream.Collectors.joining;

import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.setup.Sessions;
import dev.unpick.model.Json;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The type in which keys are compared with a column. It is the column's own, without the domains
 * and lengths to which a cast would cut a key.
 *
 * @param name as a cast names it
 * @param collation a clause for the column's collation, if that takes other texts for equal
 * @param path where its operators are found
 */
record KeyType(long oid, String name, boolean isEnum, String collation, String path) {
  private static final String OF_COLUMN =
      """
      with recursive below (type, depth, collating, rel) as (
        select atttypid, 0, attcollation, attrelid from pg_attribute where (attrelid, attname) = (?::oid, ?::name)
        union all select typbasetype, depth + 1, collating, rel from below join pg_type t on t.oid = type and typtype = 'd')
      select type, format_type(type, -1), (select typtype = 'e' from pg_type where oid = type),
        coalesce((select ' collate ' || oid::regcollation from pg_collation where oid = collating and not collisdeterministic), ''),
        unpick.path_of(rel)
      from below order by depth desc limit 1
      """;

  /** Equal values of these have equal texts in the journal. */
  private static final Set<String> SPELLED_ONE_WAY =
      Set.of("smallint", "integer", "bigint", "uuid", "text", "character varying", "date");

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

  static KeyType of(Sql sql, long rel, String column) throws SQLException {
    var found = new ArrayList<KeyType>();
    sql.forEach(
        OF_COLUMN,
        row ->
            found.add(
                new KeyType(
                    row.getLong(1),
                    row.getString(2),
                    row.getBoolean(3),
                    row.getString(4),
                    row.getString(5))),
        rel,
        column);
    return found.getFirst();
  }

  /** Whether a column's texts in the journal can be compared with the keys' as they are. */
  boolean hasOneSpellingIn(Layout.Column column) {
    return isEnum
        || (column.type() == oid && collation.isEmpty() && SPELLED_ONE_WAY.contains(name));
  }

  /**
   * Those of some rows of texts that equal a wanted row. A text from before a conversion may be no
   * value of its type, and then equals none.
   */
  static List<List<String>> equalToAny(
      Sql sql, List<KeyType> types, List<List<String>> rows, List<List<String>> wanted)
      throws SQLException {
    var equal = new ArrayList<List<String>>();
    if (rows.isEmpty()) {
      return equal;
    }
    String cells =
        IntStream.range(0, types.size())
            .mapToObj(
                at ->
                    "(texts ->> %d)::%s%s"
                        .formatted(at, types.get(at).name, types.get(at).collation))
            .collect(joining(", "));
    String query =
        """
        select place from pg_catalog.jsonb_array_elements(?::jsonb) with ordinality given (texts, place)
        where (%1$s) in (select %1$s from pg_catalog.jsonb_array_elements(?::jsonb) wanted (texts))
        """
            .formatted(cells);
    Sql.Step ask =
        () ->
            sql.forEach(
                query,
                row -> equal.add(rows.get(row.getInt(1) - 1)),
                Json.write(rows),
                Json.write(wanted));
    SQLException refusal = sql.refusalOf(() -> Sessions.onPath(sql, types.getFirst().path, ask));
    if (refusal != null && rows.size() > 1) {
      equal.addAll(equalToAny(sql, types, rows.subList(0, rows.size() / 2), wanted));
      equal.addAll(equalToAny(sql, types, rows.subList(rows.size() / 2, rows.size()), wanted));
    }
    return equal;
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
