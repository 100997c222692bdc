package dev.unpick.attach.erase;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.attach.journal.Values;
import dev.unpick.model.attach.RowChange;
import dev.unpick.model.attach.RowName;
import dev.unpick.model.attach.RowSearch;
import dev.unpick.model.attach.RowSearch.Wanted;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Names an order's rows as Unpick has them from earlier installations. Their journals are gone, so
 * tables and columns are known by their names, and a row counts if it has ever had one of the keys.
 */
final class EarlierInstallations {
  /** A request has to stay small, however many rows she has had. */
  private static final int CHARS_PER_PASS = 200_000;

  private final Layouts layouts;
  private final Function<RowSearch, RowSearch.Found> unpick;

  /** The names of their tables, by generation. */
  private final Map<Long, String> tables;

  private final Set<RowName> names = new HashSet<>();

  private final Queue<Wanted> due = new ArrayDeque<>();

  /** The values by which each foreign key's children have been sought. */
  private final Map<ForeignKey, Set<List<String>>> sought = new HashMap<>();

  /** Takes the names of all tables that Unpick has recorded. */
  EarlierInstallations(
      Layouts layouts, Map<Long, String> recorded, Function<RowSearch, RowSearch.Found> unpick) {
    this.layouts = layouts;
    this.unpick = unpick;
    tables = new HashMap<>(recorded);
    tables.keySet().removeIf(it -> !layouts.ofGeneration(it).isEmpty());
  }

  /** Takes the rows that are erased in this installation. */
  Set<RowName> namesOf(Set<RowName> present, List<Match> named, List<ForeignKey> foreignKeys) {
    if (tables.isEmpty()) {
      return Set.of();
    }
    present.stream().collect(groupingBy(RowName::table)).forEach(this::addUnderSameKeys);
    List<ForeignKey> cascades = foreignKeys.stream().filter(ForeignKey::cascades).toList();
    named.forEach(it -> want(it.columns, reported(it.values)));
    for (ForeignKey key : cascades) {
      var values = reported(key.children().everSought);
      named.stream()
          .filter(it -> !Collections.disjoint(it.columns.places(), key.parent().places()))
          .forEach(it -> values.addAll(reported(it.values)));
      seek(key, values);
    }
    while (!due.isEmpty()) {
      pass(due.remove(), cascades).forEach(this::seek);
    }
    return names;
  }

  private void addUnderSameKeys(long generation, List<RowName> rows) {
    List<String> own = layouts.ofGeneration(generation).stream().map(Layout::name).toList();
    tables.forEach(
        (earlier, table) -> {
          if (own.contains(table)) {
            rows.forEach(row -> names.add(new RowName(earlier, row.key())));
          }
        });
  }

  private static Set<List<String>> reported(Collection<List<String>> values) {
    return values.stream()
        .map(it -> it.stream().map(text -> requireNonNull(Values.reported(text))).toList())
        .collect(Collectors.toCollection(HashSet::new));
  }

  private void seek(ForeignKey key, Set<List<String>> values) {
    Set<List<String>> before = sought.computeIfAbsent(key, _ -> new HashSet<>());
    want(key.children().columns, values.stream().filter(before::add).toList());
  }

  private void want(Columns columns, Collection<List<String>> values) {
    Set<List<String>> some = new HashSet<>();
    int chars = CHARS_PER_PASS;
    for (List<String> value : values) {
      if (chars >= CHARS_PER_PASS) {
        some = new HashSet<>();
        chars = 0;
        due.add(new Wanted(columns.places(), some));
      }
      some.add(value);
      chars += value.toString().length();
    }
  }

  /** Returns the values by which the rows that it finds have children. */
  private Map<ForeignKey, Set<List<String>>> pass(Wanted wanted, List<ForeignKey> cascades) {
    var parents = new HashMap<ForeignKey, Set<List<String>>>();
    for (Long after = 0L; after != null; ) {
      RowSearch.Found page = unpick.apply(new RowSearch(wanted, after));
      for (RowChange change : page.changes()) {
        if (tables.containsKey(change.id())) {
          names.add(change.row());
          for (ForeignKey key : cascades) {
            Set<List<String>> values = parents.computeIfAbsent(key, _ -> new HashSet<>());
            key.parent().places().forEach(place -> values.addAll(place.valuesIn(change)));
          }
        }
      }
      after = page.next();
    }
    return parents;
  }
}
