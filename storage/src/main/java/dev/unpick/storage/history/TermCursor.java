package dev.unpick.storage.history;

import dev.unpick.model.store.Store;
import dev.unpick.storage.file.Hashing;

/**
 * Walks over terms in the order of their keys. A key is 48 bits of a term: the index may return
 * false hits, and among a billion terms one look-up in 280,000 gets one.
 */
interface TermCursor {
  int KEY_BYTES = 6;
  int DROPPED_BITS = Long.SIZE - 8 * KEY_BYTES;

  /** Above every key. */
  long END = Long.MAX_VALUE;

  /** Takes one term's postings in clock order. */
  interface Sink {
    void accept(long clock, long mask);
  }

  static long keyOf(long term) {
    return Hashing.mix(term) >>> DROPPED_BITS;
  }

  /** A key as a full-width hash, in the same order. */
  static long hashOf(long key) {
    return key << DROPPED_BITS;
  }

  /** Moves to the first or next term, and returns its key, or {@link #END}. */
  long advance();

  void postings(Sink sink);

  /** The same terms, without their short-lived postings. */
  default TermCursor lasting() {
    TermCursor all = this;
    return new TermCursor() {
      @Override
      public long advance() {
        return all.advance();
      }

      @Override
      public void postings(Sink sink) {
        all.postings(
            (clock, mask) -> {
              if ((mask & Store.SHORT_LIVED) == 0) {
                sink.accept(clock, mask);
              }
            });
      }
    };
  }
}
