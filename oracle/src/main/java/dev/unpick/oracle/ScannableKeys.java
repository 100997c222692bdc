package dev.unpick.oracle;

import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The keys of one partition's rows that exist in scannable tables, sorted by partition key. */
final class ScannableKeys {
  private static final int BYTES_PER_KEY = 64;
  private static final int BYTES_PER_FAMILY = 192;
  private static final Codec<List<String>> CODEC =
      new Codec<>((out, keys) -> out.list(keys, Encoder::text), in -> in.list(Decoder::text));

  private final Scratch.Space spilled;
  private final long memoryBytes;

  /** By table and partition key. */
  private Map<RowRef, List<String>> families = new HashMap<>();

  private long bytes;

  ScannableKeys(Scratch scratch, long memoryBytes) {
    spilled = scratch.newSpace();
    this.memoryBytes = memoryBytes;
  }

  void add(RowRef row) {
    List<String> keys = family(row.table(), row.key());
    keys.add(rank(keys, row.key()), row.key());
    bytes += bytesOf(row.key());
  }

  void remove(RowRef row) {
    List<String> keys = family(row.table(), row.key());
    bytes -= bytesOf(keys.remove(rank(keys, row.key())));
  }

  /** The keys with {@code from <= key < to}: a view, to be used before the next write. */
  List<String> between(int table, String from, String to) {
    List<String> keys = family(table, from);
    int first = rank(keys, from);
    return keys.subList(first, Math.max(first, rank(keys, to)));
  }

  /** One family is always whole in memory, however large. */
  private List<String> family(int table, String key) {
    var name = new RowRef(table, RowRef.partitionKey(key));
    List<String> keys = families.get(name);
    if (keys == null) {
      if (bytes > memoryBytes) {
        spill();
      }
      byte[] stored = spilled.get(Keys.of(name));
      keys = stored == null ? new ArrayList<>(2) : new ArrayList<>(CODEC.decode(stored));
      families.put(name, keys);
      bytes += BYTES_PER_FAMILY + keys.stream().mapToLong(ScannableKeys::bytesOf).sum();
    }
    return keys;
  }

  private void spill() {
    families.forEach((name, keys) -> spilled.put(Keys.of(name), CODEC.encode(keys)));
    spilled.flush();
    families = new HashMap<>();
    bytes = 0;
  }

  private static long bytesOf(String key) {
    return BYTES_PER_KEY + 2L * key.length();
  }

  /** How many of the sorted keys are below a key. */
  private static int rank(List<String> keys, String key) {
    int found = Collections.binarySearch(keys, key);
    return found < 0 ? -found - 1 : found;
  }
}
