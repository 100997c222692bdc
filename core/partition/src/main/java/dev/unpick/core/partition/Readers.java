package dev.unpick.core.partition;

import dev.unpick.core.state.Clock;
import dev.unpick.core.state.Staging;
import dev.unpick.core.state.StateTable;
import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Decoder;
import dev.unpick.model.codec.Encoder;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Tables;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The partitions that may hold reads of this partition's cells, and so are owed notices. Look-ups
 * and asks register for some cells of one row. A receipt can be cited without this partition's
 * knowledge, so whoever cites one registers for its whole table, as every reader did in 0.3.0.
 */
public final class Readers {
  /** A row's last use is kept in periods of about six days, so that it is seldom written again. */
  private static final int PERIOD_SHIFT = 39;

  private static final int LISTED_READERS = 16;

  private final Clock clock;
  private final StateTable<Integer, List<Integer>> byTable;
  private final StateTable<RowRef, OfRow> byRow;

  /** By table, the cells that are watched in any row. */
  private final StateTable<Integer, Long> watched;

  /** What {@link #tables} last found, until a table gains a reader. */
  private @Nullable BitSet readTables;

  private record Reader(int partition, long cells) {}

  /**
   * One row's readers.
   *
   * @param period the last in which a reader was given a value of the row
   * @param more those after the first few
   */
  private record OfRow(long period, List<Reader> readers, ReaderBitmaps more) {
    static final OfRow NONE = new OfRow(0, List.of(), ReaderBitmaps.NONE);

    static final Codec<OfRow> CODEC =
        new Codec<>(
            (out, row) -> {
              out.number(row.period)
                  .list(row.readers, (o, reader) -> o.number(reader.partition).mask(reader.cells));
              row.more.writeLast(out);
            },
            in ->
                new OfRow(
                    in.number(),
                    in.list(i -> new Reader(i.count(), i.mask())),
                    ReaderBitmaps.readLast(in)));

    long cellsOf(int partition) {
      for (Reader reader : readers) {
        if (reader.partition == partition) {
          return reader.cells;
        }
      }
      return more.cellsOf(partition);
    }
  }

  Readers(Staging staging, Clock clock) {
    this.clock = clock;
    byTable =
        staging.table(
            Spaces.META,
            Tables.Meta.READERS_BY_TABLE,
            table -> Keys.of(table.longValue()),
            new Codec<>(
                (out, list) -> out.list(list, (o, partition) -> o.number(partition)),
                in -> in.list(Decoder::count)));
    watched =
        staging.table(
            Spaces.META,
            Tables.Meta.READERS_WATCHED,
            table -> Keys.of(table.longValue()),
            new Codec<>(Encoder::mask, Decoder::mask));
    byRow = staging.table(Spaces.READERS, Keys::of, OfRow.CODEC);
  }

  public void addToTable(int table, int partition) {
    if (!ofTable(table).contains(partition)) {
      var more = new ArrayList<>(ofTable(table));
      more.add(partition);
      byTable.put(table, more);
      readTables = null;
    }
  }

  public void add(RowRef row, long cells, int partition) {
    if (cells == 0 || ofTable(row.table()).contains(partition)) {
      return;
    }
    OfRow known = ofRow(row);
    long had = known.cellsOf(partition);
    if ((cells & ~had) == 0) {
      renew(row, known);
      return;
    }
    var readers = new ArrayList<>(known.readers);
    if (readers.remove(new Reader(partition, had)) || readers.size() < LISTED_READERS) {
      readers.add(new Reader(partition, had | cells));
      put(row, readers, known.more);
    } else {
      put(row, readers, known.more.with(partition, cells));
    }
    if ((cells & ~watchedIn(row.table())) != 0) {
      watched.put(row.table(), cells | watchedIn(row.table()));
      readTables = null;
    }
  }

  /**
   * Those who must be told that a cell has changed. Any of their replays may then use its value
   * without asking, so this counts as a use of the row.
   */
  public List<Integer> toTell(RowRef row, int cell) {
    List<Integer> whole = ofTable(row.table());
    OfRow known = Cells.has(watchedIn(row.table()), cell) ? ofRow(row) : OfRow.NONE;
    if (known.readers.isEmpty()) {
      return whole;
    }
    renew(row, known);
    var all = new ArrayList<>(whole);
    for (Reader reader : known.readers) {
      if (Cells.has(reader.cells, cell) && !whole.contains(reader.partition)) {
        all.add(reader.partition);
      }
    }
    known.more.of(Cells.bit(cell)).filter(reader -> !whole.contains(reader)).forEach(all::add);
    return all;
  }

  /** Those who may have read any of some cells. */
  public List<Integer> of(RowRef row, long cells) {
    OfRow known = (watchedIn(row.table()) & cells) == 0 ? OfRow.NONE : ofRow(row);
    Stream<Integer> listed =
        known.readers.stream().filter(it -> (it.cells & cells) != 0).map(Reader::partition);
    return Stream.concat(ofTable(row.table()).stream(), Stream.concat(listed, known.more.of(cells)))
        .distinct()
        .toList();
  }

  /** Whether any row of a table has a reader. */
  public boolean isRead(int table) {
    return !ofTable(table).isEmpty() || watchedIn(table) != 0;
  }

  /** Which of the first tables have any. The result must not be changed. */
  public BitSet tables(int count) {
    if (readTables == null) {
      readTables = new BitSet();
      for (int table = 0; table < count; table++) {
        readTables.set(table, isRead(table));
      }
    }
    return readTables;
  }

  /**
   * Forgets the readers of those of a number of rows that only expired history used. Returns where
   * to go on from, or null at the end.
   */
  public byte @Nullable [] sweep(byte[] from, int limit, long expiredBefore) {
    return byRow.visitPage(
        from,
        null,
        limit,
        found -> {
          // A value may be used a little after its period, so the next must have expired too.
          if (found.value().period + 1 < expiredBefore >> PERIOD_SHIFT) {
            byRow.put(Keys.row(found.key()), null);
          }
        });
  }

  /** The expiry at which a sweep forgets a row that was last used at a clock value. */
  public static long keptUntil(long clock) {
    return ((clock >> PERIOD_SHIFT) + 2) << PERIOD_SHIFT;
  }

  private void renew(RowRef row, OfRow known) {
    if (known.period < period()) {
      put(row, known.readers, known.more);
    }
  }

  private void put(RowRef row, List<Reader> readers, ReaderBitmaps more) {
    byRow.put(row, new OfRow(period(), readers, more));
  }

  private long period() {
    return clock.read() >> PERIOD_SHIFT;
  }

  private List<Integer> ofTable(int table) {
    return Objects.requireNonNullElse(byTable.get(table), List.of());
  }

  private OfRow ofRow(RowRef row) {
    return Objects.requireNonNullElse(byRow.read(row), OfRow.NONE);
  }

  private long watchedIn(int table) {
    return Objects.requireNonNullElse(watched.get(table), 0L);
  }
}
