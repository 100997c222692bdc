package dev.unpick.core.exec;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * The data as a recorded run saw it. A cell that the run did not read is borrowed from another
 * source: the code that made the record gives the same results whatever that cell holds.
 */
final class RecordedSource implements Source {
  private final Run run;
  private final Reads reads;
  private final Map<RowRef, Reads.Local> rows = new HashMap<>();
  private final Map<RowRef, List<Reads.Guard>> guards = new HashMap<>();
  private final Source others;
  private boolean borrowed;

  /** The record does not tell, and nothing can safely stand in. */
  static final class Unknown extends RuntimeException {
    private static final long serialVersionUID = 1;

    Unknown() {
      super(null, null, false, false);
    }
  }

  RecordedSource(Run run, Source others) {
    this.run = run;
    this.others = others;
    reads = run.reads();
    reads.rows().forEach(read -> rows.put(read.row(), read));
    for (Reads.Guard guard : reads.guards()) {
      guards.computeIfAbsent(guard.row(), _ -> new ArrayList<>()).add(guard);
    }
  }

  boolean hasBorrowed() {
    return borrowed;
  }

  @Override
  public Value cell(RowRef row, int cell) {
    Reads.Local seen = rows.get(row);
    if (seen != null && Cells.has(seen.mask(), cell)) {
      return seen.values().get(cell);
    }
    borrowed = true;
    Value value = others.cell(row, cell);
    for (Reads.Guard guard : guardsOn(row)) {
      if (guard.cell() == cell && guard.held() != (value.count() >= guard.floor())) {
        throw new Unknown();
      }
    }
    return value;
  }

  @Override
  public boolean atLeast(RowRef row, int cell, long floor) {
    Reads.Guard seen =
        new Reads(List.of(), guardsOn(row), List.of(), List.of()).guardImplying(row, cell, floor);
    return seen != null ? seen.held() : cell(row, cell).count() >= floor;
  }

  private List<Reads.Guard> guardsOn(RowRef row) {
    return guards.getOrDefault(row, List.of());
  }

  @Override
  public List<String> keys(int table, String from, String to, int limit) {
    return scan(table, from, to, limit, _ -> to);
  }

  @Override
  public List<String> scan(
      int table, String from, String to, int limit, Function<List<String>, String> end) {
    List<String> seen = reads.scanned(table, from, to, limit, end);
    if (seen == null) {
      throw new Unknown();
    }
    return seen;
  }

  @Override
  public Position readPoint(int partition, RowRef row) {
    return others.readPoint(partition, row);
  }

  @Override
  public Value remote(int partition, RowRef row, Position point, int cell) {
    Value seen = reads.lookedUp(partition, row, cell);
    borrowed |= seen == null;
    return seen != null ? seen : others.remote(partition, row, point, cell);
  }

  /** A number that the run did not take is not issued. Any will do, as with a cell. */
  @Override
  public long serial(String sequence, String name) {
    Run.Serial taken = run.serial(sequence, name);
    borrowed |= taken == null;
    return taken != null ? taken.number() : 1;
  }
}
