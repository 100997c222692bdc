package dev.unpick.attach.journal;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The SQL under which a table's rows were updated. Only one plain {@code UPDATE} can add. Any other
 * text shows at most which columns it assigns, and one that shows nothing may have assigned all.
 */
final class Statement {
  /** In the letters of {@link Tokens#sketch}. */
  private static final Pattern EQUALITY = Pattern.compile("c=-?k");

  private final String text;
  private final Layout table;
  private @Nullable Intent plain;

  /** The slots of each {@code SET} list that is for this table. */
  private final Set<List<Integer>> own = new LinkedHashSet<>();

  /** The same of those for another name, which may be a view's. */
  private final Set<List<Integer>> others = new LinkedHashSet<>();

  Statement(String text, Layout table) {
    this.text = text;
    this.table = table;
    Tokens all = Tokens.of(text);
    if (text.isEmpty()) {
      plain = Intent.NONE;
    } else if (all != null) {
      for (Tokens.SetList list : all.setLists()) {
        (table.body().aliases().contains(list.table()) ? own : others)
            .add(named(list.assignments()));
      }
      Tokens only = all.onlyStatement();
      if (only != null && only.startsWith("update") && own.size() == 1) {
        plain = plain(only.after("set"));
      }
    }
  }

  boolean is(String otherText, Layout otherTable) {
    return table.id() == otherTable.id() && text.equals(otherText);
  }

  Intent intentFor(Image before, Image after) {
    if (plain != null) {
      return plain;
    }
    List<Integer> stored =
        table.columns().stream()
            .filter(column -> !column.generated())
            .map(Layout.Column::slot)
            .toList();
    List<Integer> changed =
        stored.stream().filter(slot -> !Objects.equals(before.get(slot), after.get(slot))).toList();
    List<List<Integer>> fitting =
        (own.isEmpty() ? others : own)
            .stream().filter(slots -> !slots.isEmpty() && slots.containsAll(changed)).toList();
    if (!fitting.isEmpty() || !own.isEmpty()) {
      // None fits if a trigger has changed more than the statement did.
      Collection<List<Integer>> possible = fitting.isEmpty() ? own : fitting;
      return Intent.naming(possible.stream().flatMap(List::stream).distinct().toList());
    }
    return isCascade(changed)
        ? Intent.NONE
        : Intent.naming(
            stored.stream().filter(slot -> !table.body().key().contains(slot)).toList());
  }

  private boolean isCascade(List<Integer> changed) {
    return table.body().parents().stream()
        .anyMatch(key -> changed.stream().anyMatch(key.slots()::contains));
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

  private Intent plain(Tokens rest) {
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
        !table.body().reacts() && !rest.has("returning") && isByKey(rest.after("where"));
    return new Intent(own.iterator().next(), added, blind);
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
