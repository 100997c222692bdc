package dev.unpick.core.repair;

import dev.unpick.core.history.CounterImages;
import dev.unpick.core.history.Terms;
import dev.unpick.core.state.Shelf;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Write;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Queues the guards that a changed counter could flip. A guard is indexed by how far it was from
 * flipping, and a counter's swing bounds how far repairs have moved it. So a few wrong reservations
 * of a well-stocked product visit none of its other reservations.
 */
final class GuardWatch {
  private final Desk desk;

  /**
   * For each counter of a row, the sum of the sizes of all changes that this epoch's drafts have
   * made to adds.
   */
  private final Shelf<RowRef, Cells> swings;

  GuardWatch(Desk desk, int space) {
    this.desk = desk;
    swings = desk.parts().staging().shelf(space, 'w', Keys::of, Codec.CELLS);
  }

  /** The greatest among a row's counters. */
  long swing(RowRef row) {
    Cells known = swingsOf(row);
    long greatest = 0;
    for (int cell = 1; cell < known.width(); cell++) {
      greatest = Math.max(greatest, known.get(cell).count());
    }
    return greatest;
  }

  private Cells swingsOf(RowRef row) {
    return Objects.requireNonNullElse(swings.get(row), Cells.EMPTY);
  }

  /** The draft at a position has replaced one write to some counters by another. */
  void changed(
      RowRef row, long counters, @Nullable Write old, @Nullable Write write, Position position) {
    // Later guards are checked as they run. Following them too might never end.
    long present = desk.parts().clock().read();
    long earlier = desk.parts().counters().earlierSwing(row, position, desk.epoch());
    for (long rest = counters; rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      long swing = CounterImages.widen(swingsOf(row).get(cell).count(), distance(cell, old, write));
      swings.put(row, swingsOf(row).with(cell, Value.ofCount(swing)));
      long reach = CounterImages.widen(swing, earlier);
      long term = Terms.guards(row, cell);
      if (desk.parts().history().next(term, Terms.marginsUpTo(reach), position) != null) {
        long end = Math.min(present, desk.drafts().nextSet(row, cell, position).clock());
        desk.queue().follow(new Visit.Cursor(term, null, Terms.marginsUpTo(reach), end), position);
      }
    }
  }

  private static long distance(int cell, @Nullable Write one, @Nullable Write other) {
    if ((one != null && one.sets(cell)) || (other != null && other.sets(cell))) {
      return Long.MAX_VALUE;
    }
    return Terms.gap(
        one == null ? 0 : one.values().get(cell).count(),
        other == null ? 0 : other.values().get(cell).count());
  }
}
