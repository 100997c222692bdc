package dev.unpick.client;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Retries that go a few at a time. Every other one is the request that was first refused longest
 * ago, so a retry keeps its place, however often it is refused. The rest go in rotation, so
 * requests that can never pass hold nobody up for good.
 */
final class RetryLine {
  private final NavigableSet<Pending<?>> byPlace =
      new TreeSet<>(Comparator.comparingLong(pending -> pending.place));
  private final SequencedSet<Pending<?>> inRotation = new LinkedHashSet<>();
  private boolean isOldestsTurn;

  void add(Pending<?> pending) {
    byPlace.add(pending);
    inRotation.add(pending);
  }

  int size() {
    return inRotation.size();
  }

  /** Hands on at most so many. */
  void release(int most, Consumer<Pending<?>> send) {
    for (int left = Math.min(most, size()); left > 0; left--) {
      isOldestsTurn = !isOldestsTurn;
      send.accept(remove(isOldestsTurn ? byPlace.getFirst() : inRotation.getFirst()));
    }
  }

  /** Hands on those that are past their deadlines. */
  void sweep(long now, Consumer<Pending<?>> giveUp) {
    List<Pending<?>> late = inRotation.stream().filter(it -> now - it.deadline > 0).toList();
    late.forEach(pending -> giveUp.accept(remove(pending)));
  }

  private Pending<?> remove(Pending<?> pending) {
    byPlace.remove(pending);
    inRotation.remove(pending);
    return pending;
  }
}
