package dev.unpick.attach.rules;

import static java.util.Objects.requireNonNull;

import dev.unpick.attach.journal.TableRules;
import dev.unpick.model.attach.Sending;
import dev.unpick.postgres.Sql;
import dev.unpick.terminal.ChangeText;
import dev.unpick.terminal.CommandFailure;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A file's rules, once they have been checked against the database and the cluster. */
public final class RuleSet {
  private static final int MOST_RULES = 200;

  final Schema schema;
  private final Map<String, Draft> tables = new TreeMap<>();
  private final Map<String, Set<String>> whole = new TreeMap<>();
  private final List<String> mistakes = new ArrayList<>();

  private static final class Draft {
    final Set<String> read = new TreeSet<>();
    final List<TableRules.Derive> derive = new ArrayList<>();
    final Set<TableRules.Join> summedIn = new LinkedHashSet<>();
    Sending.@Nullable Target send;
  }

  private RuleSet(Schema schema) {
    this.schema = schema;
  }

  /**
   * Throws a {@link CommandFailure} that names each mistaken rule. The cluster is asked only if
   * something is sent. Without one, only the columns that are sent are checked.
   */
  public static RuleSet compile(
      Sql sql,
      RuleFile file,
      List<String> excluded,
      Supplier<? extends Sending.@Nullable Callees> cluster)
      throws SQLException {
    if (file.derived().size() > MOST_RULES) {
      throw new CommandFailure("At most %d columns can be derived".formatted(MOST_RULES));
    }
    var set = new RuleSet(Schema.of(sql, excluded));
    var drafts = new LinkedHashMap<String, DeriveCompiler.Draft>();
    file.derived()
        .forEach(
            (target, text) ->
                set.attempt(
                    target,
                    () -> {
                      var draft = DeriveCompiler.compile(set.schema, target, text);
                      Mistake.unless(
                          drafts.putIfAbsent(draft.target(), draft) == null, "It has two rules");
                    }));
    set.rank(drafts);
    if (!file.sent().isEmpty()) {
      Sending.Callees callees = cluster.get();
      file.sent()
          .forEach(
              (table, send) -> set.attempt("send " + table, () -> set.add(table, send, callees)));
    }
    if (!set.mistakes.isEmpty()) {
      throw new CommandFailure(ChangeText.block("These rules are mistaken", set.mistakes));
    }
    return set;
  }

  private void attempt(String rule, Runnable step) {
    try {
      step.run();
    } catch (Mistake e) {
      mistakes.add(rule + ": " + e.getMessage());
    }
  }

  private Draft draftOf(String table) {
    return tables.computeIfAbsent(table, _ -> new Draft());
  }

  /** Takes each rule once all that it reads have been taken. */
  private void rank(Map<String, DeriveCompiler.Draft> left) {
    for (int rank = 0; !left.isEmpty(); rank++) {
      List<DeriveCompiler.Draft> ready =
          left.values().stream()
              .filter(
                  rule ->
                      rule.value()
                          .columns()
                          .noneMatch(it -> left.containsKey(it.table() + "." + it.text())))
              .toList();
      if (ready.isEmpty()) {
        mistakes.add(
            String.join(", ", left.keySet()) + ": These depend on a rule that depends on itself");
        return;
      }
      for (DeriveCompiler.Draft rule : ready) {
        left.remove(rule.target());
        add(rank, rule);
      }
    }
  }

  private void add(int rank, DeriveCompiler.Draft rule) {
    draftOf(rule.table())
        .derive
        .add(new TableRules.Derive(rank, rule.column(), rule.text(), rule.value(), rule.joins()));
    rule.value()
        .columns()
        .forEach(it -> draftOf(requireNonNull(it.table())).read.add(requireNonNull(it.text())));
    for (TableRules.Join join : rule.joins()) {
      Draft child = draftOf(join.children() ? join.table() : rule.table());
      child.read.addAll(join.link());
      if (join.children()) {
        child.summedIn.add(new TableRules.Join(rule.table(), false, join.link()));
      }
    }
  }

  private void add(String name, RuleFile.Send send, Sending.@Nullable Callees callees) {
    Schema.Table table = schema.table(name);
    send.input().values().forEach(table::column);
    if (callees != null) {
      draftOf(name).send = SendCompiler.compile(table, send, callees);
      whole.put(name, SendCompiler.wholeColumns(send, callees));
    }
  }

  /** Of each table that a rule names. */
  public Map<String, TableRules> byTable() {
    var all = new TreeMap<String, TableRules>();
    tables.forEach(
        (name, it) ->
            all.put(
                name,
                new TableRules(
                    List.copyOf(it.read), it.derive, it.send, List.copyOf(it.summedIn))));
    return all;
  }

  /** The SQL that puts these in place of the rules that are installed. */
  public String script() {
    return new RuleScript(schema, byTable(), whole).text();
  }
}
