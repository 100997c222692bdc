package dev.unpick.attach.erase;

import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.groupingBy;

import dev.unpick.attach.journal.Image;
import dev.unpick.attach.journal.Layout;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.model.attach.RowSearch;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Some columns of a table, wherever the journal has them: in its partitions, in its earlier
 * generations, and in the tables whose place it has taken.
 */
final class Columns {
  /**
   * Each generation, and whether it has ended. A table that still stands under another name counts
   * only if the present one began as its copy.
   */
  private static final String GENERATIONS =
      """
      with recursive members (rel) as (select ?::oid union select inhrelid from pg_inherits, members where inhparent = rel),
      present as (
        select rel, id, body from unpick.layouts
        where rel::oid = ?::oid and not dropped and body ->> 'name' = unpick.name_of(rel) order by id limit 1),
      former as (
        select l.rel, dropped from unpick.layouts l left join present on true, unpick.name_of(?::oid) name
        where dropped and l.body -> 'ancestors' @> jsonb_build_array(jsonb_build_object('name', name))
          or l.body ->> 'name' = name and (dropped or l.id < present.id
            and jsonb_path_query_array(l.body, '$.columns.name') <@ jsonb_path_query_array(present.body, '$.columns.name')))
      select distinct generation, dropped or rel::oid not in (table members) or max(id) over (partition by generation) < max(id) over (partition by rel, dropped)
      from unpick.layouts where rel::oid in (table members) and not dropped or (rel, dropped) in (table former)
      """;

  /** By the id of each layout that has all of them. */
  private final Map<Long, List<Layout.Column>> byLayout = new HashMap<>();

  private final Map<Long, Layout> lastOfGeneration = new HashMap<>();
  private final Set<Long> ended = new HashSet<>();
  private final List<Layout> layouts = new ArrayList<>();

  Columns(Sql sql, Layouts all, long rel, List<String> names) throws SQLException {
    sql.forEach(
        GENERATIONS,
        row -> {
          layouts.addAll(all.ofGeneration(row.getLong(1)));
          if (row.getBoolean(2)) {
            ended.add(row.getLong(1));
          }
        },
        rel,
        rel,
        rel);
    layouts.sort(comparingLong(Layout::id).reversed());
    layouts.forEach(it -> lastOfGeneration.putIfAbsent(it.generation(), it));
    layouts.stream().collect(groupingBy(Layout::rel)).values().forEach(it -> followBack(it, names));
  }

  /** Within a generation a column keeps its slot, whatever its name. Otherwise its name tells. */
  private void followBack(List<Layout> latestFirst, List<String> present) {
    List<String> names = present;
    List<Layout.Column> later = List.of();
    long generation = 0;
    for (Layout layout : latestFirst) {
      var found = new ArrayList<Layout.Column>();
      for (int at = 0; at < names.size(); at++) {
        String name = names.get(at);
        Layout.Column same =
            layout.generation() == generation ? layout.column(later.get(at).slot()) : null;
        layout.columns().stream()
            .filter(it -> same != null ? it.equals(same) : it.name().equals(name))
            .forEach(found::add);
      }
      if (found.size() == names.size()) {
        byLayout.put(layout.id(), found);
        later = found;
        names = found.stream().map(Layout.Column::name).toList();
        generation = layout.generation();
      }
    }
  }

  /** All of the table's, with or without these columns. */
  List<Layout> layouts() {
    return layouts;
  }

  /** Under all the names that they have had. */
  Set<RowSearch.Place> places() {
    var places = new HashSet<RowSearch.Place>();
    for (Layout layout : layouts) {
      List<String> names = in(layout).stream().map(Layout.Column::name).toList();
      if (!names.isEmpty()) {
        places.add(new RowSearch.Place(layout.name(), names));
      }
    }
    return places;
  }

  /** Empty if the layout is another table's, or lacks one. */
  List<Layout.Column> in(Layout layout) {
    return byLayout.getOrDefault(layout.id(), List.of());
  }

  /** No delete follows the rows of such a layout, so each ends as it was last seen. */
  boolean hasEnded(Layout layout) {
    return ended.contains(layout.generation());
  }

  /** As their generation wrote them last. Empty if one is missing or null. */
  List<String> values(Layout layout, @Nullable Image row) {
    Layout last = lastOfGeneration.get(layout.generation());
    if (row == null || last == null) {
      return List.of();
    }
    var values = new ArrayList<String>();
    for (Layout.Column column : in(layout)) {
      String value = last.current(column.slot(), row.get(column.slot()));
      if (value == null) {
        return List.of();
      }
      values.add(value);
    }
    return values;
  }
}
