package dev.unpick.model.store;

import dev.unpick.model.Quota;
import dev.unpick.model.store.Store.Entry;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The reads of a {@link Store} that a repair makes, for one thread. */
public interface StoreReader {
  /** The id of the last batch applied, or 0 in an empty store. */
  long lastBatch();

  byte @Nullable [] get(int space, byte[] key);

  /** The same, for a key that another thread will soon ask for. */
  default byte @Nullable [] getAhead(int space, byte[] key) {
    return get(space, key);
  }

  /**
   * The first entries with {@code from <= key < to}, in unsigned byte order, until the quota is
   * spent.
   *
   * @param to null for the end of the space
   */
  List<Entry> scan(int space, byte[] from, byte @Nullable [] to, Quota quota);

  /** Bounded only by count, so for tools and tests. A node passes a quota, or walks entries. */
  default List<Entry> scan(int space, byte[] from, byte @Nullable [] to, int limit) {
    return scan(space, from, to, new Quota(limit, Long.MAX_VALUE));
  }

  /**
   * All the entries of a range, which are loaded a page at a time.
   *
   * @param expected about how many the caller will take
   */
  default Iterator<Entry> entries(int space, byte[] from, byte @Nullable [] to, int expected) {
    return new Entries(this, space, from, to, expected);
  }

  /** Visits a whole space in key order. */
  default void forEach(int space, Consumer<Entry> visitor) {
    entries(space, new byte[0], null, 4096).forEachRemaining(visitor);
  }

  /** The record that was appended at this clock value, unless there is none or it has expired. */
  byte @Nullable [] record(long clock);

  /** The least clock above {@code afterClock} posted under the term with any bit of the mask. */
  long next(long term, long mask, long afterClock);
}
