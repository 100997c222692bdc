package dev.unpick.core.repair;

import dev.unpick.core.state.Register;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;

/**
 * A stored set of hashes that only grows, at four bytes each. It takes no memory until it is first
 * asked. It may claim a hash that it lacks: once in two thousand times when it is nearly full, and
 * always once it is.
 */
final class FingerprintSet {
  private static final int MAX_SIZE = 1 << 21;

  /** Each has what one batch added. */
  private final StateTable<Long, byte[]> chunks;

  private final Register<Long> chunkCount;
  private ByteBuffer added = ByteBuffer.allocate(64);

  /** Open addressing, with 0 for a free slot. It is empty until it has been loaded. */
  private int[] slots = {};

  private int size;

  /** It takes two tags, from the given one on. */
  FingerprintSet(Staging staging, int space, char tag, char sizeTag) {
    chunks =
        staging.table(
            space,
            tag,
            number -> Keys.of(number.longValue()),
            new Codec<>(Encoder::bytes, Decoder::bytes));
    chunkCount = staging.register(space, sizeTag, Codec.NUMBER, 0L);
  }

  boolean mayContain(long hash) {
    load();
    return mayHave(fingerprint(hash));
  }

  /** Whether the two may have a hash in common. It goes through all of this one. */
  boolean meets(FingerprintSet other) {
    load();
    other.load();
    return size == MAX_SIZE || Arrays.stream(slots).anyMatch(it -> it != 0 && other.mayHave(it));
  }

  private boolean mayHave(int fingerprint) {
    return size == MAX_SIZE || slots[slotOf(fingerprint)] != 0;
  }

  private void load() {
    if (slots.length == 0) {
      slots = new int[16];
      for (long number = 0; number < chunkCount.get() && size < MAX_SIZE; number++) {
        insertAll(ByteBuffer.wrap(Objects.requireNonNull(chunks.read(number))));
      }
      insertAll(added.duplicate().flip());
    }
  }

  void add(long hash) {
    if (!added.hasRemaining()) {
      added = ByteBuffer.allocate(2 * added.capacity()).put(added.flip());
    }
    added.putInt(fingerprint(hash));
    if (slots.length > 0) {
      insert(fingerprint(hash));
    }
  }

  private void insertAll(ByteBuffer fingerprints) {
    while (fingerprints.hasRemaining()) {
      insert(fingerprints.getInt());
    }
  }

  private void insert(int fingerprint) {
    if (size == MAX_SIZE || slots[slotOf(fingerprint)] != 0) {
      return;
    }
    if (2 * size++ >= slots.length) {
      int[] old = slots;
      slots = new int[2 * old.length];
      for (int each : old) {
        slots[slotOf(each)] = each;
      }
    }
    slots[slotOf(fingerprint)] = fingerprint;
  }

  private int slotOf(int fingerprint) {
    int slot = fingerprint & (slots.length - 1);
    while (slots[slot] != 0 && slots[slot] != fingerprint) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private static int fingerprint(long hash) {
    return Long.hashCode(hash) == 0 ? 1 : Long.hashCode(hash);
  }

  /** Call it before each seal. */
  void flush() {
    if (added.position() > 0) {
      chunks.putLazily(chunkCount.get(), Arrays.copyOf(added.array(), added.position()));
      chunkCount.setLazily(chunkCount.get() + 1);
      added.clear();
    }
  }
}
