package dev.unpick.storage.history;

import dev.unpick.storage.file.Decoder;
import dev.unpick.storage.file.FrameReader;
import dev.unpick.storage.file.Frames;

/** An open index run, for one thread. */
final class RunReader implements AutoCloseable {
  /** A second page costs next to nothing in the same read, and holds nearly all that spills. */
  private static final int LOOKUP_PAGES = 2;

  private static final int CURSOR_PAGES = 128;

  private final FrameReader file;
  private final RunLayout layout;
  private final NodeCodec codec;
  private final Pages lookupPages = new Pages(LOOKUP_PAGES);

  RunReader(FrameReader file) {
    this.file = file;
    try {
      Decoder footer = file.footer(Frames.Kind.INDEX_RUN);
      layout = RunLayout.read(footer);
      codec = NodeCodec.read(footer);
    } catch (RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** The root of a key's postings. */
  Node find(long key) {
    byte[] bytes = lookupPages.bytes;
    for (int number = layout.homeOf(key); ; number++) {
      int page = lookupPages.load(number);
      int end = RunLayout.termsEnd(bytes, page);
      int term = page + RunLayout.PAGE_HEADER;
      for (; term < end; term = RunLayout.termEnd(bytes, term)) {
        long stored = RunLayout.key(bytes, term);
        if (stored >= key) {
          return stored == key ? root(bytes, term) : Node.EMPTY;
        }
      }
      if (!RunLayout.spills(bytes, page)) {
        return Node.EMPTY;
      }
    }
  }

  boolean isCold() {
    return file.isCold();
  }

  Node node(long pointer) {
    return codec.node(file.frame(pointer));
  }

  long filterBytes() {
    return (long) layout.filterWords() * Long.BYTES;
  }

  long[] filter() {
    long[] words = new long[layout.filterWords()];
    for (int done = 0; done < words.length; ) {
      int count = Math.min(RunLayout.FILTER_FRAME_WORDS, words.length - done);
      Decoder frame = file.frame(Frames.pointer(layout.filterOffset(done), count * Long.BYTES));
      while (frame.hasMore()) {
        words[done++] = frame.fixedLong();
      }
    }
    return words;
  }

  TermCursor cursor() {
    return new Cursor();
  }

  @Override
  public void close() {
    file.close();
  }

  private Node root(byte[] bytes, int term) {
    boolean isTree = RunLayout.isTree(bytes, term);
    codec.decode(RunLayout.entries(bytes, term), isTree);
    return codec.decoded.build(isTree ? 1 : 0);
  }

  /** A window of consecutive pages. */
  private final class Pages {
    final byte[] bytes;
    private int first;
    private int count;

    Pages(int capacity) {
      bytes = new byte[capacity * RunLayout.PAGE_BYTES];
    }

    /** Returns where a page is in {@link #bytes}, having checked it. */
    int load(int number) {
      if (number < first || number >= first + count) {
        first = number;
        count = Math.min(bytes.length / RunLayout.PAGE_BYTES, layout.pages() - number);
        file.readUnchecked(RunLayout.pageOffset(number), bytes, count * RunLayout.PAGE_BYTES);
      }
      int page = (number - first) * RunLayout.PAGE_BYTES;
      file.check(bytes, page, RunLayout.PAGE_PAYLOAD, RunLayout.pageOffset(number));
      return page;
    }
  }

  private final class Cursor implements TermCursor {
    private final Pages pages = new Pages(CURSOR_PAGES);
    private int nextPage;
    private int term;
    private int nextTerm;
    private int end;

    @Override
    public long advance() {
      while (nextTerm == end) {
        if (nextPage == layout.pages()) {
          return END;
        }
        int page = pages.load(nextPage++);
        nextTerm = page + RunLayout.PAGE_HEADER;
        end = RunLayout.termsEnd(pages.bytes, page);
      }
      term = nextTerm;
      nextTerm = RunLayout.termEnd(pages.bytes, term);
      return RunLayout.key(pages.bytes, term);
    }

    @Override
    public void postings(Sink sink) {
      visit(RunLayout.entries(pages.bytes, term), RunLayout.isTree(pages.bytes, term), sink);
    }

    private void visit(Decoder entries, boolean withPointers, Sink sink) {
      codec.decode(entries, withPointers);
      NodeBuilder decoded = codec.decoded;
      if (withPointers) {
        for (long pointer : decoded.build(1).pointers()) {
          Decoder child = file.frame(pointer);
          visit(child, child.count() > 0, sink);
        }
      } else {
        for (int index = 0; index < decoded.size; index++) {
          sink.accept(decoded.clocks[index], decoded.masks[index]);
        }
      }
    }
  }
}
