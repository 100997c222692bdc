package dev.unpick.storage.history;

import dev.unpick.storage.file.Encoder;
import java.util.function.ToLongFunction;

/** Turns a term's postings into what a page holds of them, storing a tree if they are many. */
final class TermEncoder implements TermCursor.Sink {
  private static final int MAX_INLINE_BYTES = 96;

  private final NodeCodec codec;
  private final TreeWriter tree;
  private final long expireBefore;
  private final Encoder entries = new Encoder();
  private boolean isTree;

  TermEncoder(NodeCodec codec, ToLongFunction<Encoder> frames, long expireBefore) {
    this.codec = codec;
    this.tree = new TreeWriter(codec, frames);
    this.expireBefore = expireBefore;
  }

  /** Takes the cursor's term, and returns its size in a page, or 0 if all of it has expired. */
  int take(TermCursor cursor) {
    tree.reset();
    cursor.postings(this);
    entries.clear();
    if (tree.isOneLeaf()) {
      codec.encode(tree.leaf(), false, entries);
    }
    isTree = !tree.isOneLeaf() || entries.size() > MAX_INLINE_BYTES;
    if (isTree) {
      entries.clear();
      codec.encode(tree.finish(), true, entries);
    }
    return entries.size() == 0 ? 0 : RunLayout.TERM_HEADER + entries.size();
  }

  void writeTo(Encoder page, long key) {
    page.fixed(key, TermCursor.KEY_BYTES);
    page.fixed(entries.size() | (isTree ? RunLayout.IS_TREE : 0), 1);
    page.raw(entries);
  }

  @Override
  public void accept(long clock, long mask) {
    if (clock >= expireBefore) {
      tree.add(0, clock, mask, 0);
    }
  }
}
