package dev.unpick.core.replay;

import dev.unpick.core.exec.Source;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The wrong values that an action's author had cited, and so may have chosen it for. */
final class ChosenValues {
  private record Key(int partition, RowRef row, int cell) {}

  private final Map<Key, Set<Value>> cited = new HashMap<>();

  /** The reads have the same citations, with the right values. */
  ChosenValues(List<Reads.Remote> citations, Reads right) {
    for (Reads.Remote read : citations) {
      for (long rest = read.mask(); rest != 0; rest &= rest - 1) {
        int cell = Cells.first(rest);
        Value seen = read.values().get(cell);
        if (!seen.equals(right.remote(read.partition(), read.row(), read.point(), cell))) {
          cited
              .computeIfAbsent(new Key(read.partition(), read.row(), cell), _ -> new HashSet<>())
              .add(seen);
        }
      }
    }
  }

  /** What a handler in a partition has read of them, with all of a row that has come or gone. */
  Reads among(Reads reads, int partition, Source now) {
    var cameOrWent = new HashSet<RowRef>();
    var rows = new ArrayList<Reads.Local>();
    for (Reads.Local read : reads.rows()) {
      long cells = cells(partition, read.row(), read.mask(), read.values());
      if (cells != 0 && !now.cell(read.row(), 0).equals(read.values().get(0))) {
        cameOrWent.add(read.row());
        cells = read.mask();
      }
      rows.add(new Reads.Local(read.row(), cells, read.values()));
    }
    var remotes = new ArrayList<Reads.Remote>();
    for (Reads.Remote read : reads.uncited().remotes()) {
      long cells = cells(read.partition(), read.row(), read.mask(), read.values());
      boolean whole =
          cells != 0
              && !now.remote(read.partition(), read.row(), read.point(), 0)
                  .equals(read.values().get(0));
      remotes.add(whole ? read : read.with(cells, read.values()));
    }
    List<Reads.Guard> guards =
        reads.guards().stream()
            .filter(
                it ->
                    cameOrWent.contains(it.row())
                        || seenIn(partition, it.row(), it.cell()).stream()
                            .anyMatch(seen -> (seen.count() >= it.floor()) == it.held()))
            .toList();
    return new Reads(rows, guards, List.of(), remotes);
  }

  private long cells(int partition, RowRef row, long mask, Cells values) {
    long cells = 0;
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      int cell = Cells.first(rest);
      cells |= seenIn(partition, row, cell).contains(values.get(cell)) ? Cells.bit(cell) : 0;
    }
    return cells;
  }

  private Set<Value> seenIn(int partition, RowRef row, int cell) {
    return cited.getOrDefault(new Key(partition, row, cell), Set.of());
  }
}
