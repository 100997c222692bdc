package dev.unpick.model.store;

import dev.unpick.model.Quota;
import java.util.List;
import java.util.function.Consumer;

/**
 * One replica's committed state: keyed values in numbered spaces, and an append-only history with
 * an inverted index. One thread owns a store. Nobody modifies an array after passing or getting it.
 *
 * <p>The index is a hint. It may return a record that was not posted under the term or the mask, so
 * callers check each hit against its record. It never omits a posting that is still needed.
 */
public interface Store extends StoreReader {
  /** What {@link #next} and {@link #previous} return when there is no posting. */
  long NONE = -1;

  /** A posting with this bit in its mask may be dropped early: see {@link Slicing}. */
  long SHORT_LIVED = Long.MIN_VALUE;

  /**
   * Applies a committed batch: its puts, then its clears, then its records and its expiry.
   *
   * @return false, having changed nothing, if the batch does not follow {@link #lastBatch}
   */
  boolean apply(Batch batch);

  /** The records after this clock value, oldest first, until the quota is spent. */
  List<byte[]> records(long afterClock, Quota quota);

  /** Bounded only by count, so for tools and tests. */
  default List<byte[]> records(long afterClock, int limit) {
    return records(afterClock, new Quota(limit, Long.MAX_VALUE));
  }

  /** How many records were ever appended. */
  long recordCount();

  /**
   * No file has a record below this clock value. An expired one stays until all in its file are.
   */
  default long oldestOnDisk() {
    return Long.MAX_VALUE;
  }

  /**
   * The greatest clock below {@code beforeClock} posted under the term with any bit of the mask.
   */
  long previous(long term, long mask, long beforeClock);

  /**
   * Lets another thread than the owner read for a while. Each call sees a whole number of batches,
   * but the owner may apply more between two calls. Closing the store makes the calls fail.
   */
  default void read(Consumer<StoreReader> reader) {
    reader.accept(this);
  }

  /** A key and its value. */
  @SuppressWarnings("ArrayRecordComponent")
  record Entry(byte[] key, byte[] value) {
    public int bytes() {
      return key.length + value.length;
    }
  }
}
