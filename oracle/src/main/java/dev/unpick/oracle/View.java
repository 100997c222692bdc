package dev.unpick.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Reads;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * What one execution in a partition finds: what the first of some earlier reads tells, and
 * otherwise the world as it is. An erased action finds no row of its own.
 */
record View(World world, int partition, List<Reads> earlier, @Nullable Action erased) {
  View(World world, int partition, List<Reads> earlier) {
    this(world, partition, earlier, null);
  }

  /** What a scan finds is a value of its own: cell -1 of the row at which it starts. */
  record Cell(int partition, RowRef row, boolean lookedUp, int number) {}

  /** The cells that some reads found otherwise, their citations aside. */
  Set<Cell> differences(Reads reads) {
    var found = new HashSet<Cell>();
    for (Reads.Local read : reads.rows()) {
      long cells = row(read.row()).differences(read.values()) & read.mask();
      add(found, cells, it -> new Cell(partition, read.row(), false, it));
    }
    for (Reads.Remote read : reads.uncited().remotes()) {
      Cells now = lookUp(read.partition(), read.row(), read.point());
      long cells = now.differences(read.values()) & read.mask();
      add(found, cells, it -> new Cell(read.partition(), read.row(), true, it));
    }
    for (Reads.Guard guard : reads.guards()) {
      if (guard.held() != atLeast(guard.row(), guard.cell(), guard.floor())) {
        found.add(new Cell(partition, guard.row(), false, guard.cell()));
      }
    }
    for (Reads.Scan scan : reads.scans()) {
      int most = scan.keys().size() + 1;
      if (!keys(scan.table(), scan.from(), scan.to(), most, _ -> scan.to()).equals(scan.keys())) {
        found.add(new Cell(partition, new RowRef(scan.table(), scan.from()), false, -1));
      }
    }
    return found;
  }

  private static void add(Set<Cell> found, long cells, IntFunction<Cell> cell) {
    for (long rest = cells; rest != 0; rest &= rest - 1) {
      found.add(cell.apply(Cells.first(rest)));
    }
  }

  Cells row(RowRef row) {
    if (erased != null) {
      return Cells.EMPTY;
    }
    Cells cells = world.rows(partition).get(row);
    for (Reads reads : earlier.reversed()) {
      for (Reads.Local read : reads.rows()) {
        cells = read.row().equals(row) ? overlaid(cells, read.mask(), read.values()) : cells;
      }
    }
    return cells;
  }

  boolean atLeast(RowRef row, int cell, long floor) {
    if (erased != null) {
      return floor <= 0;
    }
    for (Reads reads : earlier) {
      Reads.Guard guard = reads.guardImplying(row, cell, floor);
      Value value = reads.cell(row, cell);
      if (guard != null) {
        return guard.held();
      } else if (value != null) {
        return value.count() >= floor;
      }
    }
    return world.rows(partition).get(row).get(cell).count() >= floor;
  }

  /**
   * The keys with {@code from <= key < to}, as far as a scan needs them. An earlier scan hides
   * those of the same start in the reads behind it.
   *
   * @param end where the scan would end, if there were just these keys
   */
  List<String> keys(
      int table, String from, String to, int most, Function<List<String>, String> end) {
    if (erased != null) {
      return List.of();
    }
    return earlier.stream()
        .map(
            reads ->
                reads.scans().stream()
                    .filter(it -> it.table() == table && it.from().equals(from))
                    .toList())
        .filter(scans -> !scans.isEmpty())
        .limit(1)
        .flatMap(List::stream)
        .map(Runs::withTodaysEnd)
        .filter(scan -> end.apply(below(scan.keys(), to)).compareTo(scan.to()) <= 0)
        .map(scan -> below(scan.keys(), to))
        .findFirst()
        .orElseGet(() -> world.rows(partition).keys(table, from, to, most));
  }

  static List<String> below(List<String> sorted, String end) {
    return sorted.stream().takeWhile(key -> key.compareTo(end) < 0).toList();
  }

  Cells lookUp(int owner, RowRef row, Position point) {
    if (erased != null
        && owner == partition
        && erased.key().equals(RowRef.partitionKey(row.key()))) {
      return Cells.EMPTY;
    }
    Cells cells = world.at(owner, row, point);
    for (Reads reads : earlier.reversed()) {
      for (Reads.Remote read : reads.remotes()) {
        if (!read.cited() && read.partition() == owner && read.row().equals(row)) {
          cells = overlaid(cells, read.mask(), read.values());
        }
      }
    }
    return cells;
  }

  private static Cells overlaid(Cells row, long mask, Cells values) {
    Cells result = row;
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      result = result.with(Cells.first(rest), values.get(Cells.first(rest)));
    }
    return result;
  }
}
