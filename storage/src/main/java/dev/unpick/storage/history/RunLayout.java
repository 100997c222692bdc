package dev.unpick.storage.history;

import dev.unpick.storage.file.Bytes;
import dev.unpick.storage.file.Decoder;
import dev.unpick.storage.file.Encoder;
import dev.unpick.storage.file.Frames;
import dev.unpick.storage.file.Hashing;

/**
 * Where things are in an index run. A run is a hash table in key order, so a look-up computes its
 * page and reads it, with no directory in memory, and merging is sequential.
 *
 * <pre>
 * run   = page*, filter frame*, node frame*, footer
 * page  = 512-byte frame: end of its terms (15 bits), whether they spill over (1 bit), term*
 * term  = key (6 bytes), length (7 bits), whether it is a tree (1 bit), entries
 * </pre>
 *
 * A short list of postings is in the page. A long one is a tree, and the page has its parent entry.
 *
 * @param homePages the pages that keys map to; a few more take what spills over from the last ones
 */
record RunLayout(int homePages, int filterWords) {
  static final int PAGE_BYTES = 512;
  static final int PAGE_PAYLOAD = PAGE_BYTES - Frames.CHECKSUM_BYTES;
  static final int PAGE_HEADER = 2;
  static final int SPILLS = 0x8000;
  static final int TERM_HEADER = TermCursor.KEY_BYTES + 1;
  static final int IS_TREE = 0x80;
  static final int FILTER_FRAME_WORDS = 8192;

  static RunLayout read(Decoder footer) {
    return new RunLayout(footer.count(), footer.count());
  }

  void write(Encoder footer) {
    footer.number(homePages);
    footer.number(filterWords);
  }

  int pages() {
    return homePages + homePages / 1024 + 4;
  }

  int homeOf(long key) {
    return Hashing.place(TermCursor.hashOf(key), homePages);
  }

  static long pageOffset(int page) {
    return (long) page * PAGE_BYTES;
  }

  /** Where the filter frame starts that follows this many words. */
  long filterOffset(int words) {
    return pageOffset(pages())
        + (long) words * Long.BYTES
        + (long) Math.ceilDiv(words, FILTER_FRAME_WORDS) * Frames.CHECKSUM_BYTES;
  }

  static int termsEnd(byte[] pages, int page) {
    return page + (Bytes.getInt(pages, page) & (SPILLS - 1));
  }

  static boolean spills(byte[] pages, int page) {
    return (Bytes.getInt(pages, page) & SPILLS) != 0;
  }

  static long key(byte[] pages, int term) {
    return Bytes.getLong(pages, term) & (-1L >>> TermCursor.DROPPED_BITS);
  }

  static boolean isTree(byte[] pages, int term) {
    return (pages[term + TermCursor.KEY_BYTES] & IS_TREE) != 0;
  }

  static int termEnd(byte[] pages, int term) {
    return term + TERM_HEADER + (pages[term + TermCursor.KEY_BYTES] & (IS_TREE - 1));
  }

  static Decoder entries(byte[] pages, int term) {
    return new Decoder(pages, term + TERM_HEADER, termEnd(pages, term));
  }
}
