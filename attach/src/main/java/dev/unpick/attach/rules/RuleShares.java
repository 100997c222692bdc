package dev.unpick.attach.rules;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.unpick.attach.journal.Commit;
import dev.unpick.attach.journal.Edit;
import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.InboxReader;
import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.attach.journal.TableRules;
import dev.unpick.attach.setup.Sessions;
import dev.unpick.model.Json;
import dev.unpick.model.attach.CellChange;
import dev.unpick.model.attach.Derivation;
import dev.unpick.model.attach.Evaluation;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.Rule;
import dev.unpick.model.attach.Ruled;
import dev.unpick.model.attach.Shape;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tries rules on the last writes in the journal, whether or not they were installed then. It starts
 * from the tables as they are, and takes one transaction after another back in memory.
 */
public final class RuleShares implements Evaluation.Rows {
  private static final int COMMITS_READ = 5000;
  private static final long CHARS_READ = 32 << 20;
  private static final int WRITES_TRIED = 1000;

  /**
   * How one rule has fared.
   *
   * @param example the last write that it does not explain
   */
  public record Share(String rule, int writes, int explained, @Nullable String example) {}

  private final Sql sql;
  private final Layouts layouts;
  private final Map<String, TableRules> rules;
  private final Map<String, Share> shares = new TreeMap<>();
  private final ArrayDeque<Commit> commits = new ArrayDeque<>();
  private long chars;

  /** The rows that have been fetched or taken back. */
  private final Map<RowName, Optional<Image>> rows = new HashMap<>();

  private final Map<Long, Layout> byGeneration = new HashMap<>();

  /** By table, the rows that have been taken back. They may have had any parent. */
  private final Map<Long, Set<String>> takenBack = new HashMap<>();

  private RuleShares(Sql sql, Map<String, TableRules> rules) throws SQLException {
    this.sql = sql;
    this.rules = rules;
    layouts = new Layouts(sql);
  }

  public static Map<String, TableRules> installed(Sql sql) throws SQLException {
    var all = new TreeMap<String, TableRules>();
    sql.forEach(
        "select name, body from unpick.rules",
        row -> all.put(row.getString(1), Json.read(row.getString(2), TableRules.class)));
    return all;
  }

  /** It changes nothing. */
  public static List<Share> of(Sql sql, Map<String, TableRules> rules) throws SQLException {
    sql.connection().setAutoCommit(false);
    sql.run("set transaction isolation level repeatable read, read only");
    Sessions.pinText(sql);
    List<Share> shares = new RuleShares(sql, rules).run();
    sql.connection().rollback();
    sql.connection().setAutoCommit(true);
    return shares;
  }

  private List<Share> run() throws SQLException {
    rules.forEach(
        (table, own) ->
            own.derive().stream()
                .map(it -> table + "." + it.column())
                .forEach(name -> shares.put(name, new Share(name, 0, 0, null))));
    var journal = new Journal(sql, layouts);
    journal.scan(journal.last() - COMMITS_READ, Long.MAX_VALUE, null, this::keep);
    InboxReader.peek(sql, layouts, journal.last(), this::keep);
    for (Commit commit : commits.reversed()) {
      Ruled ruled =
          CommitRules.of(commit, it -> isLatest(it) ? rules.get(it.name()) : null, this::latest);
      for (Edit edit : commit.edits()) {
        byGeneration.putIfAbsent(edit.layout().generation(), edit.layout());
        rows.put(edit.row(), Optional.ofNullable(edit.after()));
      }
      for (Derivation derivation : ruled.derivations()) {
        if (derivation.repeated() == null) {
          tryOn(ruled.rules().get(derivation.rule()), derivation);
        }
      }
      for (Edit edit : commit.edits().reversed()) {
        rows.put(edit.row(), Optional.ofNullable(edit.before()));
        takenBack.computeIfAbsent(edit.row().table(), _ -> new HashSet<>()).add(edit.row().key());
      }
    }
    return List.copyOf(shares.values());
  }

  private void keep(Commit commit) {
    commits.add(commit);
    chars += charsOf(commit);
    while (commits.size() > COMMITS_READ || (chars > CHARS_READ && commits.size() > 1)) {
      chars -= charsOf(commits.remove());
    }
  }

  private static long charsOf(Commit commit) {
    return commit.edits().stream().mapToLong(it -> it.chars() + 40L * it.layout().width()).sum();
  }

  private @Nullable Layout latest(String table) {
    return layouts.lastNamed(table, Long.MAX_VALUE);
  }

  private boolean isLatest(Layout layout) {
    return requireNonNull(latest(layout.name())).generation() == layout.generation();
  }

  private void tryOn(Rule rule, Derivation asked) throws SQLException {
    Share share = requireNonNull(shares.get(rule.target()));
    if (share.writes >= WRITES_TRIED) {
      return;
    }
    var joined = new ArrayList<Derivation.Joined>();
    for (int at = 0; at < rule.others().size(); at++) {
      Rule.Table table = rule.others().get(at);
      Derivation.Joined given = asked.joined().get(at);
      Set<String> found = given.link().isEmpty() ? Set.of() : fetch(table, given.link());
      var keys = new TreeSet<>(found);
      keys.addAll(table.children() ? takenBack.getOrDefault(table.id(), Set.of()) : Set.of());
      joined.add(table.children() ? new Derivation.Joined(List.copyOf(keys), given.link()) : given);
      if (found.size() > Rule.MOST_CHILDREN) {
        count(
            share,
            "%s has over %d rows in %s".formatted(asked.key(), Rule.MOST_CHILDREN, table.name()));
        return;
      }
    }
    Optional<Evaluation.Result> result =
        Evaluation.of(rule, asked.with(joined, Derivation.Fit.UNKNOWN, null), this);
    count(
        share,
        result.filter(it -> rule.agrees(it.text(), asked.written())).isPresent()
            ? null
            : "%s got %s, and the rule gives %s"
                .formatted(
                    asked.key(),
                    CellChange.unmarked(asked.written()),
                    result
                        .map(it -> String.valueOf(CellChange.unmarked(it.text())))
                        .orElse("nothing")));
  }

  private void count(Share share, @Nullable String miss) {
    shares.put(
        share.rule,
        new Share(
            share.rule,
            share.writes + 1,
            share.explained + (miss == null ? 1 : 0),
            share.example != null ? share.example : miss));
  }

  /** Returns the keys of the rows that are joined now. */
  private Set<String> fetch(Rule.Table table, List<String> link) throws SQLException {
    Layout layout = requireNonNull(latest(table.name()));
    byGeneration.put(layout.generation(), layout);
    List<Integer> slots =
        table.children()
            ? table.link().stream().map(Shape.Column::slot).toList()
            : layout.body().key();
    String condition =
        IntStream.range(0, slots.size())
            .mapToObj(
                at ->
                    "t.%s = %s"
                        .formatted(
                            Sql.quote(requireNonNull(layout.column(slots.get(at))).name()),
                            RuleScript.literal(requireNonNull(CellChange.unmarked(link.get(at))))))
            .collect(joining(" and "));
    String name = sql.texts("select ?::oid::regclass", layout.rel()).getFirst();
    var keys = new HashSet<String>();
    for (String text :
        sql.texts(
            "select unpick.legible(unpick.image(t.*)) from only %s t where %s limit %d"
                .formatted(name, condition, Rule.MOST_CHILDREN + 1))) {
      Image image = requireNonNull(layout.parse(text));
      keys.add(layout.nameOf(image).key());
      rows.putIfAbsent(layout.nameOf(image), Optional.of(image));
    }
    return keys;
  }

  @Override
  public boolean isPresent(RowName row) {
    return rows.getOrDefault(row, Optional.empty()).isPresent();
  }

  @Override
  public Optional<Evaluation.Result> get(RowName row, Shape.Column column) {
    Layout layout = requireNonNull(byGeneration.get(row.table()));
    return rows.getOrDefault(row, Optional.empty())
        .filter(image -> image.knows(column.slot()))
        .map(image -> new Evaluation.Result(layout.reported(image, column.slot())));
  }
}
