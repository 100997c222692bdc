package dev.unpick.core.state;

import dev.unpick.model.codec.Codec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shelf for large values that a repair writes by the hundred thousand and seldom reads again.
 * Each is encoded when it is put, while it is in the processor's cache, and only a few stay
 * decoded. So the collector has little to copy, and its pauses do not grow with the repair.
 */
public final class PackedShelf<K, V> {
  private static final int DECODED_SLOTS = 64;

  /** Larger values all share one further slot, which bounds the decoded ones in bytes too. */
  private static final int LARGE_BYTES = 32 * 1024;

  private final Staging staging;
  private final Shelf<K, byte[]> packed;
  private final Codec<V> codec;
  private final List<@Nullable Decoded<K, V>> decoded =
      new ArrayList<>(Collections.nCopies(DECODED_SLOTS, null));
  private @Nullable Decoded<K, V> large;

  private record Decoded<K, V>(K key, V value) {}

  PackedShelf(Staging staging, Shelf<K, byte[]> packed, Codec<V> codec) {
    this.staging = staging;
    this.packed = packed;
    this.codec = codec;
  }

  public @Nullable V get(K key) {
    Decoded<K, V> known = decoded.get(slot(key));
    if (known != null && known.key.equals(key)) {
      return known.value;
    }
    if (large != null && large.key.equals(key)) {
      return large.value;
    }
    byte[] bytes = packed.get(key);
    if (bytes == null) {
      return null;
    }
    V value = codec.decode(bytes);
    keep(key, value, bytes);
    return value;
  }

  /** Sets a key to an immutable value, or deletes it if the value is null. */
  public void put(K key, @Nullable V value) {
    decoded.set(slot(key), null);
    if (large != null && large.key.equals(key)) {
      large = null;
    }
    if (value == null) {
      packed.put(key, null);
      return;
    }
    byte[] bytes = codec.encode(value, staging.scratch());
    staging.hold(bytes.length);
    packed.put(key, bytes);
    keep(key, value, bytes);
  }

  private void keep(K key, V value, byte[] bytes) {
    if (bytes.length > LARGE_BYTES) {
      large = new Decoded<>(key, value);
    } else {
      decoded.set(slot(key), new Decoded<>(key, value));
    }
  }

  private int slot(K key) {
    return Math.floorMod(key.hashCode(), DECODED_SLOTS);
  }
}
