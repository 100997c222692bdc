package dev.unpick.attach.rules;

import dev.unpick.attach.journal.TableRules;
import dev.unpick.model.Json;
import dev.unpick.model.attach.Sending;
import dev.unpick.postgres.Sql;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Writes the SQL that stores rules, with what they need of their tables.
 *
 * @param whole by table, the columns that are sent to a handler which takes no decimal places
 */
record RuleScript(Schema schema, Map<String, TableRules> tables, Map<String, Set<String>> whole) {
  String text() {
    var script = new StringBuilder("select unpick.drop_rules();\n");
    tables.forEach(
        (name, rules) -> {
          Schema.Table table = schema.table(name);
          script.append(
              "select unpick.add_rules(%s, %s, %s, %s);\n"
                  .formatted(
                      literal(name),
                      literal(table.sql()),
                      literal(Json.write(rules)),
                      literal(Json.write(needs(table, rules)))));
        });
    return script.toString();
  }

  /** Whatever {@code standard_conforming_strings} is. */
  static String literal(String text) {
    return "E" + Sql.literal(text.replace("\\", "\\\\"));
  }

  /** The kind of each column that no migration may take away. */
  private Map<String, String> needs(Schema.Table table, TableRules rules) {
    var names = new LinkedHashSet<>(table.key());
    names.addAll(rules.read());
    rules.derive().forEach(rule -> names.add(rule.column()));
    if (rules.send() != null) {
      rules.send().members().stream().map(Sending.Member::column).forEach(names::add);
    }
    var kinds = new TreeMap<String, String>();
    table.columns().stream()
        .filter(it -> names.contains(it.name()))
        .forEach(it -> kinds.put(it.name(), it.kind()));
    whole.getOrDefault(table.name(), Set.of()).forEach(it -> kinds.put(it, "whole number"));
    return kinds;
  }
}
