package dev.unpick.attach.journal;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * Which partitions a table has had. Only their own layouts say so, or a new partition would need a
 * new layout for each partition of each table that refers to it.
 */
final class Partitions {
  private record Member(Layout layout, Layout.Ancestor table) {
    Layouts.Link linkOf(Layout.Parent key) {
      List<Integer> sought = key.sought() == null ? null : table.own(key.sought());
      return new Layouts.Link(layout, new Layout.Parent(layout.name(), key.slots(), sought, null));
    }
  }

  /** By the table's name, the partition, and the id of its layout. */
  private final Map<String, Map<Long, NavigableMap<Long, Member>>> members =
      new ConcurrentHashMap<>();

  private final Map<Long, Long> successors;

  /** Takes a map from each layout's id to that of its table's next one. */
  Partitions(Map<Long, Long> successors) {
    this.successors = successors;
  }

  void add(Layout layout) {
    for (Layout.Ancestor table : layout.ancestors()) {
      members
          .computeIfAbsent(table.name(), _ -> new ConcurrentSkipListMap<>())
          .computeIfAbsent(layout.rel(), _ -> new ConcurrentSkipListMap<>())
          .put(layout.id(), new Member(layout, table));
    }
  }

  /**
   * A key to each partition that its table had between two ids. As for any parent, one that has
   * been converted since a time counts in both generations.
   */
  List<Layouts.Link> linksOf(Layout.Parent key, long from, long micros, long through) {
    var links = new ArrayList<Layouts.Link>();
    for (var layouts : members.getOrDefault(key.name(), Map.of()).values()) {
      var last = layouts.floorEntry(through);
      if (last == null || successors.getOrDefault(last.getKey(), Long.MAX_VALUE) < from) {
        continue;
      }
      var then = layouts.floorEntry(Math.min(micros, last.getKey()));
      if (then != null
          && then.getValue().layout.generation() != last.getValue().layout.generation()) {
        links.add(then.getValue().linkOf(key));
      }
      links.add(last.getValue().linkOf(key));
    }
    return links;
  }
}
