package dev.unpick.core.revocation;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from partitions to clock values. Each order with a range leaves one in memory
 * for good, so it takes 12 bytes for a partition where a tree would take 80.
 */
final class PartitionClocks extends AbstractMap<Integer, Long> {
  private final int[] partitions;
  private final long[] clocks;

  PartitionClocks(Map<Integer, Long> entries) {
    partitions = entries.keySet().stream().mapToInt(Integer::intValue).sorted().toArray();
    clocks = Arrays.stream(partitions).mapToLong(it -> entries.getOrDefault(it, 0L)).toArray();
  }

  @Override
  public @Nullable Long get(@Nullable Object key) {
    int index = key instanceof Integer partition ? Arrays.binarySearch(partitions, partition) : -1;
    return index < 0 ? null : clocks[index];
  }

  @Override
  public boolean containsKey(@Nullable Object key) {
    return get(key) != null;
  }

  @Override
  public Set<Entry<Integer, Long>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public Iterator<Entry<Integer, Long>> iterator() {
        return IntStream.range(0, size())
            .mapToObj(index -> Map.entry(partitions[index], clocks[index]))
            .iterator();
      }

      @Override
      public int size() {
        return partitions.length;
      }
    };
  }
}
