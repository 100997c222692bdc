package dev.unpick.model.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A command for the coordinator's list of erasures. Answered with {@link Reply.Erasures}. */
public sealed interface ErasureCommand extends Command {
  /** The most keys in one order. Each counts once for each place. */
  int MAX_KEYS = 10_000;

  /**
   * Erases each of the keys in each of the places.
   *
   * @param places services, and attached databases' tables as {@code service.table}
   * @param backupMicros how long a time can be restored, or 0 if there is no backup
   */
  record Erase(Control.Author author, List<String> places, List<String> keys, long backupMicros)
      implements ErasureCommand {}

  /** Newest first. */
  record ListErasures(long beforeId, int limit) implements ErasureCommand {}

  /** Lists the orders that are not gone, oldest first. */
  record ListOpen() implements ErasureCommand {}

  /**
   * What the partitions, the replicas and the backup say of erased data.
   *
   * @param cleared the stamps of the orders whose partitions have all deleted their keys
   * @param purgedRound the last round of rewriting files that every replica has finished
   * @param silent the nodes that have replicas, and did not say
   * @param time the commit time after they had said so
   * @param backupFrom the backup has nothing from before this commit time
   * @param backupMicros as in {@link Erase}, by now
   */
  record Witness(
      List<Long> cleared,
      long purgedRound,
      List<String> silent,
      long time,
      long backupFrom,
      long backupMicros)
      implements ErasureCommand {}

  /**
   * How far the bytes of an order's deleted keys have gone.
   *
   * @param round every replica has to finish this round of rewriting its files, or a later one
   * @param purgedTime the commit time by which all had, or 0
   * @param goneMicros when the backup was found to have nothing from before that, or 0
   */
  record Ending(long stamp, long round, long purgedTime, long goneMicros) {}

  /**
   * An order, without its keys.
   *
   * @param stamp its time, which tells it from any that has had its id in a lost history
   * @param partitions those that have a part of it
   * @param retiredMicros when the coordinator deleted the keys, or null
   */
  record Order(
      long id,
      long stamp,
      String principal,
      String reason,
      List<String> places,
      int keys,
      List<Integer> partitions,
      long backupMicros,
      @Nullable Long retiredMicros) {
    public Order as(long otherId, @Nullable Long retired) {
      return new Order(
          otherId, stamp, principal, reason, places, keys, partitions, backupMicros, retired);
    }
  }

  /**
   * One partition's part of an order.
   *
   * @param tables those of an attached database. The keys are their primary keys, or are in the
   *     column that follows a colon
   * @param untilMicros no restore repeats it after this
   */
  record Part(long stamp, List<String> tables, List<String> keys, long untilMicros) {}

  /**
   * How far a partition has got with its part.
   *
   * @param left the keys that may still have rows
   * @param rowless the keys that had none
   * @param lastCopy no history after this clock value has what it erased
   * @param clearedMicros when that history was found to be gone, or 0
   * @param notes why an attached database has kept rows
   */
  record Progress(
      long stamp,
      int left,
      long rows,
      int rowless,
      long lastCopy,
      long clearedMicros,
      List<String> notes) {}
}
