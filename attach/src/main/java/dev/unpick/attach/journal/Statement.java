package dev.unpick.attach.journal;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The SQL under which a table's rows were updated. Only one plain {@code UPDATE} can add. Of any
 * other text, a column counts as assigned only if every way in which it may reach the row names it.
 */
final class Statement {
  /** In the letters of {@link Tokens#sketch}. */
  private static final Pattern EQUALITY = Pattern.compile("c=-?k");

  private static final Pattern SCHEMA = Pattern.compile("\"((?:[^\"]|\"\")*+)\"|[^,\\s]++");

  private final String text;
  private final @Nullable String path;
  private final Layout table;

  /** Only by these foreign keys can an update of the table cascade to the table itself. */
  private final List<Layout.Parent> circular;

  private @Nullable Intent plain;

  /** The slots of each {@code SET} list that is for this table. */
  private final Set<List<Integer>> own = new LinkedHashSet<>();

  /** The same for its views, whose columns may have other names than the table's. */
  private final Set<List<Integer>> throughViews = new LinkedHashSet<>();

  private boolean mayCascade;

  /**
   * Knows the other relations through which a statement can reach the table's rows, by their bare
   * names and under each name that a search path can give their schemas.
   */
  interface Views {
    boolean have(String name) throws SQLException;
  }

  Statement(
      String text, @Nullable String path, Layout table, Views views, List<Layout.Parent> circular)
      throws SQLException {
    this.circular = circular;
    this.text = text;
    this.path = path;
    this.table = table;
    Tokens all = Tokens.of(text);
    if (all == null) {
      return;
    }
    mayCascade = all.all().contains("delete");
    for (Tokens.SetList list : all.setLists()) {
      if (table.body().aliases().contains(list.table())) {
        own.add(named(list.assignments()));
      } else if (views.have(list.table())) {
        throughViews.add(named(list.assignments()));
      } else {
        mayCascade = true;
      }
    }
    Tokens only = all.onlyStatement();
    if (only != null && only.startsWith("update") && own.size() == 1) {
      plain = plain(only.after("set"), views, only.after("update"));
    }
  }

  boolean is(String otherText, @Nullable String otherPath, Layout otherTable) {
    return table.id() == otherTable.id()
        && text.equals(otherText)
        && Objects.equals(path, otherPath);
  }

  Intent intentFor(Image before, Image after) {
    List<Integer> changed =
        table.columns().stream()
            .filter(column -> !column.generated())
            .map(Layout.Column::slot)
            .filter(slot -> !Objects.equals(before.get(slot), after.get(slot)))
            .toList();
    if (plain != null) {
      return explains(plain.named(), changed) ? plain : Intent.NONE;
    }
    var possible = new ArrayList<List<Integer>>();
    own.stream().filter(slots -> explains(slots, changed)).forEach(possible::add);
    throughViews.forEach(slots -> possible.add(slots.containsAll(changed) ? slots : List.of()));
    boolean cascades = mayCascade && isCascade(changed, table.body().parents());
    var proved = new ArrayList<>(possible.isEmpty() || cascades ? List.of() : possible.getFirst());
    possible.forEach(proved::retainAll);
    boolean understood = possible.isEmpty() ? cascades : !possible.contains(List.<Integer>of());
    List<Integer> perhaps =
        table.columns().stream()
            .map(Layout.Column::slot)
            .filter(slot -> !proved.contains(slot) && !changed.contains(slot))
            .filter(slot -> !understood || possible.stream().anyMatch(it -> it.contains(slot)))
            .toList();
    return new Intent(proved, Map.of(), false, perhaps);
  }

  /** A trigger can change more than its statement did. */
  private boolean explains(List<Integer> named, List<Integer> changed) {
    List<Integer> rest = changed.stream().filter(slot -> !named.contains(slot)).toList();
    boolean mayBeACascade = rest.size() == changed.size() && isCascade(rest, circular);
    return rest.isEmpty() || (table.body().reacts() && !mayBeACascade);
  }

  private static boolean isCascade(List<Integer> changed, List<Layout.Parent> keys) {
    return keys.stream().anyMatch(key -> changed.stream().anyMatch(key.slots()::contains));
  }

  private List<Integer> named(Tokens assignments) {
    var named = new ArrayList<Integer>();
    for (Tokens assignment : assignments.split(",")) {
      assigned(assignment).forEach(column -> named.add(column.slot()));
    }
    return named;
  }

  private List<Layout.Column> assigned(Tokens assignment) {
    Tokens left = assignment.before("=");
    return table.columns().stream().filter(column -> left.lists(column.name())).toList();
  }

  private Intent plain(Tokens rest, Views views, Tokens target) throws SQLException {
    Tokens clause = rest.before("returning").before("where");
    var added = new TreeMap<Integer, Increment>();
    for (Tokens assignment : clause.has("from") ? List.<Tokens>of() : clause.split(",")) {
      for (Layout.Column column : assigned(assignment)) {
        Increment increment = Increment.of(assignment.after("="), column);
        if (increment != null) {
          added.put(column.slot(), increment);
        }
      }
    }
    boolean blind =
        !table.body().reacts()
            && !rest.has("returning")
            && isByKey(rest.after("where"))
            && !mayBeAView(target, views);
    return new Intent(own.iterator().next(), added, blind, List.of());
  }

  /** A view in another schema can have the table's name, and a condition of its own. */
  private boolean mayBeAView(Tokens target, Views views) throws SQLException {
    if (!target.schemaName().isEmpty()) {
      return views.have(target.schemaName() + "." + target.tableName());
    }
    boolean exists = views.have(target.tableName());
    if (!exists || path == null) {
      return exists;
    }
    // The table's own schema may come first, but its writer may have no right to that.
    for (Matcher schema = SCHEMA.matcher("pg_temp, " + path); schema.find(); ) {
      String name =
          schema.group(1) != null
              ? schema.group(1).replace("\"\"", "\"")
              : schema.group().toLowerCase(Locale.ROOT);
      if (views.have(name + "." + target.tableName())) {
        return true;
      }
    }
    return false;
  }

  private boolean isByKey(Tokens condition) {
    List<Tokens> terms = condition.split("and");
    List<Layout.Column> key = table.keyColumns();
    return terms.size() == key.size()
        && key.stream()
            .allMatch(
                column ->
                    terms.stream()
                        .anyMatch(term -> EQUALITY.matcher(term.sketch(column.name())).matches()));
  }
}
