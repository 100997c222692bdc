package dev.unpick.model.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes that one log entry makes to a {@link Store}. They commit together or not at all.
 *
 * @param id unique in the group and rising, also across leaders
 * @param follows the batch that this one was executed on top of; anywhere else it is void
 * @param records in rising clock order, above every earlier record
 * @param expireBefore records below this clock value may be dropped from now on; 0 for no change
 */
@SuppressWarnings("ArrayRecordComponent")
public record Batch(
    long id,
    long follows,
    List<Put> puts,
    List<Clear> clears,
    List<Append> records,
    long expireBefore,
    Slicing slicing) {

  /** One that leaves the slicing as it is. */
  public Batch(
      long id,
      long follows,
      List<Put> puts,
      List<Clear> clears,
      List<Append> records,
      long expireBefore) {
    this(id, follows, puts, clears, records, expireBefore, Slicing.UNCHANGED);
  }

  public Batch withPuts(List<Put> others) {
    return new Batch(id, follows, others, clears, records, expireBefore, slicing);
  }

  /** Sets a key, or deletes it if the value is null. A space is any number from 0 up. */
  public record Put(int space, byte[] key, byte @Nullable [] value) {}

  /** Deletes the keys of a space that are below a bound, or all of them if the bound is null. */
  public record Clear(int space, byte @Nullable [] below) {}

  /**
   * One history record and its postings.
   *
   * @param postings pairs of a term (a well-mixed hash) and its non-zero mask; terms are distinct
   */
  public record Append(long clock, byte[] bytes, long[] postings) {}
}
