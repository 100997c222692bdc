package dev.unpick.model.store;

import dev.unpick.model.codec.Keys;

/**
 * Where a {@link RevisionEntry} lies among the blocks that an epoch has written.
 *
 * @param address the block's number, and in the low 16 bits the entry's offset in it
 * @param revises false if the entry only corrects before-images
 */
public record RevisionRef(long epoch, long address, boolean revises) {
  public static final int OFFSET_BITS = 16;

  private static final byte BLOCK_TAG = 'b';

  public static long address(long block, int offset) {
    return block << OFFSET_BITS | offset;
  }

  public static long block(long address) {
    return address >>> OFFSET_BITS;
  }

  public static int offset(long address) {
    return (int) address & ((1 << OFFSET_BITS) - 1);
  }

  /** A block's key in {@link Spaces#ofRevisions}. */
  public static byte[] blockKey(long block) {
    var key = new byte[1 + Long.BYTES];
    key[0] = BLOCK_TAG;
    System.arraycopy(Keys.of(block), 0, key, 1, Long.BYTES);
    return key;
  }
}
