package dev.unpick.model.attach;

import static java.util.Objects.requireNonNullElse;

import dev.unpick.model.Cells;
import dev.unpick.model.Limits;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One table for all of a database's rows. A row takes a page for each 30 slots, and a slot a text
 * and a counter. An exact number is in the counter, so that adds commute, and whatever does not fit
 * there is in the text.
 */
public final class CellTable {
  private static final int SLOTS = 30;

  /** PostgreSQL's limit, which counts dropped ones too. */
  private static final int MOST_COLUMNS = 1600;

  private static final int KNOWN = 1;
  public static final int PRESENT = 2;
  private static final int FIRST = 3;

  /** The cells that stand for nothing in the database. */
  public static final long OWN = Cells.EXISTENCE | Cells.bit(KNOWN);

  /** Far enough below a counter's limit that a sum of adds seldom has to move to the text. */
  private static final int COUNTED_DIGITS = 15;

  final Table table;

  /** A bit for each slot that a baseline has filled. */
  private final Field<Long> known;

  /** Only in a row's first page. */
  private final Field<Boolean> present;

  private final List<Field<String>> texts = new ArrayList<>();
  private final List<Field<Long>> counters = new ArrayList<>();

  /** One row of this table. */
  public record Page(RowName row, int number) {
    public static Page of(RowName row, int slot) {
      return new Page(row, slot / SLOTS);
    }

    public static Page parse(String key) {
      String[] parts = key.split("/", 4);
      return new Page(
          new RowName(Long.parseLong(parts[1], Character.MAX_RADIX), parts[3]),
          Integer.parseInt(parts[2]));
    }

    public RowRef ref() {
      String table = Long.toString(row.table(), Character.MAX_RADIX);
      return new RowRef(
          Attached.CELLS, Attached.KEY + "/" + table + "/" + number + "/" + row.key());
    }

    /** Every page that its row can have. */
    public Stream<RowRef> all() {
      return IntStream.rangeClosed(0, MOST_COLUMNS / SLOTS).mapToObj(it -> new Page(row, it).ref());
    }

    public int slotOf(int cell) {
      return number * SLOTS + (cell - FIRST) / 2;
    }
  }

  CellTable(String service) {
    table = Table.of(service, "unpick-cells").handlersOnly();
    known = table.integer("known");
    present = table.flag("present");
    for (int slot = 0; slot < SLOTS; slot++) {
      texts.add(table.text("text" + slot));
      counters.add(table.counter("number" + slot));
    }
  }

  /** The two cells of a slot, in its page. */
  public static long maskOf(int slot) {
    return 3L << (FIRST + 2 * (slot % SLOTS));
  }

  public static boolean isText(int cell) {
    return cell >= FIRST && (cell - FIRST) % 2 == 0;
  }

  public static boolean isKnown(Cells page, int slot) {
    return page.get(KNOWN) instanceof Value.Whole(long bits) && Cells.has(bits, slot % SLOTS);
  }

  /** Takes a row's first page. */
  public static boolean isPresent(Cells page) {
    return page.get(PRESENT) instanceof Value.Flag(boolean is) && is;
  }

  /** As {@link Slot#get} would give it. */
  public static @Nullable String valueOf(Cells page, Shape.Column column) {
    int text = FIRST + 2 * (column.slot() % SLOTS);
    String held = page.get(text) instanceof Value.Text(String value) ? value : null;
    int scale = requireNonNullElse(column.scale(), CellChange.ANY_SCALE);
    return scale < 0
        ? held
        : joined(
            !page.get(text).equals(Value.Missing.ABSENT), held, page.get(text + 1).count(), scale);
  }

  private static @Nullable String joined(
      boolean hasText, @Nullable String text, long units, int scale) {
    BigDecimal counted = BigDecimal.valueOf(units, scale);
    return hasText
        ? CellChange.withPlaces(CellChange.plus(text, counted), scale)
        : counted.toPlainString();
  }

  /** Fills in what a change found, for the cells of which nothing is known yet. */
  void learn(Context context, RowChange change) {
    Row first = page(context, change.row(), 0);
    if (!first.exists()) {
      first.insert().set(present, change.op().foundRow());
    }
    for (CellChange cell : change.cells()) {
      Row page = cell.slot() < SLOTS ? first : page(context, change.row(), cell.slot()).upsert();
      long bits = page.find(known).orElse(0L);
      if (!Cells.has(bits, cell.slot() % SLOTS)) {
        page.set(known, bits | Cells.bit(cell.slot() % SLOTS));
        if (change.op().foundRow()) {
          new Slot(page, cell.place()).set(cell.before());
        }
      }
    }
  }

  private Row page(Context context, RowName row, int slot) {
    return context.row(table, Page.of(row, slot).ref().key());
  }

  /** A database's row as it should be. */
  final class RightRow {
    private final Context context;
    private final RowName row;
    private final Row first;

    RightRow(Context context, RowName row) {
      this.context = context;
      this.row = row;
      first = page(context, row, 0);
    }

    boolean isPresent() {
      return first.get(present);
    }

    void setPresent(boolean is) {
      first.set(present, is);
    }

    Slot slot(Shape.Column cell) {
      return new Slot(cell.slot() < SLOTS ? first : page(context, row, cell.slot()), cell);
    }
  }

  /** One of its cells. */
  final class Slot {
    private final Row page;
    private final int place;
    private final Field<String> text;
    private final Field<Long> counter;

    /** Below 0 if the counter is not used. */
    private final int scale;

    private Slot(Row page, Shape.Column cell) {
      this.page = page;
      place = cell.slot() % SLOTS;
      text = texts.get(place);
      counter = counters.get(place);
      scale = requireNonNullElse(cell.scale(), CellChange.ANY_SCALE);
    }

    @Nullable String get() {
      String held = page.find(text).orElse(null);
      return scale < 0 ? held : joined(page.has(text), held, page.get(counter), scale);
    }

    /**
     * False if no baseline has filled it, as in a row that was deleted before it had the column.
     */
    boolean isKnown() {
      return Cells.has(page.find(known).orElse(0L), place);
    }

    void set(@Nullable String value) {
      Long units = scale < 0 ? null : units(CellChange.number(value));
      clear();
      if (units == null) {
        page.set(text, value);
      } else {
        page.set(counter, units);
      }
    }

    void clear() {
      if (page.has(text)) {
        page.clear(text);
      }
      if (scale >= 0 && page.get(counter) != 0) {
        page.set(counter, 0L);
      }
    }

    void add(BigDecimal amount) {
      Long units = scale < 0 ? null : units(amount);
      if (units == null || !hasRoomFor(units)) {
        set(CellChange.plus(get(), amount));
      } else {
        page.add(counter, units);
      }
    }

    private boolean hasRoomFor(long units) {
      if (Math.abs(units) <= Limits.UNCHECKED_ADD) {
        return true;
      }
      return units > 0
          ? !page.atLeast(counter, Limits.COUNTER - units + 1)
          : page.atLeast(counter, -Limits.COUNTER - units);
    }

    /** It does not read the counter, so adds still commute. */
    boolean isNull() {
      return page.find(text).isEmpty() && (scale < 0 || page.has(text));
    }

    private @Nullable Long units(@Nullable BigDecimal number) {
      BigDecimal units = number == null ? null : number.movePointRight(scale);
      return units == null || units.scale() > 0 || units.precision() > COUNTED_DIGITS
          ? null
          : units.longValueExact();
    }
  }
}
