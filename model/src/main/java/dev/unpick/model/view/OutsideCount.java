package dev.unpick.model.view;

import dev.unpick.model.history.Status;
import java.util.Map;
import java.util.TreeMap;

/**
 * How many of a repair's published outside effects of one kind have each status.
 *
 * @param waiting those of the pending ones that wait for a decision, or for another effect
 * @param leftWrong those of the closed ones that a person has left as they should not be
 */
public record OutsideCount(
    String service, String kind, Map<Status, Long> statuses, long waiting, long leftWrong) {
  public OutsideCount plus(OutsideCount other) {
    var sum = new TreeMap<>(statuses);
    other.statuses.forEach((status, count) -> sum.merge(status, count, Long::sum));
    return new OutsideCount(
        service, kind, sum, waiting + other.waiting, leftWrong + other.leftWrong);
  }

  public long count(Status status) {
    return statuses.getOrDefault(status, 0L);
  }
}
