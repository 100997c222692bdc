package dev.unpick.attach.undo;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Inbox;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.setup.Sessions;
import dev.unpick.model.attach.RowName;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Locks and writes one table's rows, in the open transaction. Values travel as parameters. */
final class LiveTable {
  /** Types whose equality is quick and sure, for finding rows that have no key. */
  private static final Pattern COMPARABLE =
      Pattern.compile("smallint|integer|bigint|text|character varying|uuid|date|timestamp[a-z ]*");

  /** A plain {@code =} depends on the search path, and might take citext for text. */
  private static final String COLUMNS =
      """
      select attname, format_type(atttypid, -1), coalesce((
        with recursive bases (oid) as (select atttypid union select typbasetype from pg_type join bases using (oid))
        select format('operator(%s.%s)', oprnamespace::regnamespace, oprname)
        from pg_opclass join pg_am m on m.oid = opcmethod
          join pg_amop on (amopfamily, amoplefttype, amoprighttype) = (opcfamily, opcintype, opcintype)
          join pg_operator o on o.oid = amopopr
        where opcdefault and amname = 'btree' and amopstrategy = 3 and opcintype in (table bases) limit 1), 'operator(pg_catalog.=)'),
        coalesce((select '::' || e.oid::regtype from pg_type d join pg_type e on e.oid = d.typbasetype
          where d.oid = atttypid and e.typtype = 'e'), '')
      from pg_attribute where attrelid = ?::oid
      """;

  /** A row that has been written. A side is null if it is absent there. */
  record Written(@Nullable Image before, @Nullable Image after) {}

  final Layout layout;
  final String name;
  final String path;
  final List<Written> written = new ArrayList<>();
  private final Sql sql;

  private final Map<String, String> types = new HashMap<>();
  private final Map<String, String> equalities = new HashMap<>();

  /** A domain over an enum has no operator of its own. */
  private final Map<String, String> casts = new HashMap<>();

  LiveTable(Sql sql, Layout layout) throws SQLException {
    this.sql = sql;
    this.layout = layout;
    List<String> names =
        sql.texts(
            "select tgrelid::regclass from pg_trigger where tgrelid = ?::oid and tgname ="
                + " '!unpick' and tgfoid <> 'unpick.guard'::regproc",
            layout.rel());
    if (names.isEmpty()) {
      throw new Conflict(layout.name() + " has been dropped or excluded");
    }
    name = names.getFirst();
    path = sql.texts("select unpick.path_of(?::oid)", layout.rel()).getFirst();
    sql.forEach(
        COLUMNS,
        row -> {
          types.put(row.getString(1), row.getString(2));
          casts.put(row.getString(1), row.getString(4));
          equalities.put(row.getString(1), row.getString(3));
        },
        layout.rel());
  }

  /** Locks the rows that have the keys of some images, and returns those that are there. */
  Map<RowName, Image> lock(Collection<Image> rows) throws SQLException {
    List<Layout.Column> key = layout.keyColumns();
    String query =
        "select unpick.image(t.*) from only %s t where exists (select from %s where %s) order by %s for no key update"
            .formatted(name, values(key), sameKey(), names("t.", key));
    var found = new HashMap<RowName, Image>();
    for (Image row : images(query, arrays(key, rows))) {
      found.put(layout.nameOf(row), row);
    }
    return found;
  }

  /**
   * The keys, or else those columns, of the rows that have the values of some images, as the
   * columns' types compare them.
   */
  List<Image> find(List<Layout.Column> columns, Collection<Image> rows) throws SQLException {
    List<Layout.Column> key = layout.hasKey() ? layout.keyColumns() : columns;
    String text = Inbox.legible(sql).formatted("unpick.image(t.%s)");
    String keys =
        key.stream().map(it -> text.formatted(Sql.quote(it.name()))).collect(joining(", "));
    var found = new ArrayList<Image>();
    forEach(
        "select %s from only %s t where exists (select from %s where %s)"
            .formatted(keys, name, values(columns), same(columns)),
        row -> {
          Image image = Image.unknown(0);
          for (int at = 0; at < key.size(); at++) {
            image.set(key.get(at).slot(), row.getString(at + 1));
          }
          found.add(image);
        },
        arrays(columns, rows));
    return found;
  }

  /** Those of some rows that meet a condition on the table's columns. */
  List<Image> select(List<Image> rows, String condition) throws SQLException {
    String query = "select (%s) is true from %s".formatted(condition, values(stored()));
    List<String> meets = texts(query, arrays(stored(), rows));
    return IntStream.range(0, rows.size())
        .filter(at -> meets.get(at).equals("t"))
        .mapToObj(rows::get)
        .toList();
  }

  void delete(List<Image> rows) throws SQLException {
    if (!rows.isEmpty()) {
      List<Layout.Column> key = layout.keyColumns();
      String statement =
          "delete from only %s t using %s where %s returning unpick.image(t.*)"
              .formatted(name, values(key), sameKey());
      expect(rows, images(statement, arrays(key, rows)))
          .forEach(row -> written.add(new Written(row, null)));
    }
  }

  /** Deletes one copy for each image, in one pass over the table. */
  void deleteCopies(List<Image> rows) throws SQLException {
    if (rows.isEmpty()) {
      return;
    }
    var wanted = new HashMap<RowName, Integer>();
    rows.forEach(row -> wanted.merge(layout.nameOf(row), 1, Integer::sum));
    List<Layout.Column> known =
        stored().stream()
            .filter(column -> COMPARABLE.matcher(typeOf(column)).matches())
            .filter(column -> rows.stream().allMatch(row -> row.get(column.slot()) != null))
            .toList();
    // "is true" keeps it a hashed look-up, however few values the planner expects.
    // As text, a varchar has an operator that no other schema's can outdo.
    String among =
        "(%s) in (select %s from %s) is true"
            .formatted(comparable("t.", known), comparable("v.", known), values(known));
    var places = new ArrayList<String>();
    forEach(
        "select ctid, unpick.image(t.*) from only %s t where %s"
            .formatted(name, known.isEmpty() ? "true" : among),
        row -> {
          Integer left =
              wanted.computeIfPresent(layout.nameOf(parse(row.getString(2))), (_, n) -> n - 1);
          if (left != null && left >= 0) {
            places.add(row.getString(1));
          }
        },
        arrays(known, rows));
    String statement =
        "delete from only %s t where ctid operator(pg_catalog.=) any (?::tid[]) returning unpick.image(t.*)"
            .formatted(name);
    expect(rows, images(statement, places)).forEach(row -> written.add(new Written(row, null)));
  }

  private String comparable(String prefix, List<Layout.Column> columns) {
    return columns.stream()
        .map(
            it ->
                prefix
                    + Sql.quote(it.name())
                    + (typeOf(it).equals("character varying") ? "::text" : ""))
        .collect(joining(", "));
  }

  void insert(List<Image> rows) throws SQLException {
    if (!rows.isEmpty()) {
      String statement =
          "insert into %s as t (%s) overriding system value select %s from %s returning unpick.image(t.*)"
              .formatted(name, targets(stored()), sources(stored()), values(stored()));
      expect(rows, images(statement, arrays(stored(), rows)))
          .forEach(row -> written.add(new Written(null, row)));
    }
  }

  /** Writes only the columns in which each row differs from what is there. */
  void update(List<Image> rows, Map<RowName, Image> actual) throws SQLException {
    var byColumns = new LinkedHashMap<List<Layout.Column>, List<Image>>();
    List<Layout.Column> stored = stored();
    for (Image row : rows) {
      Image there = requireNonNull(actual.get(layout.nameOf(row)));
      List<Layout.Column> differing =
          stored.stream()
              .filter(column -> !Objects.equals(row.get(column.slot()), there.get(column.slot())))
              .toList();
      byColumns.computeIfAbsent(differing, _ -> new ArrayList<>()).add(row);
    }
    byColumns.remove(List.of());
    List<Layout.Column> key = layout.keyColumns();
    for (var group : byColumns.entrySet()) {
      List<Layout.Column> set = group.getKey();
      List<Layout.Column> sent = Stream.concat(key.stream(), set.stream()).distinct().toList();
      String statement =
          "update only %s t set (%s) = row(%s) from %s where %s returning unpick.image(t.*)"
              .formatted(name, targets(set), sources(set), values(sent), sameKey());
      for (Image row :
          expect(group.getValue(), images(statement, arrays(sent, group.getValue())))) {
        written.add(new Written(actual.get(layout.nameOf(row)), row));
      }
    }
  }

  /** Gives some columns the values that they have. */
  void assignAgain(List<Image> rows, List<Layout.Column> columns) throws SQLException {
    if (!rows.isEmpty() && !columns.isEmpty()) {
      List<Layout.Column> key = layout.keyColumns();
      texts(
          "update only %s t set (%s) = row(%s) from %s where %s returning 1"
              .formatted(name, names("", columns), names("t.", columns), values(key), sameKey()),
          arrays(key, rows));
    }
  }

  /** Some columns to be written, and those that are touched with them. */
  private String targets(List<Layout.Column> columns) {
    return names("", Stream.concat(columns.stream(), touched().stream()).toList());
  }

  private String sources(List<Layout.Column> columns) {
    return names("v.", columns) + ", pg_catalog.clock_timestamp()".repeat(touched().size());
  }

  private List<Layout.Column> touched() {
    return layout.columns().stream().filter(column -> column.touched() != null).toList();
  }

  private String sameKey() {
    return same(layout.keyColumns());
  }

  private String same(List<Layout.Column> columns) {
    return columns.stream()
        .map(
            it ->
                "t.%s %s v.%1$s"
                    .formatted(Sql.quote(it.name()) + casts.get(it.name()), equalityOf(it.name())))
        .collect(joining(" and "));
  }

  /** The operator by which a column's indexes compare it. */
  String equalityOf(String column) {
    String operator = equalities.get(column);
    if (operator == null) {
      throw altered();
    }
    return operator;
  }

  /** Returns what a statement returned, if that is what it was given. */
  private List<Image> expect(List<Image> given, List<Image> returned) {
    var byName = new HashMap<RowName, Image>();
    given.forEach(row -> byName.put(layout.nameOf(row), row));
    if (given.size() != returned.size()
        || !returned.stream().allMatch(row -> layout.agree(row, byName.get(layout.nameOf(row))))) {
      throw new Conflict(
          "%s lacks a row that the journal has, or a trigger that is always enabled altered the undo"
              .formatted(layout.name()));
    }
    return returned;
  }

  private List<Image> images(String query, Object... parameters) throws SQLException {
    return texts(query, parameters).stream().map(this::parse).toList();
  }

  List<String> texts(String query, Object... parameters) throws SQLException {
    var texts = new ArrayList<String>();
    forEach(query, row -> texts.add(row.getString(1)), parameters);
    return texts;
  }

  /** The table's own functions need a wider path, so the query must qualify every name. */
  private void forEach(String query, Sql.RowReader reader, Object... parameters)
      throws SQLException {
    Sessions.onPath(sql, path, () -> sql.forEach(query, reader, parameters));
  }

  private Image parse(String row) {
    Image image = layout.parse(row);
    if (image == null) {
      throw altered();
    }
    return image;
  }

  private String typeOf(Layout.Column column) {
    String type = types.get(column.name());
    if (type == null) {
      throw altered();
    }
    return type;
  }

  Conflict altered() {
    return new Conflict("The columns of " + layout.name() + " are not those in the journal");
  }

  private List<Layout.Column> stored() {
    return layout.columns().stream().filter(column -> !column.generated()).toList();
  }

  static String names(String prefix, List<Layout.Column> columns) {
    return columns.stream().map(column -> prefix + Sql.quote(column.name())).collect(joining(", "));
  }

  /** A table {@code v} with some of the columns, whose parameters are {@link #arrays}. */
  String values(List<Layout.Column> columns) {
    return "(select %s from rows from (%s) u (%s)) v (%s)"
        .formatted(
            columns.stream()
                .map(column -> "u." + Sql.quote(column.name()) + "::" + typeOf(column))
                .collect(joining(", ")),
            String.join(", ", Collections.nCopies(columns.size(), "pg_catalog.unnest(?::text[])")),
            names("", columns),
            names("", columns));
  }

  Object[] arrays(List<Layout.Column> columns, Collection<Image> rows) {
    return columns.stream()
        .map(
            column ->
                rows.stream()
                    .map(row -> layout.current(column.slot(), row.get(column.slot())))
                    .toList())
        .toArray();
  }
}
