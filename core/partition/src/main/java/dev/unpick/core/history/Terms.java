package dev.unpick.core.history;

import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import java.util.ArrayList;
import java.util.List;

/**
 * What the history's index is keyed by. Terms are hashes and masks are folded, so a hit is only a
 * hint, to be checked against its record.
 */
public final class Terms {
  private static final int PRINCIPALS = 0xFFFE;
  private static final int KEYS = 0xFFFD;
  static final int FOLD = 21;

  /** The mask of terms that are not about cells. */
  public static final long PRESENT = 1;

  /**
   * The callers, calls and postings that ran after a resume or a restore had lost their first runs.
   */
  public static final long RERUNS = Hashes.of(PRINCIPALS, -1);

  private Terms() {}

  public static long row(RowRef row) {
    return Hashes.of(row.table(), row.key());
  }

  /** A pretend row that scans under a partition key read, and inserts and deletes there change. */
  public static RowRef range(int table, String key) {
    return new RowRef(table, "/" + RowRef.partitionKey(key));
  }

  /** The partition key that a row, or a pretend one, is under. */
  public static String keyOf(RowRef row) {
    return isRange(row) ? row.key().substring(1) : RowRef.partitionKey(row.key());
  }

  public static boolean isRange(RowRef row) {
    return row.key().startsWith("/");
  }

  /** The actions of a key that no row's term is sure to find. See {@link #ofKey}. */
  static long key(String key) {
    return Hashes.of(KEYS, key);
  }

  /** The terms that between them find all of a key's actions, but for its direct edits. */
  public static List<Long> ofKey(String key, Schema schema) {
    var terms = new ArrayList<>(List.of(key(key)));
    for (int table = 0; table < schema.tableCount(); table++) {
      terms.add(row(new RowRef(table, key)));
      if (schema.isScannable(table)) {
        terms.add(row(range(table, key)));
      }
    }
    return terms;
  }

  /** The requests by or through a principal. */
  public static long principal(String name) {
    return Hashes.of(PRINCIPALS, name);
  }

  /** The readers, here, of a row that was read at an earlier point. */
  public static long remote(int partition, RowRef row, boolean cited) {
    return Hashes.of(row(row), partition * 2L + (cited ? 1 : 0));
  }

  public static long idempotency(String principal, String key) {
    return Hashes.of(principal(principal), key);
  }

  /** The live calls from one partition to one key. */
  public static long lane(int source, String key) {
    return Hashes.of(-source, key);
  }

  /** Those of them that were sent before a loss of that partition's, and ran after it. */
  public static long lateLane(int source, String key) {
    return Hashes.of(RERUNS, lane(source, key));
  }

  /** One live call. */
  public static long call(Position parent, int index) {
    return Hashes.of(parent.hash(), index);
  }

  /** The positions to which replays have moved the call that first ran at one. */
  public static long moved(Position home) {
    return Hashes.of(home.hash(), -1);
  }

  /** The actions whose relapses a repair holds. */
  public static long heldBy(long repair) {
    return Hashes.of(Hashes.of(PRINCIPALS, -2), repair);
  }

  /** The first runs that added one amount to one counter, by each {@link Fix.Way}. */
  public static long added(Add add) {
    return Hashes.of(Hashes.of(row(add.row()), Long.SIZE + add.cell()), add.amount());
  }

  /** The guards on a counter. Their masks say how far each was from flipping. */
  public static long guards(RowRef row, int cell) {
    return Hashes.of(row(row), -cell);
  }

  /** The mask of a guard that a change of this size would flip: one bit for each power of two. */
  public static long margin(long size) {
    return Math.min(Long.highestOneBit(Math.max(1, size)), 1L << (FOLD - 1));
  }

  /** The mask of all guards that a change of up to this size could flip. */
  public static long marginsUpTo(long size) {
    return 2 * margin(size) - 1;
  }

  /** The distance between two counts, or the greatest long if it is more. */
  public static long gap(long one, long other) {
    long gap = Math.max(one, other) - Math.min(one, other);
    return gap < 0 ? Long.MAX_VALUE : gap;
  }

  public static long reads(long cells) {
    return (cells | (cells >>> FOLD) | (cells >>> (2 * FOLD)) | (cells >>> (3 * FOLD)))
        & ((1L << FOLD) - 1);
  }

  public static long sets(long cells) {
    return reads(cells) << FOLD;
  }

  public static long adds(long cells) {
    return reads(cells) << (2 * FOLD);
  }

  public static long writes(long cells) {
    return sets(cells) | adds(cells);
  }
}
