package dev.unpick.core.repair;

import dev.unpick.core.history.CounterImages;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Write;
import org.jspecify.annotations.Nullable;

/**
 * The quick way to a counter's drafted value: what was first recorded, plus what this epoch's
 * drafts add differently. It reads only the changed adds, however many others lie between them. It
 * has no answer across a set, nor in a stretch that an earlier repair changed, and the caller then
 * walks.
 */
final class CounterShifts {
  private static final int CHECKPOINT_SPACING = 8;
  private static final int SUMS_BETWEEN_THINNINGS = 100_000;

  private final long epoch;
  private final Parts parts;
  private final Drafts drafts;
  private final RunningSums sums = new RunningSums(SUMS_BETWEEN_THINNINGS);

  CounterShifts(long epoch, Parts parts, Drafts drafts) {
    this.epoch = epoch;
    this.parts = parts;
    this.drafts = drafts;
  }

  /**
   * The value before a position, or null.
   *
   * @param walkable an earlier position whose value the caller knows; if recent, walking is quicker
   * @param step called between changed adds; it may suspend, and the progress is kept
   */
  @Nullable Value before(
      RowRef row, int cell, Position position, Position walkable, Runnable step) {
    CounterImages images = parts.counters();
    Position firstChange =
        Position.min(position, drafts.nextChange(row, Cells.bit(cell), Position.START));
    if (isRecent(row, walkable) || !images.standFrom(row, firstChange, epoch)) {
      return null;
    }
    if (firstChange.isBefore(position)) {
      Position set =
          parts.history().previous(Terms.row(row), Terms.sets(Cells.bit(cell)), position);
      if (set != null && !set.isBefore(firstChange)) {
        return null;
      }
    }
    Value recorded = images.before(row, cell, position, epoch);
    if (recorded != null) {
      return firstChange.isBefore(position)
          ? recorded.plus(shift(row, cell, position, step))
          : recorded;
    }
    // The next write ran during this repair, so the live row is near.
    Position unpublished =
        Position.min(position, drafts.firstUnpublishedChange(row, Cells.bit(cell)));
    long published = shift(row, cell, unpublished, step);
    return parts
        .past()
        .before(row, cell, position)
        .plus(shift(row, cell, position, step) - published);
  }

  /** Whether a position is among the live actions that saw some of this epoch's changes. */
  boolean isRecent(RowRef row, Position position) {
    return position.clock() > parts.counters().mixedAfter(row, epoch);
  }

  private long shift(RowRef row, int cell, Position position, Runnable step) {
    var counter = new Cell(row, cell);
    var from = sums.floor(counter, position);
    long sum = from.getValue();
    Position at = drafts.nextChange(row, Cells.bit(cell), from.getKey());
    for (int passed = 1; at.isBefore(position); passed++) {
      sum += delta(drafts.write(at, row), cell) - delta(parts.counters().firstWrite(at, row), cell);
      Position after = at.successor();
      at = drafts.nextChange(row, Cells.bit(cell), after);
      if (passed % CHECKPOINT_SPACING == 0 || !at.isBefore(position)) {
        sums.put(counter, after, sum);
        step.run();
      }
    }
    return sum;
  }

  private static long delta(@Nullable Write write, int cell) {
    return write == null ? 0 : write.values().get(cell).count();
  }

  void redrafted(RowRef row, long cells, Position position) {
    sums.forgetAfter(row, cells, position);
  }
}
