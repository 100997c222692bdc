package dev.unpick.lab.oracle;

import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Reads;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Every partition's state as far as the replay has come, and the past of the watched rows. */
final class World {
  private record Version(Position written, Cells cells) {}

  private final Catalog catalog;
  private final Watched watched;
  private final List<Rows> rows = new ArrayList<>();
  private final List<Map<RowRef, List<Version>>> pasts = new ArrayList<>();

  World(Catalog catalog, Watched watched) {
    this.catalog = catalog;
    this.watched = watched;
    for (int partition = 1; partition <= catalog.partitionCount(); partition++) {
      rows.add(new Rows(catalog.ofPartition(partition)));
      pasts.add(new HashMap<>());
    }
  }

  Catalog catalog() {
    return catalog;
  }

  Rows rows(int partition) {
    return rows.get(partition - 1);
  }

  /** A row after all the writes before a point. For a row that is not watched, that is now. */
  Cells at(int partition, RowRef row, Position point) {
    List<Version> versions = pasts.get(partition - 1).get(row);
    if (versions == null) {
      return rows(partition).get(row);
    }
    int low = 0;
    int high = versions.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (versions.get(middle).written.isBefore(point)) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low == 0 ? Cells.EMPTY : versions.get(low - 1).cells;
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
      if (!remote.cited() && !stillShows(remote)) {
        return false;
      }
    }
    return true;
  }

  boolean stillShows(List<Reads.Remote> citations) {
    for (Reads.Remote citation : citations) {
      if (!stillShows(citation)) {
        return false;
      }
    }
    return true;
  }

  private boolean stillShows(Reads.Remote read) {
    return agree(at(read.partition(), read.row(), read.point()), read.values(), read.mask());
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
        if (watched.hasRow(partition, write.row())) {
          remember(partition, write.row(), new Version(position, cells));
        }
      }
    }
    if (watched.hasAnswer(position)) {
      remember(partition, RowRef.answerOf(position), new Version(position, run.answerCells()));
    }
  }

  private void remember(int partition, RowRef row, Version version) {
    pasts.get(partition - 1).computeIfAbsent(row, _ -> new ArrayList<>(2)).add(version);
  }

  private static Cells after(Cells old, Write write) {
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
