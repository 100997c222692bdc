package dev.unpick.model.api;

import dev.unpick.model.Hashes;
import dev.unpick.model.RowRef;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Keeps what an agent has read during a task, so that its writes can cite that without its help.
 * Any group takes these, and answers with {@link Reply.Accepted} unless a command says otherwise.
 */
public sealed interface ReadSetCommand extends Command {
  /**
   * One read, or a bundle of them.
   *
   * @param micros when it was made, or a bundle's latest was
   * @param level 0 for a read, and for a bundle one more than its members have
   * @param source the same for all reads of one row, and for all answers to one request
   * @param ofWrite it is what a write was told
   * @param without by the names of some fields, a bundle of the same reads that leaves those out
   */
  record Read(
      Receipt receipt,
      long micros,
      int level,
      long source,
      boolean ofWrite,
      Map<String, Receipt> without) {
    /** Stands for reads that were not kept. No write that cites it is saved. */
    public static final Read GAP = new Read(Receipt.UNVERIFIED, 0, 0);

    public static final Comparator<Read> OLDEST_FIRST = Comparator.comparingLong(Read::micros);

    public Read(Receipt receipt, long micros, int level, long source, boolean ofWrite) {
      this(receipt, micros, level, source, ofWrite, Map.of());
    }

    public Read(Receipt receipt, long micros, int level) {
      this(
          receipt,
          micros,
          level,
          sourceOf(receipt.partition(), receipt.row()),
          level == 0 && receipt.row().table() == RowRef.ANSWERS);
    }

    public static long sourceOf(int partition, RowRef row) {
      return Hashes.of(Hashes.of(partition, row.table()), row.key());
    }

    /**
     * What is left of some reads, oldest first, without as many of the latest as fit two limits.
     */
    public static List<Read> beforeLatest(List<Read> reads, int most, long mostBytes) {
      int end = reads.size();
      long room = mostBytes;
      while (end > Math.max(0, reads.size() - most) && reads.get(end - 1).bytes() <= room) {
        room -= reads.get(--end).bytes();
      }
      return reads.subList(0, end);
    }

    public Read beside(Map<String, Receipt> narrower) {
      return new Read(receipt, micros, level, source, ofWrite, narrower);
    }

    public long id() {
      return UUID.nameUUIDFromBytes(receipt.toBytes()).getLeastSignificantBits();
    }

    public int bytes() {
      return receipt.toBytes().length * (1 + without.size());
    }
  }

  /** It includes the principal's name. */
  String task();

  /**
   * Adds a read, in place of those with some ids. An empty {@link Reply.ReadSet} says that the task
   * is half full.
   */
  record AddRead(String task, Read read, List<Long> replaced) implements ReadSetCommand {}

  /** Marks the reads that the agent is about to be told are stale. */
  record MarkStale(String task, List<Long> ids) implements ReadSetCommand {}

  /**
   * Drops the marked reads of some sources, if they have no cells outside a mask. A {@link
   * Reply.ReadSet} has those, if there were any.
   */
  record DropStale(String task, Set<Long> sources, long mask) implements ReadSetCommand {}

  /** Drops reads that another group has dropped. */
  record Forget(String task, List<Long> ids) implements ReadSetCommand {}

  /** Answered with {@link Reply.ReadSet}. */
  record ListReads(String task) implements ReadSetCommand {}

  /** The same for those that are marked. */
  record ListStale(String task) implements ReadSetCommand {}

  static String taskOf(String principal, String name) {
    return principal + " " + name;
  }

  static String principalOf(String task) {
    return task.split(" ", 2)[0];
  }
}
