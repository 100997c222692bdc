package dev.unpick.lab.oracle;

import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Store;
import java.util.HashMap;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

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
  private final List<Rows> rows;
  private final Lookback lookback;

  /** For a replay in serial order, where a row that is not watched is always read as it is now. */
  World(Catalog catalog, Watched watched) {
    this.catalog = catalog;
    this.watched = watched;
    this.rows =
        IntStream.rangeClosed(1, catalog.partitionCount())
            .mapToObj(partition -> new Rows(catalog.ofPartition(partition)))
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
      if (!own.keys(scan.table(), scan.from(), scan.to()).equals(scan.keys())) {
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

  /** The same reads, with what they would see now. */
  Reads now(int partition, Reads reads) {
    Rows own = rows(partition);
    return new Reads(
        reads.rows().stream()
            .map(it -> new Reads.Local(it.row(), it.mask(), own.get(it.row())))
            .toList(),
        reads.guards().stream()
            .map(
                it ->
                    new Reads.Guard(
                        it.row(),
                        it.cell(),
                        it.floor(),
                        own.get(it.row()).get(it.cell()).count() >= it.floor()))
            .toList(),
        reads.scans().stream()
            .map(
                it ->
                    new Reads.Scan(
                        it.table(),
                        it.from(),
                        it.to(),
                        List.copyOf(own.keys(it.table(), it.from(), it.to()))))
            .toList(),
        reads.remotes().stream()
            .map(it -> it.with(it.mask(), at(it.partition(), it.row(), it.point())))
            .toList());
  }

  /** Shows a visitor this world as some reads saw it. Null if they contradict each other. */
  <T> @Nullable T asSeen(int partition, Reads reads, Function<World, T> visitor) {
    Rows own = rows(partition);
    var saved = new HashMap<RowRef, Cells>();
    BiConsumer<RowRef, UnaryOperator<Cells>> change =
        (row, how) -> {
          saved.putIfAbsent(row, own.get(row));
          own.put(row, how.apply(own.get(row)));
        };
    for (Reads.Scan scan : reads.scans()) {
      List.copyOf(own.keys(scan.table(), scan.from(), scan.to()))
          .forEach(
              key ->
                  change.accept(
                      new RowRef(scan.table(), key), row -> row.with(0, Value.Missing.ABSENT)));
      scan.keys()
          .forEach(
              key ->
                  change.accept(
                      new RowRef(scan.table(), key), row -> row.with(0, Value.Flag.TRUE)));
    }
    for (Reads.Guard guard : reads.guards()) {
      long count = own.get(guard.row()).get(guard.cell()).count();
      long then =
          guard.held() ? Math.max(count, guard.floor()) : Math.min(count, guard.floor() - 1);
      change.accept(guard.row(), row -> row.with(guard.cell(), Value.ofCount(then)));
    }
    reads
        .rows()
        .forEach(
            read -> change.accept(read.row(), row -> overlaid(row, read.mask(), read.values())));
    var then =
        new World(
            this,
            (other, row, point) -> {
              Cells cells = at(other, row, point);
              for (Reads.Remote read : reads.remotes()) {
                boolean same =
                    read.partition() == other
                        && read.row().equals(row)
                        && read.point().equals(point);
                cells = same ? overlaid(cells, read.mask(), read.values()) : cells;
              }
              return cells;
            });
    try {
      return then.stillShows(partition, reads) ? visitor.apply(then) : null;
    } finally {
      saved.forEach(own::put);
    }
  }

  private static Cells overlaid(Cells row, long mask, Cells values) {
    Cells result = row;
    for (long rest = mask; rest != 0; rest &= rest - 1) {
      result = result.with(Cells.first(rest), values.get(Cells.first(rest)));
    }
    return result;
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

  void apply(int partition, Position position, Run run) {
    Rows own = rows(partition);
    for (Write write : run.writes()) {
      if (!write.dormant()) {
        Cells cells = after(own.get(write.row()), write);
        own.put(write.row(), cells);
        watched.written(partition, write.row(), position, cells);
      }
    }
    watched.answered(partition, position, run);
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
