package dev.unpick.storage.history;

import java.util.Arrays;

/** The entries of a {@link Node}, in arrays that are reused. */
final class NodeBuilder {
  final long[] clocks = new long[Node.MAX_ENTRIES];
  final long[] masks = new long[Node.MAX_ENTRIES];
  final long[] pointers = new long[Node.MAX_ENTRIES];
  int size;

  void add(long clock, long mask, long pointer) {
    clocks[size] = clock;
    masks[size] = mask;
    pointers[size++] = pointer;
  }

  long maskUnion() {
    long union = 0;
    for (int index = 0; index < size; index++) {
      union |= masks[index];
    }
    return union;
  }

  Node build(int level) {
    return new Node(
        level,
        Arrays.copyOf(clocks, size),
        Arrays.copyOf(masks, size),
        level == 0 ? Node.NO_ENTRIES : Arrays.copyOf(pointers, size));
  }
}
