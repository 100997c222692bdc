package dev.unpick.lab.simulate;

import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The points that each group's log has passed since this was made, by the true time. */
final class Pasts {
  private final List<NavigableMap<Long, Group.Point>> points = new ArrayList<>();

  Pasts(MemoryCluster cluster) {
    cluster.groups().forEach(group -> points.add(new TreeMap<>(Map.of(0L, group.point()))));
    cluster.onCommit(
        (group, _) ->
            points.get(group).put(cluster.timeline().now(), cluster.group(group).point()));
  }

  /** Like {@link #rewind}, to any of the group's commits. */
  Group.Point anyPoint(Group group, Dice dice) {
    return rewind(group, dice.pick(List.copyOf(points.get(group.number()).keySet())));
  }

  /** Where a group was at a time. The caller takes it there, so later points are forgotten. */
  Group.Point rewind(Group group, long micros) {
    NavigableMap<Long, Group.Point> own = points.get(group.number());
    own.tailMap(micros, false).clear();
    return own.lastEntry().getValue();
  }
}
