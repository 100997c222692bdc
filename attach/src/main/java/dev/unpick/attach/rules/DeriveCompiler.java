package dev.unpick.attach.rules;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.unpick.attach.journal.TableRules;
import dev.unpick.model.attach.Expression;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Checks the rule of one column against the tables, and finds how those are joined. */
final class DeriveCompiler {
  /** Unpick's cells have no more. */
  private static final int MOST_PLACES = 18;

  /** A rule that has no rank yet. */
  record Draft(
      String table, String column, String text, Expression value, List<TableRules.Join> joins) {
    String target() {
      return table + "." + column;
    }
  }

  private final Schema schema;
  private final Schema.Table own;
  private final Map<String, TableRules.Join> joins = new LinkedHashMap<>();

  private DeriveCompiler(Schema schema, Schema.Table own) {
    this.schema = schema;
    this.own = own;
  }

  static Draft compile(Schema schema, String target, String text) {
    Expression named = new ExpressionReader("").read(target);
    Mistake.unless(
        named.op() == Expression.Op.COLUMN && !"".equals(named.table()),
        "Name what is derived as TABLE.COLUMN");
    Schema.Table table = schema.table(requireNonNull(named.table()));
    Schema.Column column = table.column(requireNonNull(named.text()));
    Mistake.unless(
        !table.key().contains(column.name()),
        "It is part of the primary key, which no repair changes");
    Mistake.unless(
        table.parents().stream().noneMatch(it -> it.columns().contains(column.name())),
        "It is part of a foreign key, by which rules find their rows");
    Mistake.unless(
        requireNonNullElse(column.places(), 0) <= MOST_PLACES
            && requireNonNullElse(column.places(), 0) >= 0,
        "A derived number has 0 to %d decimal places".formatted(MOST_PLACES));
    Expression value = new ExpressionReader(table.name()).read(text);
    Mistake.unless(value.columns().findAny().isPresent(), "It reads no column");
    var compiler = new DeriveCompiler(schema, table);
    if (column.isNumber()) {
      compiler.checkNumber(value, false);
    } else {
      compiler.checkCopy(column, value);
    }
    return new Draft(
        table.name(), column.name(), text, value, List.copyOf(compiler.joins.values()));
  }

  private void checkCopy(Schema.Column target, Expression value) {
    Mistake.unless(
        value.op() == Expression.Op.COLUMN,
        "Its type is %s, so it can only copy a column. Arithmetic needs an integer or a numeric"
            .formatted(target.kind()));
    String kind = join(value, false).kind();
    Mistake.unless(
        kind.equals(target.kind()),
        "Its type is %s, and that of %s is %s".formatted(target.kind(), nameOf(value), kind));
  }

  private void checkNumber(Expression value, boolean summed) {
    if (value.op() == Expression.Op.COLUMN) {
      Schema.Column column = join(value, summed);
      Mistake.unless(
          column.isNumber(),
          "The type of %s is %s. Only integers and numerics are exact"
              .formatted(nameOf(value), column.kind()));
      return;
    }
    boolean sums = value.op() == Expression.Op.SUM;
    Mistake.unless(!(sums && summed), "A sum cannot be inside another");
    requireNonNullElse(value.of(), List.<Expression>of())
        .forEach(operand -> checkNumber(operand, summed || sums));
    Mistake.unless(
        !sums
            || value
                .columns()
                .map(it -> joins.get(it.table()))
                .anyMatch(it -> it != null && it.children()),
        "A sum must name a column of a table that has a foreign key to " + own.name());
  }

  private static String nameOf(Expression column) {
    return column.table() + "." + column.text();
  }

  private Schema.Column join(Expression column, boolean summed) {
    Schema.Table table = schema.table(requireNonNull(column.table()));
    Schema.Column found = table.column(requireNonNull(column.text()));
    if (table.name().equals(own.name())) {
      return found;
    }
    boolean children = !table.keysTo(own).isEmpty() && (summed || own.keysTo(table).isEmpty());
    Mistake.unless(
        summed || !children,
        "A row of %s has many rows in %s, so %s must be inside a sum"
            .formatted(own.name(), table.name(), nameOf(column)));
    var join =
        new TableRules.Join(table.name(), children, children ? link(table, own) : link(own, table));
    Mistake.unless(
        joins.values().stream()
            .allMatch(
                it ->
                    it.equals(join)
                        || !(it.table().equals(join.table()) || (it.children() && children))),
        "It can sum the rows of only one table, and read a table in only one way. Give each sum a"
            + " column of its own");
    Mistake.unless(
        !children
            || table.indexes().stream()
                .anyMatch(
                    it ->
                        it.size() >= join.link().size()
                            && it.subList(0, join.link().size()).containsAll(join.link())),
        "Each write to %s would read all of %s. Create an index on %s (%s)"
            .formatted(own.name(), table.name(), table.name(), String.join(", ", join.link())));
    joins.put(table.name(), join);
    return found;
  }

  private static List<String> link(Schema.Table child, Schema.Table parent) {
    List<Schema.ForeignKey> keys = child.keysTo(parent);
    Mistake.unless(
        !keys.isEmpty(), "No foreign key joins %s and %s".formatted(child.name(), parent.name()));
    Mistake.unless(
        keys.size() == 1,
        "%s has %d foreign keys to %s, so it is not clear which row is meant"
            .formatted(child.name(), keys.size(), parent.name()));
    Mistake.unless(
        !keys.getFirst().columns().isEmpty(),
        "The foreign key of %s must be to the primary key of %s, and be of integers, text, UUIDs or dates"
            .formatted(child.name(), parent.name()));
    return keys.getFirst().columns();
  }
}
