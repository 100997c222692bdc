package dev.unpick.core.repair;

import static dev.unpick.model.Value.Missing.ABSENT;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import org.jspecify.annotations.Nullable;

/** What notices and answers have said about other partitions' cells: a step function for each. */
final class RemoteValues {
  private static final long UNCHANGED = 1;
  private static final long UNKNOWN = 2;
  private static final long KNOWN = 4;

  private final Timelines<Cell, Value> steps;

  record Cell(int partition, RowRef row, int number) {}

  RemoteValues(Staging staging, int space) {
    steps =
        new Timelines<>(
            staging,
            space,
            'f',
            (out, cell) -> out.number(cell.partition).row(cell.row).number(cell.number),
            new Codec<>(Encoder::value, Decoder::value));
  }

  /**
   * The value at a read point, or null if its source must be asked.
   *
   * @param recorded what a published run saw there, which holds unless a notice says otherwise
   */
  @Nullable Value at(Cell cell, Position point, @Nullable Value recorded) {
    var step = steps.previous(cell, point.successor(), Cells.ALL);
    if (step == null || step.mask() == UNCHANGED) {
      return recorded;
    }
    return step.mask() == KNOWN ? step.value() : null;
  }

  /** Sets the value for the read points from one to another, both included. Null is unknown. */
  void assign(Cell cell, Position first, Position last, @Nullable Value value) {
    Position end = last.successor();
    var beyond = steps.previous(cell, end.successor(), Cells.ALL);
    for (var step = steps.next(cell, first, Cells.ALL);
        step != null && step.position().isBefore(end);
        step = steps.next(cell, first, Cells.ALL)) {
      steps.remove(cell, step.position());
    }
    steps.put(cell, first, value == null ? UNKNOWN : KNOWN, value == null ? ABSENT : value);
    steps.put(
        cell,
        end,
        beyond == null ? UNCHANGED : beyond.mask(),
        beyond == null ? ABSENT : beyond.value());
  }
}
