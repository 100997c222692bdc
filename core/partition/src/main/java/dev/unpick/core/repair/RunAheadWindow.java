package dev.unpick.core.repair;

import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * How far drafting runs ahead of the other partitions. Normally they do not hold it up. But where
 * partitions feed each other, each message undoes the run-ahead, and the cost grows with the square
 * of the closure. So while most visits are repeats, only a number of positions above the frontier
 * are visited. That number shrinks until the repeats stop, and grows while it holds useful work up.
 *
 * <p>It only ever delays work, and none of it is stored.
 */
final class RunAheadWindow {
  static final int FREE = Integer.MAX_VALUE;
  private static final int WIDEST_SLICES = 256;

  /** No key gets further ahead of its partition's other keys than this many slices of visits. */
  private static final int FRONT_SLICES = 32;

  /**
   * Or this many times as far, so that more jobs run at once. That is only while hardly any visit
   * is a repeat, and most were queued: one that leads to many more stands for a long stretch.
   */
  private static final int MOST_FRONTS = 4;

  /**
   * Repeats come in bursts, and one narrow partition holds all others up. So it stays this wide for
   * as long as its first visits have paid for the repeats.
   */
  private static final int PAID_SLICES = 32;

  private static final int REPEATS_PER_VISIT = 2;
  private static final int MOST_CREDIT_SLICES = 256;

  /** A job with fewer earns nothing. Its damage may be a chain, which only a narrow bound shows. */
  private static final int MANY_KEYS = 8;

  private static final int FIRST_SLICES = 16;
  private static final int SHRINK = 4;
  private static final int REMEMBERED_VISITS = 1 << 16;

  /** In percent of the visits. */
  private static final int WASTEFUL = 60;

  private static final int THRIFTY = 35;
  private static final int HARDLY_ANY = 10;

  /** With this many repeats, each message undoes all but a few visits, so a few are enough. */
  private static final int FUTILE = 85;

  private static final int FEW = 4;

  private final int slice;
  private final int narrowest;
  private int @Nullable [] visitedHashes;

  /** The earliest positions above the frontier that have been visited, up to the width. */
  private final TreeSet<Position> ahead = new TreeSet<>();

  /** How often one of those has been visited again, since the frontier last passed them all. */
  private long repeatsAhead;

  private int width = FREE;
  private int fronts = 1;
  private int shrinks;

  /** Below zero while a narrower bound is passed over for the first time, which shows nothing. */
  private int visits;

  private int repeats;
  private int queued;
  private int credit;
  private boolean broad;
  private boolean heldUp;

  RunAheadWindow(int sliceSteps) {
    slice = sliceSteps;
    narrowest = Math.max(16, sliceSteps);
  }

  /** Visits may be made before this. It is always past the frontier's own position. */
  Position end(RepairQueue queue) {
    if (width == FREE) {
      return queue.nth(fronts * FRONT_SLICES * slice);
    }
    Position last = ahead.isEmpty() ? Position.START : ahead.last().successor();
    return ahead.size() < width ? Position.max(last, queue.nth(width - ahead.size())) : last;
  }

  /** The most visits that one job should make. */
  int width() {
    return width;
  }

  /** Nothing before this position is queued or on its way, in any partition. */
  void safeUpTo(Position position) {
    boolean full = ahead.size() == width;
    ahead.headSet(position).clear();
    if (ahead.isEmpty()) {
      // The others have been waiting for this partition.
      if (full && repeatsAhead < width) {
        resize(wider(SHRINK));
      }
      repeatsAhead = 0;
    }
  }

  /** A visit takes its place above the frontier also if it has to wait for an answer. */
  void began(Position position) {
    if (width != FREE) {
      ahead.add(position);
      while (ahead.size() > width) {
        ahead.pollLast();
      }
      heldUp |= ahead.size() == width;
    }
  }

  /** The next visits are those of one job, for some keys. So many were queued before it began. */
  void given(int keys, int count) {
    broad = keys >= MANY_KEYS;
    queued += count;
  }

  /** Notes a visit. Returns true now and then while even the narrowest bound is wasteful. */
  boolean visited(Position position) {
    // A small repair does not pay for the table.
    if (visitedHashes == null && visits >= slice / 4) {
      visitedHashes = new int[REMEMBERED_VISITS];
    }
    if (visitedHashes != null) {
      // What was visited under a wider bound says nothing about this one.
      long hash = Hashes.of(shrinks, position.hashCode());
      int slot = (int) (hash >>> 32) & (REMEMBERED_VISITS - 1);
      boolean repeat = visitedHashes[slot] == (int) hash;
      repeats += repeat && visits >= 0 ? 1 : 0;
      repeatsAhead += repeat ? 1 : 0;
      int earned = repeat ? -1 : visits >= 0 && broad ? REPEATS_PER_VISIT : 0;
      credit = Math.clamp(credit + earned, 0, MOST_CREDIT_SLICES * slice);
      visitedHashes[slot] = (int) hash;
    }
    began(position);
    int window = width == FREE ? FIRST_SLICES * slice : 2 * Math.max(width, narrowest);
    // Once the repeats alone make the window wasteful, the rest of it would only add to the waste.
    return (++visits >= window || 100 * repeats > WASTEFUL * window) && adapt();
  }

  private boolean adapt() {
    int percent = 100 * repeats / visits;
    boolean widens = width == FREE && percent < HARDLY_ANY && 5 * queued >= 4 * visits;
    fronts = widens ? Math.min(fronts + 1, MOST_FRONTS) : 1;
    int paid = PAID_SLICES * slice;
    if (percent > WASTEFUL && credit >= Math.min(width, paid)) {
      resize(width == FREE ? 2 * paid : Math.clamp(width / 2, Math.min(paid, width), width));
      return false;
    }
    boolean stuck = percent > WASTEFUL && width <= narrowest;
    if (stuck) {
      resize(percent > FUTILE ? FEW : width);
    } else if (percent > FUTILE) {
      resize(narrowest);
    } else if (percent > WASTEFUL) {
      resize(width == FREE ? SHRINK * narrowest : Math.max(narrowest, width / SHRINK));
    } else {
      resize(width == FEW ? narrowest : percent < THRIFTY && heldUp ? wider(2) : width);
    }
    return stuck;
  }

  private int wider(int factor) {
    return width >= WIDEST_SLICES * slice ? FREE : Math.min(WIDEST_SLICES * slice, factor * width);
  }

  /** Starts a new sample too. */
  private void resize(int next) {
    shrinks += next < width ? 1 : 0;
    visits = next < width ? -next : 0;
    repeats = 0;
    queued = 0;
    heldUp = false;
    width = next;
    if (width == FREE) {
      ahead.clear();
    }
  }
}
