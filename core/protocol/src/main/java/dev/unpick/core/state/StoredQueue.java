package dev.unpick.core.state;

import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import java.util.Objects;

/** Immutable items, numbered in the order of their coming, which is also that of their going. */
public final class StoredQueue<V> {
  private final StateTable<Long, V> items;
  private final Register<Long> first;
  private final Register<Long> end;

  /** The three tags are of one space. */
  public StoredQueue(
      Staging staging, int space, char itemsTag, char firstTag, char endTag, Codec<V> codec) {
    items = staging.table(space, itemsTag, number -> Keys.of(number.longValue()), codec);
    first = staging.register(space, firstTag, Codec.NUMBER, 0L);
    end = staging.register(space, endTag, Codec.NUMBER, 0L);
  }

  public void add(V item) {
    items.put(end.get(), item);
    end.set(end.get() + 1);
  }

  /** The number of the first that is left. */
  public long first() {
    return first.get();
  }

  /** The number that the next will get. */
  public long end() {
    return end.get();
  }

  public boolean isEmpty() {
    return first.get() >= end.get();
  }

  public V get(long number) {
    return Objects.requireNonNull(items.read(number));
  }

  public void removeFirst() {
    items.put(first.get(), null);
    first.set(first.get() + 1);
  }
}
