package dev.unpick.attach.journal;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.unpick.model.Json;
import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/** Every layout, and each table's own as far as the inbox has been read. Any thread may ask. */
public final class Layouts {
  private final Map<Long, Layout> byId = new ConcurrentHashMap<>();
  private final Map<Long, Layout> byRel = new ConcurrentHashMap<>();

  /** All that have had a name, by id. */
  private final Map<String, NavigableMap<Long, Layout>> byName = new ConcurrentHashMap<>();

  /** By a layout's id, that of its table's next one. */
  private final Map<Long, Long> successors = new ConcurrentHashMap<>();

  /** By generation and slot, the id of the first layout in which a column is no cell. */
  private final Map<Long, Map<Integer, Long>> drops = new ConcurrentHashMap<>();

  /** By a table's name and the slots by which it is sought, the first layout that did so. */
  private final Map<String, Map<List<Integer>, Long>> sought = new ConcurrentHashMap<>();

  private final Partitions partitions = new Partitions(successors);

  /** A foreign key, and one table in which its row may be. */
  record Link(Layout table, Layout.Parent key) {}

  private record Fillings(Map<Integer, @Nullable String> bySlot) {}

  public Layouts(Sql sql) throws SQLException {
    load(sql, "packed = ?", true);
  }

  /** The inbox has come to a layout's mark. */
  void reach(Sql sql, long id) throws SQLException {
    load(sql, "id = ?", id);
  }

  private void load(Sql sql, String condition, Object value) throws SQLException {
    sql.forEach(
        // After a restore, a live table may have the oid that a dropped one had.
        "select id, rel::oid::bigint * case when dropped and exists (select from pg_class c where"
            + " c.oid = rel) then -1 else 1 end, generation, unpick.legible(body::text),"
            + " unpick.legible(jsonb_build_object('bySlot', coalesce(filled, '{}'))::text) from"
            + " unpick.layouts where "
            + condition
            + " order by id",
        row -> {
          Layout.Body body = Json.read(row.getString(4), Layout.Body.class);
          var layout =
              Layout.following(
                  byRel.get(row.getLong(2)),
                  row.getLong(1),
                  row.getLong(2),
                  row.getLong(3),
                  body,
                  Json.read(row.getString(5), Fillings.class).bySlot);
          byId.put(layout.id(), layout);
          Layout earlier = byRel.put(layout.rel(), layout);
          if (earlier != null && earlier.id() < layout.id()) {
            follow(earlier, layout);
          }
          byName
              .computeIfAbsent(layout.name(), _ -> new ConcurrentSkipListMap<>())
              .put(layout.id(), layout);
          partitions.add(layout);
          for (Layout.Parent key : body.parents()) {
            if (key.name() != null && key.sought() != null) {
              sought
                  .computeIfAbsent(key.name(), _ -> new ConcurrentHashMap<>())
                  .putIfAbsent(key.sought(), layout.id());
            }
          }
        },
        value);
  }

  private void follow(Layout earlier, Layout next) {
    successors.put(earlier.id(), next.id());
    for (Layout.Column column : earlier.columns()) {
      if (earlier.generation() == next.generation()
          && next.columns().stream()
              .noneMatch(it -> it.slot() == column.slot() && it.touched() == null)) {
        drops
            .computeIfAbsent(next.generation(), _ -> new ConcurrentSkipListMap<>())
            .putIfAbsent(column.slot(), next.id());
      }
    }
  }

  /** The slots that a generation had lost before a time. */
  public List<Integer> droppedFrom(long generation, long micros) {
    return drops.getOrDefault(generation, Map.of()).entrySet().stream()
        .filter(drop -> drop.getValue() < micros)
        .map(Map.Entry::getKey)
        .toList();
  }

  Layout byId(long id) {
    return requireNonNull(byId.get(id));
  }

  public @Nullable Layout current(long rel) {
    return byRel.get(rel);
  }

  /** The oids of the tables whose rows are sent. */
  List<Long> sendingTables() {
    return byRel.values().stream()
        .filter(it -> it.rel() > 0 && it.isSent())
        .map(Layout::rel)
        .toList();
  }

  /** What a changed row referred to, before or after. The times are those of its transaction. */
  public List<Reference> parentsOf(Edit edit, long beganMicros, long micros) {
    var parents = new ArrayList<Reference>();
    for (Layout.Parent key : edit.layout().body().parents()) {
      for (Link link : meantBy(edit.layout(), key, beganMicros, micros)) {
        for (Image row : edit.images()) {
          if (key.slots().stream().allMatch(slot -> row.get(slot) != null)) {
            parents.add(new Reference(link.table, link.key, row));
          }
        }
      }
    }
    return parents;
  }

  /**
   * A child gets its next layout before another table can take its parent's name. It gets none if
   * the parent is converted. Ids follow the time, but a clock can jump, so both generations count.
   */
  private List<Link> meantBy(Layout child, Layout.Parent key, long beganMicros, long micros) {
    long until = successors.getOrDefault(child.id(), Long.MAX_VALUE);
    if (key.partitioned() != null) {
      return partitions.linksOf(key, Math.max(child.id(), beganMicros), micros, until);
    }
    Layout last = lastNamed(key.name(), until);
    if (last == null) {
      return List.of();
    }
    Layout then = lastNamed(key.name(), Math.min(micros, last.id()));
    return then == null || then.rel() != last.rel() || then.generation() == last.generation()
        ? List.of(new Link(last, key))
        : List.of(new Link(then, key), new Link(last, key));
  }

  /** Up to an id, or else the first. */
  public @Nullable Layout lastNamed(@Nullable String name, long id) {
    NavigableMap<Long, Layout> all = name == null ? null : byName.get(name);
    return all == null || all.isEmpty()
        ? null
        : requireNonNullElse(all.floorEntry(id), all.firstEntry()).getValue();
  }

  /**
   * The foreign keys of a table with triggers that lead back to it, or to one that is not recorded.
   */
  List<Layout.Parent> circularKeysOf(Layout table) {
    return table.body().reacts()
        ? table.body().parents().stream().filter(key -> mayLeadTo(table, key)).toList()
        : List.of();
  }

  private boolean mayLeadTo(Layout table, Layout.Parent start) {
    var passed = new HashSet<String>();
    for (var keys = new ArrayDeque<>(List.of(start)); !keys.isEmpty(); ) {
      Layout.Parent key = keys.remove();
      if (key.partitioned() != null) {
        partitions.linksOf(key, 0, Long.MAX_VALUE, Long.MAX_VALUE).forEach(it -> keys.add(it.key));
        continue;
      }
      Layout parent = lastNamed(key.name(), Long.MAX_VALUE);
      if (parent == null || parent.rel() == table.rel()) {
        return true;
      }
      if (passed.add(parent.name())) {
        keys.addAll(parent.body().parents());
      }
    }
    return false;
  }

  /** The slots by which foreign keys {@linkplain Layout.Parent#sought seek} a table's rows. */
  public Set<List<Integer>> soughtIn(Layout table) {
    return firstSought(table).keySet();
  }

  private Map<List<Integer>, Long> firstSought(Layout table) {
    var all = new HashMap<>(sought.getOrDefault(table.name(), Map.of()));
    for (Layout.Ancestor above : table.ancestors()) {
      sought
          .getOrDefault(above.name(), Map.of())
          .forEach((slots, id) -> all.merge(above.own(slots), id, Math::min));
    }
    return all;
  }

  /** Whether a table has such a foreign key now that it had not at a time, under a layout. */
  public boolean isSoughtOnlyAfter(Layout then, long micros) {
    Map<List<Integer>, Long> declared = firstSought(then);
    return soughtIn(requireNonNull(current(then.rel()))).stream()
        .anyMatch(slots -> declared.getOrDefault(slots, Long.MAX_VALUE) > micros);
  }

  /** Those of one generation, oldest first. */
  public List<Layout> ofGeneration(long generation) {
    return byId.values().stream()
        .filter(layout -> layout.generation() == generation)
        .sorted(Comparator.comparingLong(Layout::id))
        .toList();
  }
}
