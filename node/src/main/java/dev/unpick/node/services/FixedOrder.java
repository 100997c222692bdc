package dev.unpick.node.services;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Wraps what {@code Set.of}, {@code Map.of} and their kin return to a service's code. The JDK gives
 * those another order in each process, so a replay would differ from its record. These go by the
 * text of their elements.
 */
public final class FixedOrder {
  private FixedOrder() {}

  public static <E> Set<E> of(Set<E> set) {
    return set.size() < 2 ? set : new OrderedSet<>(set);
  }

  public static <K, V> Map<K, V> of(Map<K, V> map) {
    return map.size() < 2 ? map : new OrderedMap<>(map);
  }

  /** What it wraps, or else the value itself. */
  static Object unwrap(Object value) {
    return switch (value) {
      case OrderedSet<?> ordered -> ordered.set;
      case OrderedMap<?, ?> ordered -> ordered.map;
      default -> value;
    };
  }

  private static final class OrderedSet<E> extends AbstractSet<E> {
    final Set<E> set;

    OrderedSet(Set<E> set) {
      this.set = set;
    }

    /** Sorted at each use, so that every run pays the same for the elements' own code. */
    @Override
    public Iterator<E> iterator() {
      return set.stream()
          .map(element -> Map.entry(text(element), element))
          .sorted(Map.Entry.comparingByKey())
          .map(Map.Entry::getValue)
          .toList()
          .iterator();
    }

    private static String text(Object element) {
      return String.valueOf(element instanceof Map.Entry<?, ?> entry ? entry.getKey() : element);
    }

    @Override
    public boolean contains(@Nullable Object element) {
      return set.contains(element);
    }

    @Override
    public int size() {
      return set.size();
    }
  }

  private static final class OrderedMap<K, V> extends AbstractMap<K, V> {
    final Map<K, V> map;

    OrderedMap(Map<K, V> map) {
      this.map = map;
    }

    @Override
    public Set<Entry<K, V>> entrySet() {
      return new OrderedSet<>(map.entrySet());
    }

    @Override
    public @Nullable V get(@Nullable Object key) {
      return map.get(key);
    }

    @Override
    public boolean containsKey(@Nullable Object key) {
      return map.containsKey(key);
    }
  }
}
