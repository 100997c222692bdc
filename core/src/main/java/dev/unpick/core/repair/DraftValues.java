package dev.unpick.core.repair;

import dev.unpick.core.exec.Suspended;
import dev.unpick.core.history.History;
import dev.unpick.core.history.PastValues;
import dev.unpick.core.history.Schema;
import dev.unpick.core.history.Terms;
import dev.unpick.core.partition.Parts;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Write;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The value of a cell at a position, as one epoch's drafts make it: the last set before it, plus
 * the adds since. Cells that take a long walk get checkpoints, so that a pass over a counter's
 * guards is linear. Checkpoints are only a cache, and publishing leaves them true.
 */
final class DraftValues {
  private static final int SHORT_WALK = 4;
  private static final int CHECKPOINT_SPACING = 64;
  private static final int MAX_TRAILS = 4096;

  private final History history;
  private final PastValues past;
  private final Drafts drafts;
  private final Schema schema;
  private final CounterShifts shifts;
  private final CellCache<Trail> trails = new CellCache<>(MAX_TRAILS, Trail::new);
  private int stepsLeft = Integer.MAX_VALUE;

  private record Checkpoint(Value value, int distance) {}

  /** A walk back from a position: how far it got, and the adds that it passed. */
  private static final class Retreat {
    final Position start;
    Position reached;
    long added;
    int steps;

    Retreat(Position start) {
      this.start = start;
      reached = start;
    }
  }

  private static final class Trail {
    final TreeMap<Position, Checkpoint> checkpoints = new TreeMap<>();
    @Nullable Retreat back;
    PastValues.@Nullable Walk ahead;
    PastValues.@Nullable Anchor published;
  }

  DraftValues(long epoch, Parts parts, Drafts drafts) {
    schema = parts.schema();
    shifts = new CounterShifts(epoch, parts, drafts);
    history = parts.history();
    past = parts.past();
    this.drafts = drafts;
  }

  /** After this many steps, a walk keeps its place and throws {@link Suspended}. */
  void allow(int steps) {
    stepsLeft = steps;
  }

  /** Returns whether the steps had run out. */
  boolean liftLimit() {
    boolean ranOut = stepsLeft <= 0;
    stepsLeft = Integer.MAX_VALUE;
    return ranOut;
  }

  Value before(RowRef row, int number, Position position) {
    var cell = new Cell(row, number);
    Trail trail = trails.find(cell);
    var checkpoint = trail == null ? null : trail.checkpoints.floorEntry(position);
    if (schema.isCounter(row.table(), number)) {
      Value shifted =
          shifts.before(
              row,
              number,
              position,
              checkpoint == null ? Position.START : checkpoint.getKey(),
              this::step);
      if (shifted != null) {
        if (shifts.isRecent(row, position)) {
          remember(trails.findOrAdd(cell), null, position, shifted, 0);
        }
        return shifted;
      }
    }
    Position stop =
        checkpoint != null
            ? checkpoint.getKey()
            : Position.min(position, drafts.firstUnpublishedChange(row, Cells.bit(number)));
    Retreat walk =
        trail != null && trail.back != null && trail.back.start.equals(position)
            ? trail.back
            : new Retreat(position);
    Value base = walkBack(cell, walk, stop);
    if (base == null) {
      base = checkpoint != null ? checkpoint.getValue().value : published(cell, stop, walk);
    }
    Value value = base.plus(walk.added);
    if (trail != null || walk.steps >= SHORT_WALK) {
      remember(trails.findOrAdd(cell), checkpoint, position, value, walk.steps);
    }
    return value;
  }

  private void step() {
    if (--stepsLeft <= 0) {
      throw new Suspended();
    }
  }

  /** The value of the first set that the walk meets, or null if it reaches the stop. */
  private @Nullable Value walkBack(Cell cell, Retreat walk, Position stop) {
    long term = Terms.row(cell.row());
    while (stop.isBefore(walk.reached)) {
      Position at = history.previous(term, Terms.writes(Cells.bit(cell.number())), walk.reached);
      if (at == null || at.isBefore(stop)) {
        break;
      }
      Write write = drafts.write(at, cell.row());
      if (write != null && write.sets(cell.number())) {
        return write.values().get(cell.number());
      }
      walk.added += write == null ? 0 : write.values().get(cell.number()).count();
      walk.reached = at;
      if (++walk.steps >= SHORT_WALK && --stepsLeft <= 0) {
        trails.findOrAdd(cell).back = walk;
        throw new Suspended();
      }
    }
    return null;
  }

  private Value published(Cell cell, Position position, Retreat back) {
    Trail trail = trails.find(cell);
    PastValues.Walk walk =
        trail != null && trail.ahead != null && trail.ahead.start().equals(position)
            ? trail.ahead
            : past.new Walk(cell.row(), cell.number(), position);
    Value value = trail == null ? walk.resume(SHORT_WALK, null) : null;
    if (value != null) {
      return value;
    }
    trail = trails.findOrAdd(cell);
    value = walk.resume(Math.max(stepsLeft, SHORT_WALK), trail.published);
    if (value == null) {
      trail.ahead = walk;
      trail.back = back;
      stepsLeft = 0;
      throw new Suspended();
    }
    trail.ahead = null;
    trail.published = new PastValues.Anchor(position, value);
    trail.checkpoints.put(position, new Checkpoint(value, CHECKPOINT_SPACING));
    return value;
  }

  private static void remember(
      Trail trail,
      Map.@Nullable Entry<Position, Checkpoint> from,
      Position position,
      Value value,
      int steps) {
    trail.back = null;
    if (trail.checkpoints.containsKey(position)) {
      return;
    }
    int distance = from == null ? CHECKPOINT_SPACING : Math.max(steps, 1);
    if (from != null && from.getValue().distance < CHECKPOINT_SPACING) {
      trail.checkpoints.remove(from.getKey());
      distance += from.getValue().distance;
    }
    trail.checkpoints.put(position, new Checkpoint(value, distance));
  }

  /** The draft at a position now writes some cells differently. */
  void redrafted(RowRef row, long cells, Position position) {
    shifts.redrafted(row, cells, position);
    trails.forEach(
        row,
        cells,
        trail -> {
          trail.checkpoints.tailMap(position, false).clear();
          trail.back = null;
        });
  }

  /** History now writes some cells differently. */
  void republished(RowRef row, long cells) {
    trails.forEach(
        row,
        cells,
        trail -> {
          trail.published = null;
          trail.ahead = null;
          trail.back = null;
        });
  }
}
