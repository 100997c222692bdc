package dev.unpick.storage.history;

import dev.unpick.storage.file.Encoder;
import java.util.Arrays;
import java.util.function.ToLongFunction;

/** Builds trees of {@link Node}s from the bottom up, holding one unfinished node per level. */
final class TreeWriter {
  /** Enough for 2^48 entries. */
  private static final int MAX_LEVELS = 9;

  private final NodeBuilder[] levels = new NodeBuilder[MAX_LEVELS];
  private final Encoder frame = new Encoder();
  private final NodeCodec codec;
  private final ToLongFunction<Encoder> frames;
  private int top;

  /** The function stores a frame and returns the pointer to it. */
  TreeWriter(NodeCodec codec, ToLongFunction<Encoder> frames) {
    this.codec = codec;
    this.frames = frames;
    Arrays.setAll(levels, _ -> new NodeBuilder());
  }

  void add(int level, long clock, long mask, long pointer) {
    if (levels[level].size == Node.MAX_ENTRIES) {
      emit(level);
    }
    levels[level].add(clock, mask, pointer);
    top = Math.max(top, level);
  }

  /** Whether all entries so far are in {@link #leaf}, so that nothing has been stored. */
  boolean isOneLeaf() {
    return top == 0;
  }

  NodeBuilder leaf() {
    return levels[0];
  }

  /** Stores the rest of a tree that is not empty, and returns the one entry that is its parent. */
  NodeBuilder finish() {
    for (int level = 0; level < top; level++) {
      if (levels[level].size > 0) {
        emit(level);
      }
    }
    emit(top);
    return levels[top];
  }

  /** Starts the next tree. */
  void reset() {
    levels[top].size = 0;
    top = 0;
  }

  private void emit(int level) {
    NodeBuilder node = levels[level];
    frame.clear();
    frame.number(level);
    codec.encode(node, level > 0, frame);
    add(level + 1, node.clocks[0], node.maskUnion(), frames.applyAsLong(frame));
    node.size = 0;
  }
}
