package dev.unpick.oracle;

import dev.unpick.model.RowRef;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The keys of one partition's rows that exist in scannable tables, sorted by partition key. */
final class ScannableKeys {
  private static final int BYTES_PER_KEY = 96;
  private static final int BYTES_PER_FAMILY = 192;
  private static final int PAGE = 1024;

  private final Scratch.Space spilled;
  private final long memoryBytes;

  /** By table and partition key, those that are not spilled. */
  private final Map<RowRef, NavigableSet<String>> added = new HashMap<>();

  /** Those that are spilled, and have gone since. */
  private final Set<RowRef> removed = new HashSet<>();

  private long bytes;

  ScannableKeys(Scratch scratch, long memoryBytes) {
    spilled = scratch.newSpace();
    this.memoryBytes = memoryBytes;
  }

  void add(RowRef row) {
    if (removed.remove(row)) {
      bytes -= bytesOf(row);
    } else {
      added.computeIfAbsent(familyOf(row.table(), row.key()), _ -> new TreeSet<>()).add(row.key());
      grow(row);
    }
  }

  void remove(RowRef row) {
    NavigableSet<String> family = added.get(familyOf(row.table(), row.key()));
    if (family != null && family.remove(row.key())) {
      bytes -= bytesOf(row);
    } else {
      removed.add(row);
      grow(row);
    }
  }

  /** The first keys with {@code from <= key < to}. */
  List<String> between(int table, String from, String to, int most) {
    if (from.compareTo(to) >= 0) {
      return List.of();
    }
    RowRef family = familyOf(table, from);
    NavigableSet<String> recent = added.getOrDefault(family, Collections.emptyNavigableSet());
    var found = new ArrayList<String>();
    for (var keys = recent.subSet(from, to).iterator(); keys.hasNext() && found.size() < most; ) {
      found.add(keys.next());
    }
    if (!spilled.isUsed()) {
      return found;
    }
    int prefix = encode(family, "").length;
    Stream<String> stored =
        spilled
            .entries(encode(family, from), encode(family, to), Math.min(most, PAGE))
            .map(it -> ByteBuffer.wrap(it.key()).position(prefix).asCharBuffer().toString())
            .filter(key -> !removed.contains(new RowRef(table, key)))
            .limit(most);
    return Stream.concat(stored, found.stream()).sorted().limit(most).toList();
  }

  private void grow(RowRef by) {
    bytes += bytesOf(by);
    if (bytes + (long) added.size() * BYTES_PER_FAMILY > memoryBytes) {
      added.forEach(
          (family, keys) -> keys.forEach(key -> spilled.put(encode(family, key), new byte[0])));
      removed.forEach(
          row -> spilled.put(encode(familyOf(row.table(), row.key()), row.key()), null));
      spilled.flush();
      added.clear();
      removed.clear();
      bytes = 0;
    }
  }

  private static RowRef familyOf(int table, String key) {
    return new RowRef(table, RowRef.partitionKey(key));
  }

  /** Within a family, these bytes sort as the strings do. */
  private static byte[] encode(RowRef family, String key) {
    var out = ByteBuffer.allocate(2 * Integer.BYTES + 2 * (family.key().length() + key.length()));
    out.putInt(family.table())
        .putInt(family.key().length())
        .asCharBuffer()
        .put(family.key())
        .put(key);
    return out.array();
  }

  private static long bytesOf(RowRef row) {
    return BYTES_PER_KEY + 2L * row.key().length();
  }
}
