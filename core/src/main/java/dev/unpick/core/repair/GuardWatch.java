package dev.unpick.core.repair;

import dev.unpick.core.history.CounterImages;
import dev.unpick.core.history.Terms;
import dev.unpick.core.state.Shelf;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Write;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Queues the guards that a changed counter could flip. A guard is indexed by how far it was from
 * flipping, and a row's swing bounds how far repairs have moved its counters. So a few wrong
 * reservations of a well-stocked product visit none of its other reservations.
 */
final class GuardWatch {
  private final Desk desk;

  /** By row, the sum of the sizes of all changes that this epoch's drafts have made to adds. */
  private final Shelf<RowRef, Long> swings;

  GuardWatch(Desk desk, int space) {
    this.desk = desk;
    swings = desk.parts().staging().shelf(space, 'w', Keys::of, Codec.NUMBER);
  }

  long swing(RowRef row) {
    return Objects.requireNonNullElse(swings.get(row), 0L);
  }

  /** The draft at a position has replaced one write to some counters by another. */
  void changed(
      RowRef row, long counters, @Nullable Write old, @Nullable Write write, Position position) {
    long swing = swing(row);
    for (long rest = counters; rest != 0; rest &= rest - 1) {
      swing = CounterImages.widen(swing, distance(Cells.first(rest), old, write));
    }
    swings.put(row, swing);
    // Later guards are checked as they run. Following them too could go on for as long as they
    // come.
    long present = desk.parts().clock().read();
    long reach =
        CounterImages.widen(
            swing, desk.parts().counters().earlierSwing(row, position, desk.epoch()));
    for (long rest = counters; rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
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
