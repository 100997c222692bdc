package dev.unpick.core.history;

import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Cells;
import dev.unpick.model.Quota;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import dev.unpick.model.store.StoreReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** The live value of every row: the cell-by-cell fold of published history. */
public final class Rows {

  private final StateTable<RowRef, Cells> rows;
  private final StateTable<RowRef, Boolean> tombstones;
  private final Schema schema;
  private final EmptyStretches empty = new EmptyStretches();
  private ObjLongConsumer<RowRef> onRepaired = (_, _) -> {};

  public Rows(Staging staging, Schema schema) {
    this.schema = schema;
    rows = staging.table(Spaces.ROWS, Keys::of, Codec.CELLS);
    tombstones = staging.table(Spaces.TOMBSTONES, Keys::of, Timelines.NO_VALUE);
  }

  public Cells get(RowRef row) {
    return Objects.requireNonNullElse(rows.read(row), Cells.EMPTY);
  }

  public void put(RowRef row, Cells cells) {
    rows.put(row, cells.width() == 0 ? null : cells);
    if (!cells.exists()) {
      remember(row);
    } else if (schema.isScannable(row.table())) {
      empty.exists(row);
    }
  }

  /** As {@link #put}, for a value that a repair publishes. */
  public void putRepaired(RowRef row, Cells cells, long repair) {
    put(row, cells);
    onRepaired.accept(row, repair);
  }

  public void onRepaired(ObjLongConsumer<RowRef> listener) {
    onRepaired = listener;
  }

  public void apply(Write write) {
    put(write.row(), write.isWholeRow() ? write.values() : write.applyTo(get(write.row())));
  }

  /** Makes scans of the past consider a key, even if it is not a row now. */
  public void remember(RowRef row) {
    if (schema.isScannable(row.table())) {
      tombstones.put(row, true);
    }
  }

  /** The first remembered keys after one, or the first of all. */
  List<RowRef> tombstones(@Nullable RowRef after, int limit) {
    byte[] from =
        after == null ? new byte[0] : Keys.of(new RowRef(after.table(), after.key() + "\0"));
    return tombstones.scan(from, null, limit).stream()
        .map(tombstone -> Keys.row(tombstone.key()))
        .toList();
  }

  /** The first keys with {@code from <= key < to} that were rows once, and may be again. */
  public List<RowRef> tombstones(int table, String from, String to, int limit) {
    return tombstones
        .scan(Keys.of(new RowRef(table, from)), Keys.of(new RowRef(table, to)), limit)
        .stream()
        .map(tombstone -> Keys.row(tombstone.key()))
        .toList();
  }

  void forget(RowRef tombstone) {
    tombstones.put(tombstone, null);
  }

  /**
   * The first keys of existing rows with {@code from <= key < to}. The bounds are under one
   * partition key.
   */
  public List<String> keys(int table, String from, String to, int limit) {
    var found = new ArrayList<String>();
    String start = empty.skip(table, from);
    if (start.compareTo(to) < 0) {
      visit(table, start, to, limit, (key, _) -> found.add(key) && found.size() < limit);
      empty.found(table, from, found.isEmpty() ? to : found.getFirst());
    }
    return found;
  }

  /**
   * Shows all that is stored under a partition key, also of rows that do not exist. Returns false
   * if the quota was spent first.
   */
  public boolean under(String key, Quota quota, Consumer<RowRef> visitor) {
    for (int table = 0; table < schema.tableCount(); table++) {
      for (List<String> range : List.of(List.of(key, key + "\0"), List.of(key + "/", key + "0"))) {
        rows.visit(
            Keys.of(new RowRef(table, range.getFirst())),
            Keys.of(new RowRef(table, range.getLast())),
            quota.itemsLeft() + 1,
            row -> {
              visitor.accept(Keys.row(row.key()));
              quota.spend(row.key().length + row.value().chars());
              return !quota.isSpent();
            });
        if (quota.isSpent()) {
          return false;
        }
      }
    }
    return true;
  }

  /** Shows the existing rows of a range in order, for as long as the visitor returns true. */
  public void visit(
      int table, String from, String to, int expected, BiPredicate<String, Cells> visitor) {
    rows.visit(
        Keys.of(new RowRef(table, from)),
        Keys.of(new RowRef(table, to)),
        expected,
        row -> !row.value().exists() || visitor.test(Keys.row(row.key()).key(), row.value()));
  }

  /**
   * All the keys up to one, excluded, that are rows or may have been at some position.
   *
   * @param live those of them that are rows now
   */
  public record Candidates(List<String> keys, List<String> live, String until) {}

  /** About a number of them from a key on, as a worker finds them. */
  static Candidates candidates(StoreReader store, int table, String from, String to, int limit) {
    // Tombstones first. They bound the scan of rows, which must pass the marks of deleted ones.
    long batch = store.lastBatch();
    var keys = new ArrayList<String>();
    var live = new ArrayList<String>();
    var start = new RowRef(table, from);
    String until = visitPage(store, Spaces.TOMBSTONES, start, to, limit, (key, _) -> keys.add(key));
    until =
        visitPage(
            store,
            Spaces.ROWS,
            start,
            until,
            limit,
            (key, cells) -> {
              keys.add(key);
              // One that does not exist is stored for as long as it has other cells.
              if (Codec.CELLS.decode(cells).exists()) {
                live.add(key);
              }
            });
    if (store.lastBatch() != batch) {
      // A row may have been deleted between the two scans.
      until = visitPage(store, Spaces.TOMBSTONES, start, until, limit, (key, _) -> keys.add(key));
    }
    return new Candidates(keys, live, until);
  }

  /** Shows a page of a space's keys and values, and returns where that ends. */
  private static String visitPage(
      StoreReader store,
      int space,
      RowRef from,
      String to,
      int limit,
      BiConsumer<String, byte[]> visitor) {
    var quota = Quota.page(limit);
    byte[] end = Keys.of(new RowRef(from.table(), to));
    String last = from.key();
    for (Store.Entry entry : store.scan(space, Keys.of(from), end, quota)) {
      last = Keys.row(entry.key()).key();
      visitor.accept(last, entry.value());
    }
    return quota.isSpent() ? last + "\0" : to;
  }
}
