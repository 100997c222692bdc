package dev.unpick.cli.mirror;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.wire.Schema;
import dev.unpick.model.view.FeedPage;
import dev.unpick.postgres.Sql;
import dev.unpick.terminal.CommandFailure;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One table's form in PostgreSQL. A field's name starts with a letter, so none is {@code _key}. */
final class MirroredTable {
  /** The state of a failure that lasts until a user drops a view. */
  static final String IN_USE = "55006";

  private static final String COMMENT = "Mirrored from Unpick";
  private static final String NOT_SUPPORTED = "0A000";
  private static final Set<String> SYSTEM_COLUMNS =
      Set.of("tableoid", "xmin", "cmin", "xmax", "cmax", "ctid");

  private static final Pattern ESCAPE = Pattern.compile("\uFFFD(0000|d[89a-f][0-9a-f]{2}|fffd)");

  /** What PostgreSQL's text cannot hold, and what would be mistaken for its escape. */
  private static final Pattern ESCAPED =
      Pattern.compile("[\\x00\\p{Cs}]|\uFFFD(?=0000|d[89a-f][0-9a-f]{2}|fffd)");

  /** Every value travels as text. The conversion has a place for that text's name. */
  private record Column(String name, String kind, String type, String conversion) {
    static Column of(String field, String type) {
      String name = (SYSTEM_COLUMNS.contains(field) ? "_" : "") + field;
      return switch (type) {
        case "text" -> new Column(name, type, "text", "%s");
        case "integer" -> new Column(name, type, "bigint", "%s::bigint");
        case "counter" ->
            new Column(name, type, "bigint not null default 0", "coalesce(%s::bigint, 0)");
        case "decimal" -> new Column(name, type, "numeric", "%s::numeric");
        case "flag" -> new Column(name, type, "boolean", "%s::boolean");
        case "bytes" -> new Column(name, type, "bytea", "decode(%s, 'base64')");
        default -> throw new CommandFailure("This release cannot mirror the type " + type);
      };
    }

    String quoted() {
      return Sql.quote(name);
    }
  }

  private final Sql sql;
  private final String service;
  private final String table;
  private final String qualified;
  private final Map<String, Column> columns = new LinkedHashMap<>();

  /** By column, its field's type, unless that is only guessed. */
  private final Map<String, String> kinds = new LinkedHashMap<>();

  MirroredTable(Sql sql, String service, Schema.Table schema) {
    this.sql = sql;
    this.service = service;
    table = schema.name();
    qualified = Sql.quote(service) + "." + Sql.quote(table);
    schema
        .fields()
        .forEach(field -> columns.put(field.name(), Column.of(field.name(), field.type())));
  }

  String qualified() {
    return qualified;
  }

  /** Without the alias, a table named "excluded" would be mistaken for the rows that come. */
  private String upsert(String when) {
    String names = each(", %s");
    return """
    insert into %s as mirrored (_copy, _key%s) select ?, _key%s from unnest(?::text[]%s) as page (_key%s)
    where %s on conflict (_key) do update set _copy = excluded._copy%s
    """
        .formatted(
            qualified,
            names,
            columns.values().stream()
                .map(column -> ", " + column.conversion.formatted(column.quoted()))
                .collect(joining()),
            each(", ?::text[]"),
            names,
            when,
            each(", %1$s = excluded.%1$s"));
  }

  /** A user may have given a column another type, so values are compared as that has them. */
  private String unwritten() throws SQLException {
    var types = new HashMap<String, String>();
    sql.forEach(
        "select attname, format_type(atttypid, atttypmod) from pg_attribute where attrelid ="
            + " to_regclass(?)",
        row -> types.put(row.getString(1), row.getString(2)),
        qualified);
    var values = new StringBuilder();
    for (Column column : columns.values()) {
      String value = column.conversion.formatted("page." + column.quoted());
      values.append(", (%s)::%s::text".formatted(value, types.get(column.name)));
    }
    return """
    select from (select ?::integer) copy (number), unnest(?::text[]%s) as page (_key%s)
    left join %s mirrored using (_key)
    where row(mirrored._copy%s) is distinct from row(copy.number%s)
    """
        .formatted(
            each(", ?::text[]"), each(", %s"), qualified, each(", mirrored.%s::text"), values);
  }

  private String each(String format) {
    return columns.values().stream().map(it -> format.formatted(it.quoted())).collect(joining());
  }

  /** The names by which a later start knows what has been kept up. */
  List<String> layout() {
    return Stream.concat(Stream.of(table), columns.values().stream().map(this::layoutName))
        .toList();
  }

  /** Of a name in a layout. */
  static boolean isTableName(String name) {
    return !name.contains(".") && !name.startsWith("#");
  }

  private String layoutName(Column column) {
    return table + "." + column.name;
  }

  boolean wasMirrored(Set<String> kept) throws SQLException {
    List<String> comment = comment();
    return !comment.isEmpty() && (kept.contains(table) || COMMENT.equals(comment.getFirst()));
  }

  /** Empty if there is no such table. */
  private List<String> comment() throws SQLException {
    return sql.texts(
        "select obj_description(oid, 'pg_class') from pg_class where oid = to_regclass(?)",
        qualified);
  }

  /**
   * Creates the table and its columns. Returns false if its rows must be copied again.
   *
   * @param lastCopy a new table refuses the rows of copies up to this, which a restore would load
   */
  boolean prepare(Set<String> kept, int lastCopy) throws SQLException {
    List<String> comment = comment();
    if (comment.isEmpty()) {
      sql.run(
          """
          create table %1$s (
            _key text collate "C" primary key,
            _copy integer not null constraint copied_after_%2$s check (_copy > %2$s))
          """
              .formatted(qualified, lastCopy));
      sql.run("comment on table %s is '%s'".formatted(qualified, COMMENT));
    } else if (!wasMirrored(kept)) {
      throw new CommandFailure(
          qualified + " exists, and no mirror made it. Rename it, or use another database");
    }
    sql.requireKey(qualified);
    Map<String, String> looks = apparentKinds(kept);
    columns.values().forEach(column -> kinds.put(column.name, column.kind));
    looks.forEach((name, look) -> adopt(name, look, kept));
    boolean whole =
        !comment.isEmpty()
            && kept.contains(table)
            && layout()
                .containsAll(kept.stream().filter(it -> it.startsWith(table + ".")).toList());
    List<String> present =
        sql.texts("select attname from pg_attribute where attrelid = to_regclass(?)", qualified);
    for (Column column : columns.values()) {
      // A column that is in neither is a new field, which no row written so far has had.
      whole &= present.contains(column.name) == kept.contains(layoutName(column));
      if (!present.contains(column.name)) {
        sql.run("alter table %s add %s %s".formatted(qualified, column.quoted(), column.type));
      } else if (hasOtherKind(column, looks.get(column.name), kept)) {
        retype(column);
        whole = false;
      }
    }
    return whole
        && columnIdentities()
            .containsAll(kept.stream().filter(it -> it.startsWith("#" + table + ".")).toList());
  }

  /** During a deployment, the node that gave the schema may lack a field that rows have had. */
  private void adopt(String name, String look, Set<String> kept) {
    String field = name.replaceFirst("^_", "");
    String noted = notedKind(name, kept);
    columns.putIfAbsent(field, Column.of(field, Objects.requireNonNullElse(noted, look)));
    if (noted != null) {
      kinds.putIfAbsent(name, noted);
    }
  }

  /** With no note, only a column that would round is sure not to be as its user wants it. */
  private boolean hasOtherKind(Column column, @Nullable String look, Set<String> kept) {
    String noted = notedKind(column.name, kept);
    return noted != null
        ? !noted.equals(column.kind)
        : column.kind.equals("decimal") && ("integer".equals(look) || "counter".equals(look));
  }

  private @Nullable String notedKind(String name, Set<String> kept) {
    String prefix = kindPrefix(name);
    return kept.stream()
        .filter(entry -> entry.startsWith(prefix))
        .map(entry -> entry.substring(prefix.length()))
        .findFirst()
        .orElse(null);
  }

  private String kindPrefix(String name) {
    return "#" + table + "." + name + " is ";
  }

  /** For the layout: each column's number, which one that is added again lacks, and its type. */
  List<String> columnIdentities() throws SQLException {
    var identities = new ArrayList<>(columnNumbers());
    kinds.forEach((name, kind) -> identities.add(kindPrefix(name) + kind));
    return identities;
  }

  private List<String> columnNumbers() throws SQLException {
    return sql.texts(
        """
        select ? || attname || ' ' || attnum from pg_attribute
        where attrelid = to_regclass(?) and attname = any (?::text[])
        """,
        "#" + table + ".",
        qualified,
        columns.values().stream().map(Column::name).toArray(String[]::new));
  }

  /** By name, the types in Unpick that the columns in a layout seem to be for. */
  private Map<String, String> apparentKinds(Set<String> kept) throws SQLException {
    var looks = new LinkedHashMap<String, String>();
    for (String found :
        sql.texts(
            """
            select attname || ' ' || case format_type(atttypid, null)
              when 'bigint' then case when attnotnull and atthasdef then 'counter' else 'integer' end
              when 'numeric' then 'decimal' when 'boolean' then 'flag' when 'bytea' then 'bytes'
              else 'text' end
            from pg_attribute where attrelid = to_regclass(?) and ? || attname = any (?::text[])
            """,
            qualified,
            table + ".",
            kept.toArray(String[]::new))) {
      String[] nameAndKind = found.split(" ", 2);
      looks.put(nameAndKind[0], nameAndKind[1]);
    }
    return looks;
  }

  /** A node may have described a release that never became active, and the field came anew. */
  private void retype(Column column) throws SQLException {
    String change =
        column.kind.equals("counter")
            ? "type bigint using 0, alter %2$s set default 0, alter %2$s set not null"
            : "drop not null, alter %2$s type " + column.type + " using null";
    try {
      sql.run(
          ("alter table %1$s alter %2$s drop default, alter %2$s " + change)
              .formatted(qualified, column.quoted()));
    } catch (SQLException e) {
      if (!NOT_SUPPORTED.equals(e.getSQLState())) {
        throw e;
      }
      throw new SQLException(
          "%s.%s needs another type. Drop what uses it, and make that again afterwards. %s"
              .formatted(qualified, column.quoted(), e.getMessage()),
          IN_USE,
          e);
    }
  }

  /** Whether the fields that both know have the same types. */
  boolean agreesWith(Schema.Table schema) {
    for (var field : schema.fields()) {
      Column column = columns.get(field.name());
      if (column != null && !column.kind.equals(field.type())) {
        return false;
      }
    }
    return true;
  }

  boolean fits(FeedPage.Row row) {
    return row.fields() == null
        || row.fields().properties().stream().allMatch(it -> columns.containsKey(it.getKey()));
  }

  /** Deletions go first, so that a unique index lets other rows have their values. */
  void write(List<FeedPage.Row> changes, int copy, Changes into) throws SQLException {
    List<FeedPage.Row> gone = changes.stream().filter(row -> row.fields() == null).toList();
    String deletion = "from " + qualified + " where _key = any (?::text[])";
    if (!gone.isEmpty()) {
      into.delete(qualified, deletion, List.of((Object) keys(gone)));
    }
    List<FeedPage.Row> rows = changes.stream().filter(row -> row.fields() != null).toList();
    if (!rows.isEmpty()) {
      var parameters = new ArrayList<Object>(List.of(copy, keys(rows)));
      for (String field : columns.keySet()) {
        var values = new @Nullable String[rows.size()];
        for (int index = 0; index < values.length; index++) {
          JsonNode value = Objects.requireNonNull(rows.get(index).fields()).get(field);
          values[index] = value == null || value.isNull() ? null : storable(value.asText());
        }
        parameters.add(values);
      }
      into.upsert(qualified, this::upsert, this::unwritten, parameters);
    }
  }

  /** Empties rows that are about to be written, unless a foreign key would pass that on. */
  void vacate(List<FeedPage.Row> rows) throws SQLException {
    String emptied =
        columns.values().stream().map(it -> ", " + it.quoted() + " = default").collect(joining());
    sql.run(
        """
        update %s set _copy = _copy%s where _key = any (?::text[]) and not exists (
          select from pg_constraint
          where confrelid = to_regclass(?) and confupdtype not in ('a', 'r') and confkey <> '{1}')
        """
            .formatted(qualified, emptied),
        keys(rows),
        qualified);
  }

  int lastCopy() throws SQLException {
    String query =
        """
        select greatest(0, (select max(_copy) from %s), (
          select max(substring(conname from '^copied_after_([0-9]+)$')::integer)
          from pg_constraint where conrelid = to_regclass(?)))
        """
            .formatted(qualified);
    return Integer.parseInt(sql.texts(query, qualified).getFirst());
  }

  /**
   * The rows that a copy has not named. One that was refused stays, since its deletion could
   * cascade.
   */
  String gone(int copy) {
    return """
    from %s mirrored where _copy <> %s and not exists (
      select from %s where service = %s and name = %s || mirrored._key collate "default")
    """
        .formatted(
            qualified, copy, RefusedRows.TABLE, Sql.literal(service), Sql.literal(table + " "));
  }

  /** Deletions of some of the rows that a copy has not named. */
  List<FeedPage.Row> uncopied(int copy, String after, int most) throws SQLException {
    String query = "select _key " + gone(copy) + " and _key > ? order by _key limit ?";
    return sql.texts(query, storable(after), most).stream()
        .map(key -> new FeedPage.Row(table, original(key), null))
        .toList();
  }

  private static String original(String storable) {
    return ESCAPE
        .matcher(storable)
        .replaceAll(unit -> Character.toString(Integer.parseInt(unit.group(1), 16)));
  }

  private static String[] keys(List<FeedPage.Row> rows) {
    return rows.stream().map(row -> storable(row.key())).toArray(String[]::new);
  }

  /** No two texts give the same result, so no two keys meet. */
  static String storable(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) == 0 || text.charAt(index) >= Character.MIN_SURROGATE) {
        return ESCAPED
            .matcher(text)
            .replaceAll(unit -> "\uFFFD%04x".formatted((int) unit.group().charAt(0)));
      }
    }
    return text;
  }
}
