package dev.unpick.core.history;

import dev.unpick.model.Position;
import dev.unpick.model.history.Reads;

/**
 * The masks under which reads of other partitions' rows are posted. Each says roughly how long
 * before its action the read was made. So a search for the reads up to some point need not pass all
 * the later ones that could have been as old.
 *
 * <p>A mask has three bands of cells. The lowest is for any age, and is the only one that 0.3.0
 * used.
 */
public final class ReadAges {
  /** The greatest ages of the two upper bands, in microseconds. */
  private static final long[] OF_LOOK_UPS = {128_000, 8_000};

  private static final long[] OF_RECEIPTS = {64_000_000, 1_000_000};

  private ReadAges() {}

  /** For a read by the action at a position. */
  static long posted(Reads.Remote read, Position action) {
    int band = band(read.cited(), action.clock() - read.point().clock());
    return Terms.reads(read.mask()) << (band * Terms.FOLD);
  }

  /** For reads of some cells at any age. */
  public static long any(long cells) {
    return Terms.reads(cells) | Terms.writes(cells);
  }

  /** The bands that can hold a read of at least an age. */
  public static long atLeast(boolean cited, long age) {
    return -1L >>> (Long.SIZE - (band(cited, age) + 1) * Terms.FOLD);
  }

  private static int band(boolean cited, long age) {
    long[] most = cited ? OF_RECEIPTS : OF_LOOK_UPS;
    return age > most[0] ? 0 : age > most[1] ? 1 : 2;
  }
}
