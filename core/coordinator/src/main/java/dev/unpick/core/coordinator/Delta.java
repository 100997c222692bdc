package dev.unpick.core.coordinator;

import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Writes a value as new bytes and ranges of the value before it. A repair's record has an entry for
 * each partition, and most of its changes are to a few other fields.
 */
final class Delta {
  /** A range is found if it covers the start of a block. */
  private static final int BLOCK = 256;

  /** So many bytes of that start are hashed, and no range is shorter. */
  private static final int ANCHOR = 4 * Long.BYTES;

  private static final long MIX = 0x9E3779B97F4A7C15L;

  private Delta() {}

  static byte[] between(byte[] before, byte[] after) {
    int[] starts = new int[Integer.highestOneBit(before.length / BLOCK + 1) * 8];
    ByteBuffer old = ByteBuffer.wrap(before);
    for (int start = 0; start + ANCHOR <= before.length; start += BLOCK) {
      starts[slotOf(old, start, starts.length)] = start + 1;
    }
    var out = new Encoder();
    ByteBuffer next = ByteBuffer.wrap(after);
    int written = 0;
    int at = 0;
    while (at + ANCHOR <= after.length) {
      int start = starts[slotOf(next, at, starts.length)] - 1;
      int length = start < 0 ? 0 : commonLength(before, start, after, at);
      if (length < ANCHOR) {
        at++;
      } else {
        out.bytes(Arrays.copyOfRange(after, written, at)).count(start).count(length);
        at += length;
        written = at;
      }
    }
    return out.bytes(Arrays.copyOfRange(after, written, after.length)).toBytes();
  }

  private static int slotOf(ByteBuffer bytes, int at, int slots) {
    long hash = 0;
    for (int i = 0; i < ANCHOR; i += Long.BYTES) {
      hash = (hash + bytes.getLong(at + i)) * MIX;
    }
    return (int) (hash >>> (Long.SIZE - Integer.numberOfTrailingZeros(slots)));
  }

  private static int commonLength(byte[] before, int start, byte[] after, int at) {
    int differs = Arrays.mismatch(before, start, before.length, after, at, after.length);
    return differs < 0 ? after.length - at : differs;
  }

  static byte[] apply(byte[] before, byte[] delta) {
    var in = new Decoder(delta);
    var after = new ByteArrayOutputStream(before.length);
    after.writeBytes(in.bytes());
    while (in.hasMore()) {
      after.write(before, in.count(), in.count());
      after.writeBytes(in.bytes());
    }
    return after.toByteArray();
  }
}
