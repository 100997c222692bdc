package dev.unpick.core.state;

import dev.unpick.model.Quota;

/**
 * The {@link Quota} of one kind of work in each drain. A short input can cause megabytes, which
 * stay in memory until they commit, and must fit in one log entry. Sizes are in bytes or in
 * characters, whichever is at hand.
 */
public final class QuotaMeter {
  /** The step that passes it is the last. An action that passes it alone needs its host's turn. */
  public static final long LIMIT = 4 << 20;

  /** This much of each step is not counted, since the number of steps bounds it. */
  public static final int ORDINARY = 1024;

  private Quota quota = Quota.ofBytes(LIMIT);
  private boolean wasFull;
  private boolean late;

  /** What a step of some size counts for. */
  public static long excess(long step) {
    return Math.max(0, step - ORDINARY);
  }

  public void add(long step) {
    quota.spend(excess(step));
  }

  /** The work has taken too long, however little it has grown. */
  public void endIf(boolean overtime) {
    late |= overtime;
  }

  public boolean isFull() {
    return late || quota.isSpent();
  }

  /** Whether the last drain was full, so that work may have been held back. */
  public boolean wasFull() {
    return wasFull;
  }

  public void drained() {
    wasFull = isFull();
    late = false;
    quota = Quota.ofBytes(LIMIT);
  }
}
