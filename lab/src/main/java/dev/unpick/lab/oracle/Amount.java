package dev.unpick.lab.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Debt;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** What an action added to a counter, or what would make up for that. */
record Amount(int partition, RowRef row, int cell, long added) {
  Amount of(long other) {
    return new Amount(partition, row, cell, other);
  }

  Amount counter() {
    return of(0);
  }

  Amount direction() {
    return of(Long.signum(added));
  }

  boolean isOn(Debt debt) {
    return row.equals(debt.row()) && cell == debt.cell();
  }

  static List<Amount> addedBy(Subject subject, Run run) {
    var amounts = new ArrayList<Amount>(0);
    for (Write write : run.writes()) {
      for (int cell = 1; cell < write.values().width(); cell++) {
        if (Cells.has(write.adds(), cell) && !write.dormant()) {
          amounts.add(
              new Amount(subject.partition(), write.row(), cell, write.values().get(cell).count()));
        }
      }
    }
    return amounts;
  }

  /** Those, and what the counters of its new rows start with. */
  static List<Amount> broughtBy(Subject subject, Run run) {
    var amounts = new ArrayList<>(addedBy(subject, run));
    for (Write write : run.writes()) {
      for (int cell = 1; write.isWholeRow() && cell < write.values().width(); cell++) {
        if (write.values().get(cell) instanceof Value.Count(long start) && start != 0) {
          amounts.add(new Amount(subject.partition(), write.row(), cell, start));
        }
      }
    }
    return amounts;
  }

  /** What a first run found in the counter. */
  long foundBy(Action action) {
    return Objects.requireNonNull(action.run().write(row)).before().get(cell).count();
  }
}
