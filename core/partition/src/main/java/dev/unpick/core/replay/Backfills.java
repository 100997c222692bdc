package dev.unpick.core.replay;

import dev.unpick.core.history.HistoryView;
import dev.unpick.core.history.Terms;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.AddedFields;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.StoreReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Looks for signs that a field which a table has gained was filled in while a row was deleted.
 * Nothing records a backfill, so it goes by the table's first rows and by those next to that row.
 */
final class Backfills {
  /** A field that so many rows all have has been filled in, and is not just optional. */
  private static final int FIRST_ROWS = 16;

  private static final int NEXT_ROWS = 4;

  /** A row's writes are followed no further in search of a field's first value. */
  private static final int MOST_WRITES = 16;

  /** A row that exists, with the gained cells that it has values for. */
  private record Sample(RowRef row, long filled) {}

  private final StoreReader store;
  private final HistoryView history;
  private final AddedFields added;
  private final Map<Integer, List<Sample>> firstRows = new HashMap<>();
  private final Map<Cell, Position> filledAt = new HashMap<>();

  Backfills(StoreReader store, HistoryView history, AddedFields added) {
    this.store = store;
    this.history = history;
    this.added = added;
  }

  /** The cells that all of the first rows have, or that a sampled row has got since a delete. */
  long passing(RowRef row, Position deleted) {
    List<Sample> first =
        firstRows.computeIfAbsent(row.table(), table -> from(new RowRef(table, ""), FIRST_ROWS));
    long cells = first.stream().mapToLong(Sample::filled).reduce(Cells.ALL, (a, b) -> a & b);
    for (List<Sample> samples : List.of(first, from(row, NEXT_ROWS))) {
      for (Sample sample : samples) {
        for (long rest = sample.filled & ~cells; rest != 0; rest &= rest - 1) {
          var cell = new Cell(sample.row, Cells.first(rest));
          if (deleted.isBefore(filledAt.computeIfAbsent(cell, this::firstFilled))) {
            cells |= Cells.bit(cell.number());
          }
        }
      }
    }
    return cells;
  }

  private List<Sample> from(RowRef start, int rows) {
    byte[] end = Keys.of(new RowRef(start.table() + 1, ""));
    var samples = new ArrayList<Sample>();
    for (var entry : store.scan(Spaces.ROWS, Keys.of(start), end, rows)) {
      Cells values = Codec.CELLS.decode(entry.value());
      if (values.exists()) {
        long filled = values.differences(Cells.EMPTY) & added.of(start.table());
        samples.add(new Sample(Keys.row(entry.key()), filled));
      }
    }
    return samples;
  }

  /** Where a row that lacked a cell got it. The start, if it had the cell from its insert on. */
  private Position firstFilled(Cell cell) {
    int number = cell.number();
    Position at = Position.START;
    for (int writes = 0; writes < MOST_WRITES; writes++) {
      at = history.next(Terms.row(cell.row()), Terms.writes(Cells.bit(number)), at);
      if (at == null) {
        break;
      }
      Write write = history.write(at, cell.row());
      if (write != null && write.touches(number) && has(write.values(), number)) {
        boolean isInsert = write.isWholeRow() && !write.before().exists();
        return isInsert || has(write.before(), number) ? Position.START : at;
      }
    }
    return Position.START;
  }

  private static boolean has(Cells values, int cell) {
    return !values.get(cell).equals(Value.Missing.ABSENT);
  }
}
