package dev.unpick.model;

/**
 * How much one step may load, build or send: a page of a store, the answer to a query, or one kind
 * of work in a drain. Whatever fills memory spends its bytes here, and the step ends once the quota
 * is spent. The item that passes the limit is the last, so a step always gets somewhere, and takes
 * at most its quota and one item. What one item can be is in {@link Limits}.
 */
public final class Quota {
  public static final long PAGE_BYTES = 1 << 20;

  private long items;
  private long bytes;

  public Quota(long items, long bytes) {
    this.items = items;
    this.bytes = bytes;
  }

  public static Quota ofBytes(long bytes) {
    return new Quota(Long.MAX_VALUE, bytes);
  }

  /** Some entries or records, and fewer if they are large. */
  public static Quota page(int items) {
    return new Quota(items, PAGE_BYTES);
  }

  /** Counts one item. */
  public void spend(long size) {
    items--;
    bytes -= size;
  }

  /** A listing that leaves its quota unspent has reached its end. */
  public boolean isSpent() {
    return items <= 0 || bytes <= 0;
  }

  /** How many more items fit, if they are small. */
  public int itemsLeft() {
    return Math.clamp(items, 0, Integer.MAX_VALUE);
  }
}
