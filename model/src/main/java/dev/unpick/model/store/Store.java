package dev.unpick.model.store;

import java.util.Arrays;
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
   * Entries with {@code from <= key < to}, in unsigned byte order.
   *
   * @param to null for the end of the space
   */
  List<Entry> scan(int space, byte[] from, byte @Nullable [] to, int limit);

  /** Visits a whole space in key order. */
  default void forEach(int space, Consumer<Entry> visitor) {
    int pageSize = 4096;
    List<Entry> page = scan(space, new byte[0], null, pageSize);
    while (!page.isEmpty()) {
      page.forEach(visitor);
      byte[] last = page.getLast().key();
      page = scan(space, Arrays.copyOf(last, last.length + 1), null, pageSize);
    }
  }

  /** The record that was appended at this clock value, unless there is none or it has expired. */
  byte @Nullable [] record(long clock);

  /** The records after this clock value, oldest first. */
  List<byte[]> records(long afterClock, int limit);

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
  record Entry(byte[] key, byte[] value) {}
}
