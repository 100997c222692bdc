package dev.unpick.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.Limits;
import dev.unpick.model.history.Write;
import java.util.Optional;
import java.util.function.LongPredicate;

/** The values that a counter may have. */
final class CounterRange {
  private CounterRange() {}

  static boolean includes(long count) {
    return count >= -Limits.COUNTER && count <= Limits.COUNTER;
  }

  /** Only a large add asks whether its counter reaches a floor. */
  static boolean allows(long add, LongPredicate reaches) {
    if (add > Limits.UNCHECKED_ADD) {
      return !reaches.test(Limits.COUNTER - add + 1);
    }
    return add >= -Limits.UNCHECKED_ADD || reaches.test(-Limits.COUNTER - add);
  }

  /** A kept write without the adds that would leave the range. Empty if nothing is left. */
  static Optional<Write> within(Write write, Cells row) {
    long out = 0;
    for (long rest = write.dormant() ? 0 : write.adds(); rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      out |=
          allows(write.values().get(cell).count(), floor -> row.get(cell).count() >= floor)
              ? 0
              : Cells.bit(cell);
    }
    return Optional.of(
            new Write(
                write.row(),
                write.setMask(),
                write.addMask() & ~out,
                write.values().only(~out),
                write.before(),
                write.dormant()))
        .filter(left -> (left.setMask() | left.addMask()) != 0);
  }
}
