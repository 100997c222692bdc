package dev.unpick.oracle;

import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Store;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Every partition's state as far as the replay has come, and the past of the watched rows. */
final class World {
  /** How an action sees rows at an earlier point, which may be another partition's. */
  interface Lookback {
    /** A row after all the writes before a point. */
    Cells at(int partition, RowRef row, Position point);

    default boolean stillShows(Reads.Remote read) {
      return agree(at(read.partition(), read.row(), read.point()), read.values(), read.mask());
    }
  }

  private final Catalog catalog;
  private final Watched watched;
  final Erasures erasures;
  private final List<Rows> rows;
  private final Lookback lookback;

  /** For a replay in serial order, where a row that is not watched is always read as it is now. */
  World(Catalog catalog, Watched watched, Erasures erasures, Scratch scratch) {
    this.erasures = erasures;
    this.catalog = catalog;
    this.watched = watched;
    this.rows =
        IntStream.rangeClosed(1, catalog.partitionCount())
            .mapToObj(
                partition ->
                    new Rows(catalog.ofPartition(partition), scratch, catalog.partitionCount()))
            .toList();
    this.lookback =
        (partition, row, point) -> {
          Cells past = watched.at(partition, row, point);
          return past == null ? rows(partition).get(row) : past;
        };
  }

  /** The same world, with another way to look back. */
  World(World shared, Lookback lookback) {
    this.catalog = shared.catalog;
    this.watched = shared.watched;
    this.erasures = shared.erasures;
    this.rows = shared.rows;
    this.lookback = lookback;
  }

  Watched watched() {
    return watched;
  }

  Catalog catalog() {
    return catalog;
  }

  Rows rows(int partition) {
    return rows.get(partition - 1);
  }

  Cells at(int partition, RowRef row, Position point) {
    return lookback.at(partition, row, point);
  }

  /** Whether all that a run saw is so now, leaving its citations aside. */
  boolean stillShows(int partition, Reads reads) {
    Rows own = rows(partition);
    for (Reads.Local local : reads.rows()) {
      if (!agree(own.get(local.row()), local.values(), local.mask())) {
        return false;
      }
    }
    for (Reads.Guard guard : reads.guards()) {
      if ((own.get(guard.row()).get(guard.cell()).count() >= guard.floor()) != guard.held()) {
        return false;
      }
    }
    for (Reads.Scan scan : reads.scans()) {
      if (!own.stillShows(scan)) {
        return false;
      }
    }
    for (Reads.Remote remote : reads.remotes()) {
      if (!remote.cited() && !lookback.stillShows(remote)) {
        return false;
      }
    }
    return true;
  }

  boolean stillShows(List<Reads.Remote> citations) {
    for (Reads.Remote citation : citations) {
      if (!lookback.stillShows(citation)) {
        return false;
      }
    }
    return true;
  }

  static boolean agree(Cells one, Cells other, long mask) {
    for (int cell = Math.max(one.width(), other.width()) - 1; cell >= 0; cell--) {
      if (Cells.has(mask, cell) && !one.get(cell).equals(other.get(cell))) {
        return false;
      }
    }
    return true;
  }

  /** Gives a row the cells that it had before the first action of the replay. */
  void start(int partition, RowRef row, Cells cells) {
    rows(partition).put(row, cells);
    erasures.written(partition, row);
    watched.written(partition, row, Position.START, cells);
  }

  void apply(int partition, Position position, Run run) {
    Rows own = rows(partition);
    for (Write write : run.writes()) {
      if (!write.dormant()) {
        Cells cells = after(own.get(write.row()), write);
        own.put(write.row(), cells);
        erasures.written(partition, write.row());
        watched.written(partition, write.row(), position, cells);
      }
    }
  }

  void answered(int partition, Position position, Supplier<Cells> answer) {
    watched.answered(partition, position, answer);
  }

  /** Compares every row with the stored one. This world is of no further use afterwards. */
  void compareWith(List<Store> stores, Executor readers, Rows.Mismatch mismatch) {
    Feed.onEach(
        stores,
        readers,
        (partition, store) -> rows(partition).compareWith(store, partition, mismatch));
  }

  static Cells after(Cells old, Write write) {
    var values = new Value[Math.max(old.width(), write.values().width())];
    for (int cell = 0; cell < values.length; cell++) {
      if (Cells.has(write.setMask(), cell)) {
        values[cell] = write.values().get(cell);
      } else if (Cells.has(write.addMask(), cell)) {
        values[cell] = Value.ofCount(old.get(cell).count() + write.values().get(cell).count());
      } else {
        values[cell] = old.get(cell);
      }
    }
    return Cells.of(values);
  }
}
