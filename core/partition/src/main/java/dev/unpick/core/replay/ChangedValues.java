package dev.unpick.core.replay;

import dev.unpick.core.exec.Source;
import dev.unpick.model.Cells;
import dev.unpick.model.Quota;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import java.util.function.IntFunction;

/**
 * Gives one action's reads their repaired values, which may be far larger than those that it saw.
 * The cells after a page of changed values are left out. Those before them already show that the
 * recorded run does not hold, and it is judged again if one of them changes.
 */
final class ChangedValues {
  private final Source source;
  private final Quota page = Quota.ofBytes(Quota.PAGE_BYTES);

  private record Seen(long mask, Cells values) {}

  ChangedValues(Source source) {
    this.source = source;
  }

  Reads.Local refresh(Reads.Local read) {
    Seen now = refresh(read.mask(), read.values(), cell -> source.cell(read.row(), cell));
    return new Reads.Local(read.row(), now.mask, now.values);
  }

  Reads.Remote refresh(Reads.Remote read) {
    Seen now =
        refresh(
            read.mask(),
            read.values(),
            cell -> source.remote(read.partition(), read.row(), read.point(), cell));
    return read.with(now.mask, now.values);
  }

  private Seen refresh(long mask, Cells saw, IntFunction<Value> right) {
    Cells values = saw;
    long rest = mask;
    for (; rest != 0 && !page.isSpent(); rest &= rest - 1) {
      int cell = Cells.first(rest);
      Value value = right.apply(cell);
      if (!value.equals(saw.get(cell))) {
        page.spend(value.textBytes());
        values = values.with(cell, value);
      }
    }
    return new Seen(mask & ~rest, values.only(mask & ~rest));
  }
}
