package dev.unpick.core.live;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.ToIntFunction;

/** A queue in which accounts take turns, so that one with many items delays only itself. */
final class Turns<T> {
  private final LinkedHashMap<Integer, ArrayDeque<T>> byAccount = new LinkedHashMap<>();
  private final ToIntFunction<T> accountOf;
  private int size;

  Turns(ToIntFunction<T> accountOf) {
    this.accountOf = accountOf;
  }

  void add(T item) {
    queueFor(item).addLast(item);
  }

  void addAll(List<T> items) {
    items.forEach(this::add);
  }

  /** Before the others of its account. */
  void addFirst(T item) {
    queueFor(item).addFirst(item);
  }

  private ArrayDeque<T> queueFor(T added) {
    size++;
    return byAccount.computeIfAbsent(accountOf.applyAsInt(added), _ -> new ArrayDeque<>(2));
  }

  T removeFirst() {
    var next = byAccount.pollFirstEntry();
    T item = next.getValue().removeFirst();
    if (!next.getValue().isEmpty()) {
      byAccount.put(next.getKey(), next.getValue());
    }
    size--;
    return item;
  }

  int size() {
    return size;
  }

  boolean isEmpty() {
    return size == 0;
  }
}
