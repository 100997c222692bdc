package dev.unpick.storage.history;

import com.github.luben.zstd.ZstdDecompressCtx;
import dev.unpick.storage.file.Decoder;
import dev.unpick.storage.file.FrameReader;
import dev.unpick.storage.file.Frames;
import java.util.ArrayList;
import org.jspecify.annotations.Nullable;

/** An open segment, for one thread. */
final class SegmentReader implements AutoCloseable {
  /** Takes blocks in clock order, and says whether it wants more. */
  interface BlockVisitor {
    boolean visit(long firstClock, long pointer);
  }

  final Node root;
  final byte[] dictionary;

  private final FrameReader file;
  private final NodeCodec codec;
  private @Nullable ZstdDecompressCtx decompressor;

  SegmentReader(FrameReader file) {
    this.file = file;
    try {
      Decoder footer = file.footer(Frames.Kind.SEGMENT);
      long rootPointer = footer.number();
      codec = NodeCodec.read(footer);
      dictionary = footer.sized();
      root = codec.node(file.frame(rootPointer));
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  Node node(long pointer) {
    return codec.node(file.frame(pointer));
  }

  /** A block as it is stored, valid until the next read. */
  Decoder stored(long pointer) {
    return file.frame(pointer);
  }

  RecordBlock block(long firstClock, long pointer) {
    if (decompressor == null) {
      decompressor = new ZstdDecompressCtx().setMagicless(true).loadDict(dictionary);
    }
    Decoder stored = stored(pointer);
    byte[] bytes = new byte[stored.count()];
    decompressor.decompressByteArray(
        bytes, 0, bytes.length, stored.array(), stored.position(), stored.remaining());
    return new RecordBlock(firstClock, bytes, bytes.length);
  }

  /** The block that may hold a clock value, which must be within the segment's. */
  RecordBlock blockOf(long clock) {
    var found = new ArrayList<RecordBlock>();
    visitBlocks(root, clock, (firstClock, pointer) -> !found.add(block(firstClock, pointer)));
    return found.getFirst();
  }

  /** Visits the blocks under a node, from the one that may hold a clock value. */
  boolean visitBlocks(Node node, long fromClock, BlockVisitor visitor) {
    long[] clocks = node.clocks();
    int index = Math.max(0, Clocks.floor(clocks, clocks.length, fromClock));
    boolean more = true;
    for (; more && index < clocks.length; index++) {
      long pointer = node.pointers()[index];
      more =
          node.level() == 1
              ? visitor.visit(clocks[index], pointer)
              : visitBlocks(node(pointer), fromClock, visitor);
    }
    return more;
  }

  @Override
  public void close() {
    if (decompressor != null) {
      decompressor.close();
    }
    file.close();
  }
}
