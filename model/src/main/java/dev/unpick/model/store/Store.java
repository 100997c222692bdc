package dev.unpick.model.store;

import dev.unpick.model.Quota;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One replica's committed state: keyed values in numbered spaces, and an append-only history with
 * an inverted index. One thread owns a store. Nobody modifies an array after passing or getting it.
 *
 * <p>The index is a hint. It may return a record that was not posted under the term or the mask, so
 * callers check each hit against its record. It never omits a posting.
 */
public interface Store {
  /** What {@link #next} and {@link #previous} return when there is no posting. */
  long NONE = -1;

  /** The id of the last batch applied, or 0 in an empty store. */
  long lastBatch();

  /**
   * Applies a committed batch: its puts, then its clears, then its records and its expiry.
   *
   * @return false, having changed nothing, if the batch does not follow {@link #lastBatch}
   */
  boolean apply(Batch batch);

  byte @Nullable [] get(int space, byte[] key);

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

  /** The records after this clock value, oldest first, until the quota is spent. */
  List<byte[]> records(long afterClock, Quota quota);

  /** Bounded only by count, so for tools and tests. */
  default List<byte[]> records(long afterClock, int limit) {
    return records(afterClock, new Quota(limit, Long.MAX_VALUE));
  }

  /** How many records were ever appended. */
  long recordCount();

  /** The least clock above {@code afterClock} posted under the term with any bit of the mask. */
  long next(long term, long mask, long afterClock);

  /**
   * The greatest clock below {@code beforeClock} posted under the term with any bit of the mask.
   */
  long previous(long term, long mask, long beforeClock);

  /** A key and its value. */
  @SuppressWarnings("ArrayRecordComponent")
  record Entry(byte[] key, byte[] value) {
    public int bytes() {
      return key.length + value.length;
    }
  }
}
