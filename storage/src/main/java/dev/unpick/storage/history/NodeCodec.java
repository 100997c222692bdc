package dev.unpick.storage.history;

import dev.unpick.storage.file.Decoder;
import dev.unpick.storage.file.Encoder;
import dev.unpick.storage.file.Frames;
import dev.unpick.storage.file.Hashing;
import java.util.Arrays;

/**
 * How one file stores the entries of its {@link Node}s, for one thread.
 *
 * <pre>
 * entry = clock minus the previous one (or the file's first), mask [, offset, length]
 * mask  = its number in the file's table of masks, or 0 and 8 bytes once that table is full
 * </pre>
 */
final class NodeCodec {
  private static final int MAX_MASKS = 1023;
  private static final int MASK_SLOTS = 2048;

  private final long firstClock;
  private long[] masks = new long[16];
  private int maskCount;
  private short[] maskSlots = {};

  /** Where entries are decoded to. */
  final NodeBuilder decoded = new NodeBuilder();

  NodeCodec(long firstClock) {
    this.firstClock = firstClock;
  }

  static NodeCodec read(Decoder footer) {
    var codec = new NodeCodec(footer.number());
    codec.maskCount = footer.count();
    codec.masks = new long[codec.maskCount + 1];
    for (int number = 1; number <= codec.maskCount; number++) {
      codec.masks[number] = footer.fixedLong();
    }
    return codec;
  }

  void write(Encoder footer) {
    footer.number(firstClock);
    footer.number(maskCount);
    for (int number = 1; number <= maskCount; number++) {
      footer.fixed(masks[number], Long.BYTES);
    }
  }

  void encode(NodeBuilder node, boolean withPointers, Encoder out) {
    long previous = firstClock;
    for (int index = 0; index < node.size; index++) {
      out.number(node.clocks[index] - previous);
      previous = node.clocks[index];
      int number = numberOf(node.masks[index]);
      out.number(number);
      if (number == 0) {
        out.fixed(node.masks[index], Long.BYTES);
      }
      if (withPointers) {
        out.number(Frames.offset(node.pointers[index]));
        out.number(Frames.length(node.pointers[index]));
      }
    }
  }

  /** Decodes entries into {@link #decoded}. */
  void decode(Decoder in, boolean withPointers) {
    decoded.size = 0;
    long clock = firstClock;
    while (in.hasMore()) {
      clock += in.number();
      int number = in.count();
      long mask = number == 0 ? in.fixedLong() : masks[number];
      decoded.add(clock, mask, withPointers ? Frames.pointer(in.number(), in.count()) : 0);
    }
  }

  /** Decodes a frame that {@link TreeWriter} wrote. */
  Node node(Decoder frame) {
    int level = frame.count();
    decode(frame, level > 0);
    return decoded.build(level);
  }

  private int numberOf(long mask) {
    if (maskSlots.length == 0) {
      maskSlots = new short[MASK_SLOTS];
    }
    int slot = Hashing.place(Hashing.mix(mask), MASK_SLOTS);
    for (; maskSlots[slot] != 0; slot = (slot + 1) % MASK_SLOTS) {
      if (masks[maskSlots[slot]] == mask) {
        return maskSlots[slot];
      }
    }
    if (maskCount == MAX_MASKS) {
      return 0;
    }
    if (++maskCount == masks.length) {
      masks = Arrays.copyOf(masks, 2 * maskCount);
    }
    masks[maskCount] = mask;
    maskSlots[slot] = (short) maskCount;
    return maskCount;
  }
}
