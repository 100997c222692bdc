package dev.unpick.core.repair;

import dev.unpick.core.history.Terms;
import dev.unpick.core.replay.Message;
import dev.unpick.core.state.Staging;
import dev.unpick.model.Cells;
import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.store.Tables;

/**
 * What an attempt has done that its drafts no longer show, and that an {@link Overtaker} must know.
 */
final class Traces {
  private final FingerprintSet switched;

  /** The cells and calls of which other partitions may have, or be about to get, a copy. */
  private final FingerprintSet told;

  Traces(Staging staging, int space) {
    switched =
        new FingerprintSet(
            staging, space, Tables.Epoch.SWITCHED_KEYS, Tables.Epoch.SWITCHED_KEYS_SIZE);
    told = new FingerprintSet(staging, space, Tables.Epoch.TOLD_KEYS, Tables.Epoch.TOLD_KEYS_SIZE);
  }

  /** Some cells get their repaired values in the open batch. */
  void switched(RowRef row, long cells) {
    add(switched, row, cells);
    if (Cells.has(cells, 0)) {
      add(switched, Terms.range(row.table(), row.key()), Cells.EXISTENCE);
    }
  }

  void sent(Message message) {
    switch (message) {
      case Message.Notice it when it.value() != null -> add(told, it.row(), Cells.bit(it.cell()));
      case Message.Answer it -> add(told, it.row(), it.cells());
      case Message.CallChange it -> told.add(it.position().hash());
      default -> {}
    }
  }

  boolean mayHaveSwitched(RowRef row, long cells) {
    return hasAny(switched, row, cells);
  }

  boolean mayHaveTold(RowRef row, long cells) {
    return hasAny(told, row, cells);
  }

  boolean mayHaveAmendedCallsOf(Position parent) {
    return told.mayContain(parent.hash());
  }

  private static void add(FingerprintSet set, RowRef row, long cells) {
    long term = Terms.row(row);
    for (long rest = cells; rest != 0; rest &= rest - 1) {
      set.add(Hashes.of(term, Cells.first(rest)));
    }
  }

  private static boolean hasAny(FingerprintSet set, RowRef row, long cells) {
    long term = Terms.row(row);
    for (long rest = cells; rest != 0; rest &= rest - 1) {
      if (set.mayContain(Hashes.of(term, Cells.first(rest)))) {
        return true;
      }
    }
    return false;
  }

  /** Call it before each seal. */
  void flush() {
    switched.flush();
    told.flush();
  }
}
