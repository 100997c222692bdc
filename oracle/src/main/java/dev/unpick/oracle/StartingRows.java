package dev.unpick.oracle;

import dev.unpick.model.Cells;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.model.codec.Codec;
import dev.unpick.model.codec.Keys;
import dev.unpick.model.history.Write;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.store.Store;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/**
 * Works out one partition's rows as they were where its history now starts, by taking that history
 * back out of the stored rows. A cell had what its first set replaced, or else what is stored, less
 * the adds until then. So an error in a stored cell that nothing sets goes into the result.
 */
final class StartingRows {
  /** The cells of the mask have their starting values, and the others the sums of their adds. */
  private record Undone(long known, Cells cells) {
    static final Undone NOTHING = new Undone(0, Cells.EMPTY);
    static final Undone PASSED_ON = new Undone(Cells.ALL, Cells.EMPTY);
    static final Codec<Undone> CODEC =
        new Codec<>(
            (out, it) -> out.mask(it.known).cells(it.cells),
            in -> new Undone(in.mask(), in.cells()));

    /** The same, given what some cells hold after the adds so far. */
    Undone having(long mask, Cells held) {
      long learned = mask & ~known;
      return new Undone(
          known | mask,
          changed(learned, held, cell -> less(held.get(cell), cells.get(cell).count())));
    }

    Undone plus(Write write) {
      Cells deltas = write.values();
      Cells sums =
          changed(
              write.adds() & ~known,
              deltas,
              cell -> Value.ofCount(cells.get(cell).count() + deltas.get(cell).count()));
      return new Undone(known, sums).having(write.setMask(), write.before());
    }

    private Cells changed(long mask, Cells source, IntFunction<Value> values) {
      return mask == 0
          ? cells
          : Cells.gather(
              Cells.below(Math.max(cells.width(), source.width())),
              cell -> Cells.has(mask, cell) ? values.apply(cell) : cells.get(cell));
    }

    private static Value less(Value value, long added) {
      return added == 0 ? value : Value.ofCount(value.count() - added);
    }
  }

  private final SpillMap rows;

  private StartingRows(SpillMap rows) {
    this.rows = rows;
  }

  static void forEach(
      Histories histories, int partition, Scratch scratch, BiConsumer<RowRef, Cells> visitor) {
    var starting =
        new StartingRows(new SpillMap(scratch, scratch.pastBytes() / histories.partitions()));
    histories.forEach(partition, entry -> entry.current().writes().forEach(starting::undo));
    starting.finish(
        histories.stores().get(partition - 1),
        (key, cells) -> {
          if (cells.width() > 0) {
            visitor.accept(Keys.row(key), cells);
          }
        });
  }

  private void undo(Write write) {
    byte[] key = Keys.of(write.row());
    Undone row = get(key);
    if (!write.dormant() && ((write.setMask() | write.addMask()) & ~row.known) != 0) {
      rows.put(key, Undone.CODEC.encode(row.plus(write)));
    }
  }

  private void finish(Store store, BiConsumer<byte[], Cells> visitor) {
    store.forEach(
        Spaces.ROWS,
        stored -> {
          Undone row = get(stored.key());
          visitor.accept(
              stored.key(), row.having(Cells.ALL, Codec.CELLS.decode(stored.value())).cells);
          if (!row.equals(Undone.NOTHING)) {
            rows.put(stored.key(), Undone.CODEC.encode(Undone.PASSED_ON));
          }
        });
    rows.forEach(
        (key, gone) ->
            visitor.accept(key, Undone.CODEC.decode(gone).having(Cells.ALL, Cells.EMPTY).cells));
  }

  private Undone get(byte[] key) {
    byte[] value = rows.get(key);
    return value == null ? Undone.NOTHING : Undone.CODEC.decode(value);
  }
}
