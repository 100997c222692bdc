package dev.unpick.model.store;

import dev.unpick.model.Value;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.history.Action;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Reads the blocks that epochs have written, for one thread, and keeps the last few. */
public final class RevisionBlocks {
  /** No cache keeps a longer block. */
  public static final int MAX_KEPT_BYTES = 64 << 10;

  private static final int SLOTS = 16;

  private final StoreReader store;
  private final BiFunction<Long, Long, byte @Nullable []> recent;
  private final @Nullable Kept[] kept = new Kept[SLOTS];

  @SuppressWarnings("ArrayRecordComponent")
  private record Kept(long epoch, long block, byte[] bytes) {}

  /**
   * The function gives, by epoch and number, the blocks that are in memory, and that the store may
   * not have yet.
   */
  public RevisionBlocks(StoreReader store, BiFunction<Long, Long, byte @Nullable []> recent) {
    this.store = store;
    this.recent = recent;
  }

  /** The action may be null only if the entry has it. */
  public RevisionEntry entry(RevisionRef ref, @Nullable Action action) {
    return RevisionEntry.read(at(ref.epoch(), ref.address()), action);
  }

  /** A value that is stored on its own, for its size. */
  public Value value(long epoch, long address) {
    return at(epoch, address).value();
  }

  private Decoder at(long epoch, long address) {
    return new Decoder(block(epoch, RevisionRef.block(address)), RevisionRef.offset(address));
  }

  private byte[] block(long epoch, long block) {
    int slot = (int) ((block * 0x9E3779B97F4A7C15L) >>> 60);
    Kept known = kept[slot];
    if (known != null && known.epoch == epoch && known.block == block) {
      return known.bytes;
    }
    byte[] bytes = recent.apply(epoch, block);
    if (bytes != null) {
      return bytes;
    }
    bytes = store.get(Spaces.ofRevisions(epoch), RevisionRef.blockKey(block));
    if (bytes == null) {
      throw new IllegalStateException("Epoch " + epoch + " has no block " + block);
    }
    kept[slot] = bytes.length <= MAX_KEPT_BYTES ? new Kept(epoch, block, bytes) : null;
    return bytes;
  }
}
