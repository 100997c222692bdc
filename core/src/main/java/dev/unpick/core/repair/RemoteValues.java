package dev.unpick.core.repair;

import static dev.unpick.model.Value.Missing.ABSENT;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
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

  private final Timelines<Key, Value> steps;

  private record Key(int partition, Cell cell) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Key that && partition == that.partition && cell.equals(that.cell);
    }

    @Override
    public int hashCode() {
      return cell.hashCode() * 31 + partition;
    }
  }

  RemoteValues(Staging staging, int space) {
    steps =
        new Timelines<>(
            staging,
            space,
            'f',
            (out, key) -> out.number(key.partition).row(key.cell.row()).number(key.cell.number()),
            new Codec<>(Encoder::value, Decoder::value));
  }

  /**
   * The value at a read point, or null if its source must be asked.
   *
   * @param recorded what a published run saw there, which holds unless a notice says otherwise
   */
  @Nullable Value at(int partition, Cell cell, Position point, @Nullable Value recorded) {
    var step = steps.previous(new Key(partition, cell), point.successor(), Cells.ALL);
    if (step == null || step.mask() == UNCHANGED) {
      return recorded;
    }
    return step.mask() == KNOWN ? step.value() : null;
  }

  /** Whether what was said about a read point took effect before the frontier. */
  boolean isFinal(int partition, Cell cell, Position point, Position frontier) {
    var step = steps.previous(new Key(partition, cell), point.successor(), Cells.ALL);
    return step != null && !frontier.isBefore(step.position());
  }

  /** Whether anything has been said about any read point from one to another, both included. */
  boolean mentions(int partition, Cell cell, Position first, Position last) {
    var step = steps.previous(new Key(partition, cell), last.successor(), Cells.ALL);
    return step != null && (step.mask() != UNCHANGED || first.isBefore(step.position()));
  }

  /** Sets the value for the read points from one to another, both included. Null is unknown. */
  void assign(int partition, Cell cell, Position first, Position last, @Nullable Value value) {
    var key = new Key(partition, cell);
    Position end = last.successor();
    var beyond = steps.previous(key, end.successor(), Cells.ALL);
    for (var step = beyond == null ? null : steps.next(key, first, Cells.ALL);
        step != null && step.position().isBefore(end);
        step = steps.next(key, first, Cells.ALL)) {
      steps.remove(key, step.position());
    }
    steps.put(key, first, value == null ? UNKNOWN : KNOWN, value == null ? ABSENT : value);
    steps.put(
        key,
        end,
        beyond == null ? UNCHANGED : beyond.mask(),
        beyond == null ? ABSENT : beyond.value());
  }
}
