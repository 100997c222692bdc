package dev.unpick.lab.load;

/**
 * Looks for the highest rate that holds: it raises the rate until it fails, then halves the gap.
 */
public final class PeakSearch {
  private static final double GROWTH = 1.5;

  /** The search ends when the rates that held and failed are this close. */
  private static final double PRECISION = 1.06;

  private static final long LOWEST_RATE = 100;

  /**
   * When this many rates in a row have held, the failure above them may have been a cold start's or
   * a bad spell's, and is tried again.
   */
  private static final int HOLDS_THAT_CAST_DOUBT = 3;

  private long rate;
  private long held;
  private double failed = Double.POSITIVE_INFINITY;
  private int holdsInARow;

  private PeakSearch(long first, long held) {
    rate = first;
    this.held = held;
  }

  public static PeakSearch from(long first) {
    return new PeakSearch(first, 0);
  }

  /** Looks only above a rate, which is the peak if nothing higher holds. */
  public static PeakSearch above(long known) {
    return new PeakSearch((long) (GROWTH * known), known);
  }

  public boolean isOver() {
    return rate < LOWEST_RATE || failed <= PRECISION * held;
  }

  /** The rate to try next. */
  public long rate() {
    return rate;
  }

  public void record(boolean holds) {
    holdsInARow = holds ? holdsInARow + 1 : 0;
    held = holds ? rate : held;
    failed = holds ? failed : (double) rate;
    if (isOver() && holdsInARow >= HOLDS_THAT_CAST_DOUBT) {
      rate = (long) failed;
      failed = Double.POSITIVE_INFINITY;
    } else {
      rate = (long) (Double.isInfinite(failed) ? GROWTH * held : (held + failed) / 2);
    }
  }

  /** Zero if nothing has held. */
  public long peak() {
    return held;
  }
}
