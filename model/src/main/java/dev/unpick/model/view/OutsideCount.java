package dev.unpick.model.view;

import dev.unpick.model.history.Status;
import java.util.Map;
import java.util.TreeMap;

/** How many of a repair's published outside effects of one kind have each status. */
public record OutsideCount(String service, String kind, Map<Status, Long> statuses) {
  public OutsideCount plus(OutsideCount other) {
    var sum = new TreeMap<>(statuses);
    other.statuses.forEach((status, count) -> sum.merge(status, count, Long::sum));
    return new OutsideCount(service, kind, sum);
  }

  public long count(Status status) {
    return statuses.getOrDefault(status, 0L);
  }
}
