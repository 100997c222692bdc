package dev.unpick.core.coordinator;

import dev.unpick.core.review.ReviewMessage.Counts;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * Tells when a review's search is over, from what each partition last counted at rest. Only a
 * packet wakes a partition. So all are at rest for good once the partitions with sources have
 * counted, and each receiver has counted all that its senders have. The counts may be of any age.
 *
 * <p>A sender must also have its acknowledgements. One that has lost history unawares may have sent
 * other leads under the same numbers, and gets none.
 */
final class LeadCounts {
  private final Map<Integer, Counts> latest = new HashMap<>();
  private final Set<Integer> uncounted = new TreeSet<>();

  /** By receiver, the senders that have counted more. */
  private final Map<Integer, Set<Integer>> behind = new TreeMap<>();

  /** By sender, the receivers whose acknowledgements it lacks. */
  private final Map<Integer, Collection<Integer>> unacknowledged = new TreeMap<>();

  private boolean isFull;

  /** A partition has sources. */
  void expect(int partition) {
    if (!latest.containsKey(partition)) {
      uncounted.add(partition);
    }
  }

  /** Returns whether they are news. */
  boolean take(int partition, Counts counts) {
    Counts last = latest.get(partition);
    if (last != null && counts.progress() <= last.progress() && !counts.isFull()) {
      return false;
    }
    latest.put(partition, counts);
    uncounted.remove(partition);
    isFull |= counts.isFull();
    unacknowledged.compute(
        partition, (_, _) -> counts.unacknowledged().isEmpty() ? null : counts.unacknowledged());
    for (int receiver : counts.sent().keySet()) {
      if (isBehind(receiver, partition)) {
        behind.computeIfAbsent(receiver, _ -> new TreeSet<>()).add(partition);
      }
    }
    behind.computeIfPresent(
        partition,
        (_, senders) -> {
          senders.removeIf(sender -> !isBehind(partition, sender));
          return senders.isEmpty() ? null : senders;
        });
    return true;
  }

  private boolean isBehind(int receiver, int sender) {
    Counts sent = latest.get(sender);
    Counts taken = latest.get(receiver);
    return sent != null
        && sent.sent().getOrDefault(receiver, 0L)
            > (taken == null ? 0 : taken.received().getOrDefault(sender, 0L));
  }

  /** Whether a partition has given up, so that anything may hang on the sources. */
  boolean isFull() {
    return isFull;
  }

  boolean isOver() {
    return uncounted.isEmpty() && behind.isEmpty() && unacknowledged.isEmpty();
  }

  Set<Integer> counted() {
    return latest.keySet();
  }

  /** Those from which counts are due. */
  Set<Integer> awaited() {
    var awaited = new TreeSet<>(uncounted);
    awaited.addAll(behind.keySet());
    awaited.addAll(unacknowledged.keySet());
    return awaited;
  }

  /**
   * Those from which the search may yet go on, once it {@linkplain #isOverWithout is over without}
   * the absent. A partition that is up may still be following an absent one's leads.
   */
  Set<Integer> unfinished(IntPredicate absent) {
    Set<Integer> unfinished = awaited();
    unacknowledged.values().forEach(unfinished::addAll);
    unfinished.removeIf(it -> !absent.test(it) && !behind.containsKey(it));
    return unfinished;
  }

  /** Whether all that is left goes to or comes from some absent partitions. */
  boolean isOverWithout(IntPredicate absent) {
    return uncounted.stream().allMatch(absent::test)
        && involveOnly(behind, absent)
        && involveOnly(unacknowledged, absent);
  }

  private static boolean involveOnly(
      Map<Integer, ? extends Collection<Integer>> pairs, IntPredicate absent) {
    return pairs.entrySet().stream()
        .allMatch(it -> absent.test(it.getKey()) || it.getValue().stream().allMatch(absent::test));
  }
}
