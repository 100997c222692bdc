package dev.unpick.oracle;

import dev.unpick.model.codec.Keys;
import java.nio.ByteBuffer;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A map from bytes to bytes that moves its entries to disk whenever it outgrows its memory. */
final class SpillMap {
  private static final int PAGE = 4096;

  private final Scratch.Space spilled;
  private final long memoryBytes;
  private ByteMap recent = new ByteMap();

  SpillMap(Scratch scratch, long memoryBytes) {
    spilled = scratch.newSpace();
    this.memoryBytes = memoryBytes;
  }

  byte @Nullable [] get(byte[] key) {
    byte[] value = recent.get(key);
    return value != null ? value : spilled.get(key);
  }

  void put(byte[] key, byte[] value) {
    recent.put(key, value);
    if (recent.bytes() > memoryBytes) {
      spill();
    }
  }

  /** A value as a set of bits, which is empty at first. */
  long bits(byte[] key) {
    byte[] value = get(key);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  /** Returns those that it had before. */
  long addBits(byte[] key, long more) {
    long old = bits(key);
    put(key, Keys.of(old | more));
    return old;
  }

  /** In no particular order. The visitor must not change this map. */
  void forEach(BiConsumer<byte[], byte[]> visitor) {
    if (spilled.isUsed()) {
      spill();
      spilled.entries(new byte[0], null, PAGE).forEach(it -> visitor.accept(it.key(), it.value()));
    } else {
      recent.forEach(visitor);
    }
  }

  private void spill() {
    recent.forEach(spilled::put);
    spilled.flush();
    recent = new ByteMap();
  }
}
