package dev.unpick.storage.file;

import java.util.zip.CRC32C;

/**
 * The layout that all of the store's own files share.
 *
 * <pre>
 * file    = frame* footer trailer
 * frame   = payload, CRC32C of the payload mixed with the frame's offset (4 bytes)
 * footer  = a frame that says where everything else is
 * trailer = a frame of: pointer to the footer (8), kind of file (4), format version (4)
 * pointer = offset of a frame (36 bits), length of its payload (28 bits)
 * </pre>
 */
public final class Frames {
  public static final int CHECKSUM_BYTES = Integer.BYTES;

  static final int TRAILER_PAYLOAD = 16;

  private static final int LENGTH_BITS = 28;

  /** What a file holds. The tag is stored. */
  public enum Kind {
    MANIFEST(0x464D5055, 2),
    SEGMENT(0x47535055, 1),
    INDEX_RUN(0x58495055, 1);

    final int tag;

    /** The latest format, which is the one that is written. */
    final int version;

    Kind(int tag, int version) {
      this.version = version;
      this.tag = tag;
    }
  }

  private Frames() {}

  public static long pointer(long offset, int length) {
    if (offset >>> (Long.SIZE - LENGTH_BITS) != 0 || length >>> LENGTH_BITS != 0) {
      throw new IllegalArgumentException("No pointer to " + length + " bytes at " + offset);
    }
    return offset << LENGTH_BITS | length;
  }

  public static long offset(long pointer) {
    return pointer >>> LENGTH_BITS;
  }

  public static int length(long pointer) {
    return (int) (pointer & ((1 << LENGTH_BITS) - 1));
  }

  /** The offset is mixed in so that an intact frame in the wrong place fails too. */
  static int checksum(byte[] bytes, int start, int length, long fileOffset) {
    var crc = new CRC32C();
    crc.update(bytes, start, length);
    return (int) crc.getValue() ^ (int) Hashing.mix(fileOffset + 1);
  }
}
