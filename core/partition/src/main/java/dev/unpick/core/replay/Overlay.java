package dev.unpick.core.replay;

import dev.unpick.model.store.Store;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Walks two sorted sequences as one. Where both have an item, that of the upper one counts. */
final class Overlay<T> implements Iterator<T> {
  private final Iterator<T> upper;
  private final Iterator<T> lower;
  private final Comparator<T> order;
  private @Nullable T nextUpper;
  private @Nullable T nextLower;

  private Overlay(Iterator<T> upper, Iterator<T> lower, Comparator<T> order) {
    this.upper = upper;
    this.lower = lower;
    this.order = order;
  }

  /** It is walked once, and loads no more than is taken. */
  static <T> Iterable<T> of(
      Iterator<T> upper,
      Iterator<Store.Entry> stored,
      Function<Store.Entry, T> decoder,
      Comparator<T> order) {
    var lower =
        new Iterator<T>() {
          @Override
          public boolean hasNext() {
            return stored.hasNext();
          }

          @Override
          public T next() {
            return decoder.apply(stored.next());
          }
        };
    return () -> new Overlay<>(upper, lower, order);
  }

  @Override
  public boolean hasNext() {
    return nextUpper != null || nextLower != null || upper.hasNext() || lower.hasNext();
  }

  @Override
  public T next() {
    T high = nextUpper == null && upper.hasNext() ? upper.next() : nextUpper;
    T low = nextLower == null && lower.hasNext() ? lower.next() : nextLower;
    int first = high == null ? 1 : low == null ? -1 : order.compare(high, low);
    nextUpper = first > 0 ? high : null;
    nextLower = first < 0 ? low : null;
    return Objects.requireNonNull(first > 0 ? low : high);
  }
}
