package dev.unpick.attach.rules;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.unpick.attach.journal.TableRules;
import dev.unpick.model.Json;
import dev.unpick.model.attach.Rule;
import dev.unpick.model.attach.Sending;
import dev.unpick.postgres.Sql;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Writes the SQL that stores rules, with what they need of their tables and their witnesses. */
record RuleScript(Schema schema, Map<String, TableRules> tables) {
  String text() {
    var script = new StringBuilder("select unpick.drop_rules();\n");
    tables.forEach(
        (name, rules) -> {
          Schema.Table table = schema.table(name);
          script.append(
              "select unpick.add_rules(%s, %s, %s, %s, %s);\n"
                  .formatted(
                      literal(name),
                      literal(table.sql()),
                      literal(Json.write(rules)),
                      literal(Json.write(needs(table, rules))),
                      witness(table, rules)));
        });
    return script.toString();
  }

  /** Whatever {@code standard_conforming_strings} is. */
  static String literal(String text) {
    return "E" + Sql.literal(text.replace("\\", "\\\\"));
  }

  /** The kind of each column that no migration may take away. */
  private Map<String, String> needs(Schema.Table table, TableRules rules) {
    Set<String> names = shown(table);
    rules.derive().forEach(rule -> names.add(rule.column()));
    if (rules.send() != null) {
      rules.send().members().stream().map(Sending.Member::column).forEach(names::add);
    }
    var kinds = new TreeMap<String, String>();
    table.columns().stream()
        .filter(it -> names.contains(it.name()))
        .forEach(it -> kinds.put(it.name(), it.kind()));
    return kinds;
  }

  private Set<String> shown(Schema.Table table) {
    var names = new LinkedHashSet<>(table.key());
    names.addAll(requireNonNull(tables.get(table.name())).read());
    return names;
  }

  /** A copy needs none: if its source has never changed, no repair can change it. */
  private String witness(Schema.Table table, TableRules rules) {
    var joins = new LinkedHashSet<TableRules.Join>();
    for (TableRules.Derive rule : rules.derive()) {
      boolean hasOneSource = rule.value().columns().distinct().count() == 1;
      rule.joins().stream().filter(it -> it.children() || !hasOneSource).forEach(joins::add);
    }
    if (joins.isEmpty()) {
      return "null";
    }
    String isLatest =
        "if not exists (select from only %s t where t.ctid = new.ctid) then return null; end if;\n"
            .formatted(table.sql());
    return literal(
        joins.stream()
            .map(join -> witness(table, join))
            .collect(joining("", "declare shown text;\nbegin\n" + isLatest, "return null;\nend")));
  }

  /**
   * Shows a rule's rows in one other table. Unpick has those that this transaction wrote, and would
   * otherwise know nothing of any that have never changed.
   */
  private String witness(Schema.Table own, TableRules.Join join) {
    Schema.Table other = schema.table(join.table());
    List<String> theirs = join.children() ? join.link() : other.key();
    List<String> ours = join.children() ? own.key() : join.link();
    return """
    select json_agg(seen.*) into shown
      from (select %3$s from only %2$s t where %4$s and t.xmin <> pg_current_xact_id()::xid limit %5$d) seen;
    if shown is not null then
      insert into unpick.inbox (turn, xid, at, rel, statement, new, boot, began)
        values (pg_current_wal_insert_lsn() - '0/0', pg_current_xact_id(), clock_timestamp(), %1$s::regclass,
          'saw', shown, pg_postmaster_start_time(), now());
    end if;
    """
        .formatted(
            literal(other.sql()),
            other.sql(),
            shown(other).stream()
                .map(Sql::quote)
                .map("case when t.%1$s is not null then concat(t.%1$s) end as %1$s"::formatted)
                .collect(joining(", ")),
            IntStream.range(0, ours.size())
                .mapToObj(
                    at ->
                        "t.%s = new.%s"
                            .formatted(Sql.quote(theirs.get(at)), Sql.quote(ours.get(at))))
                .collect(joining(" and ")),
            Rule.MOST_CHILDREN + 1);
  }
}
