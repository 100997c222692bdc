package dev.unpick.core.history;

import dev.unpick.core.state.Shelf;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.Timelines;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Spaces;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The live value of every row: the cell-by-cell fold of published history. While a repair
 * publishes, a row that does not exist may for a while keep cells that later actions set.
 */
public final class Rows {
  private static final int PAGE = 64;

  private final Shelf<RowRef, Cells> rows;
  private final Shelf<RowRef, Boolean> graves;
  private final Schema schema;

  public Rows(Staging staging, Schema schema) {
    this.schema = schema;
    rows = staging.shelf(Spaces.ROWS, Keys::of, Codec.CELLS);
    graves = staging.shelf(Spaces.GRAVES, Keys::of, Timelines.NO_VALUE);
  }

  public Cells get(RowRef row) {
    return Objects.requireNonNullElse(rows.read(row), Cells.EMPTY);
  }

  public void put(RowRef row, Cells cells) {
    rows.put(row, cells.width() == 0 ? null : cells);
    if (!cells.exists()) {
      remember(row);
    }
  }

  public void apply(Write write) {
    put(write.row(), write.isWholeRow() ? write.values() : write.applyTo(get(write.row())));
  }

  /** Makes scans of the past consider a key, even if it is not a row now. */
  public void remember(RowRef row) {
    if (schema.isScannable(row.table())) {
      graves.put(row, true);
    }
  }

  /** The first remembered keys after one, or the first of all. */
  List<RowRef> graves(@Nullable RowRef after, int limit) {
    byte[] from =
        after == null ? new byte[0] : Keys.of(new RowRef(after.table(), after.key() + "\0"));
    return graves.scan(from, null, limit).stream().map(grave -> Keys.row(grave.key())).toList();
  }

  void forget(RowRef grave) {
    graves.put(grave, null);
  }

  /** The first keys of existing rows with {@code from <= key < to}. */
  public List<String> keys(int table, String from, String to, int limit) {
    var found = new ArrayList<String>();
    visit(table, from, to, limit, (key, _) -> found.add(key) && found.size() < limit);
    return found;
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

  /** The first keys in a range that pass a test, among all that ever were or may be rows. */
  public List<String> pastKeys(
      int table, String from, String to, int limit, Predicate<RowRef> exists) {
    var found = new ArrayList<String>();
    byte[] end = Keys.of(new RowRef(table, to));
    int page = Math.max(limit, PAGE);
    for (String start = from; ; ) {
      byte[] begin = Keys.of(new RowRef(table, start));
      var candidates = new TreeSet<String>();
      rows.visit(
          begin,
          end,
          page,
          row -> candidates.add(Keys.row(row.key()).key()) && candidates.size() < page);
      graves.scan(begin, end, page).forEach(grave -> candidates.add(Keys.row(grave.key()).key()));
      // Past a full page, the other list may have keys that were not fetched.
      for (int taken = 0; taken < page; taken++) {
        String key = candidates.pollFirst();
        if (key == null) {
          return found;
        }
        if (exists.test(new RowRef(table, key)) && found.add(key) && found.size() == limit) {
          return found;
        }
        start = key + "\0";
      }
    }
  }
}
