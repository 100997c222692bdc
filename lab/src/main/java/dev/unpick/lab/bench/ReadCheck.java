package dev.unpick.lab.bench;

import static dev.unpick.model.Value.Missing.ABSENT;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.lab.bench.RowSample.Place;
import dev.unpick.model.Catalog;
import dev.unpick.model.Cells;
import dev.unpick.model.JsonValues;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.history.Action;
import dev.unpick.model.history.Revised;
import dev.unpick.model.history.Revision;
import dev.unpick.model.history.Run;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Store;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges what clients read during a repair, once the closure is final. A cell is in the closure if
 * some revision changes it otherwise than its action first did. Every other cell must have read
 * exactly as the first runs had left it by the read's clock.
 */
final class ReadCheck {
  private static final int PAGE = 4096;

  /**
   * One answer to a read of a whole row.
   *
   * @param clock its receipt's
   * @param fields null if the row was missing
   */
  record Sighting(Place place, long clock, @Nullable ObjectNode fields) {}

  /** What a write does to a cell: the value that it sets, or the amount that it adds. */
  private record Change(boolean adds, Value value) {}

  private final Catalog catalog;
  private final RowSample rows;
  private final Map<Place, Long> closure = new ConcurrentHashMap<>();
  private final Map<Place, NavigableMap<Long, Cells>> versions = new ConcurrentHashMap<>();

  /** The stores are those of the partitions from 1 on, after the repair. */
  ReadCheck(Catalog catalog, List<? extends Store> stores, RowSample rows) {
    this.catalog = catalog;
    this.rows = rows;
    rows.loaded().forEach((place, cells) -> versions.put(place, new TreeMap<>(Map.of(0L, cells))));
    IntStream.range(0, stores.size())
        .parallel()
        .forEach(
            index -> {
              var archive = new Archive(stores.get(index));
              archive.forEachRevised(revised -> addToClosure(index + 1, revised));
              addLiveVersions(index + 1, archive);
            });
  }

  /** Whether the repair changed any cell of the row. */
  boolean isOfRepairedRow(Sighting read) {
    return closure.getOrDefault(read.place(), 0L) != 0;
  }

  /** What is wrong with a read, if anything is. */
  Optional<String> fault(Sighting read) {
    Place place = read.place();
    Table table = catalog.ofPartition(place.partition()).table(place.row().table());
    Cells right = Objects.requireNonNull(versions.get(place)).floorEntry(read.clock()).getValue();
    long wrong = cells(table, read.fields()).differences(right) & ~closure.getOrDefault(place, 0L);
    return wrong == 0
        ? Optional.empty()
        : Optional.of(
            "wrong_read: %s %s read as %s at %d, but outside the closure it held %s"
                .formatted(
                    table,
                    place.row().key(),
                    read.fields() == null ? "missing" : read.fields(),
                    read.clock(),
                    right.exists() ? JsonValues.fields(table, right, wrong) : "no row"));
  }

  private void addLiveVersions(int partition, Archive archive) {
    for (List<Action> page = archive.actions(rows.lastClock(), PAGE);
        !page.isEmpty();
        page = archive.actions(page.getLast().position().clock(), PAGE)) {
      for (Action action : page) {
        for (Write write : action.run().writes()) {
          NavigableMap<Long, Cells> past = versions.get(new Place(partition, write.row()));
          if (past != null && !write.dormant()) {
            past.put(action.position().clock(), write.applyTo(past.lastEntry().getValue()));
          }
        }
      }
    }
  }

  private void addToClosure(int partition, Revised revised) {
    Run first = revised.action().run();
    Stream.concat(revised.revisions().stream().map(Revision::run), Stream.of(revised.current()))
        .forEach(
            later -> {
              for (Run either : List.of(first, later)) {
                for (Write write : either.writes()) {
                  RowRef row = write.row();
                  var place = new Place(partition, row);
                  if (versions.containsKey(place)) {
                    long cells = differences(first.write(row), later.write(row));
                    closure.merge(place, cells, (one, other) -> one | other);
                  }
                }
              }
            });
  }

  private static long differences(@Nullable Write one, @Nullable Write other) {
    long mask = 0;
    for (int cell = 0; cell < Long.SIZE; cell++) {
      mask |= Objects.equals(change(one, cell), change(other, cell)) ? 0 : Cells.bit(cell);
    }
    return mask;
  }

  /**
   * By value, and not by mask. An insert sets every cell, so a handler that now has to create its
   * row would otherwise bring in the fields that it sets just as it did before.
   */
  private static @Nullable Change change(@Nullable Write write, int cell) {
    if (write == null) {
      return null;
    }
    Value value = write.values().get(cell);
    boolean erases = write.sets(cell) && write.before().get(cell) != ABSENT;
    if (value == ABSENT && !erases) {
      return null;
    }
    return new Change(value instanceof Value.Count && !erases, value);
  }

  private static Cells cells(Table table, @Nullable ObjectNode fields) {
    if (fields == null) {
      return Cells.EMPTY;
    }
    Cells cells = Cells.of(Value.Flag.TRUE);
    for (Field<?> field : table.fields()) {
      JsonNode json = fields.get(field.name());
      if (json != null) {
        cells = cells.with(field.number(), JsonValues.fromJson(field, json));
      }
    }
    return cells;
  }
}
