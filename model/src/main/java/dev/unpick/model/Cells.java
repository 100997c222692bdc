package dev.unpick.model;

import static dev.unpick.model.Value.Missing.ABSENT;

import java.util.Arrays;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Immutable values by cell number. Cell 0 says whether the row exists, and cell n is field n. A set
 * of cells is a {@code long} mask, with bit n for cell n.
 */
public final class Cells {
  public static final long EXISTENCE = 1;
  public static final long ALL = -1;
  public static final Cells EMPTY = new Cells(new Value[0]);

  private final Value[] values;

  private final @Nullable Supplier<Cells> loader;

  private Cells(Value[] values) {
    this(values, null);
  }

  private Cells(Value[] values, @Nullable Supplier<Cells> loader) {
    this.values = values;
    this.loader = loader;
  }

  /** Cells that are too large to hold, and are loaded again whenever they are used. */
  public static Cells deferred(Supplier<Cells> loader) {
    return new Cells(EMPTY.values, loader);
  }

  /** The same, in memory. */
  public Cells loaded() {
    return loader == null ? this : loader.get();
  }

  private Value[] values() {
    return loader == null ? values : loader.get().values;
  }

  /** Takes ownership of the array. */
  public static Cells of(Value... values) {
    int width = values.length;
    while (width > 0 && values[width - 1] == ABSENT) {
      width--;
    }
    return width == 0
        ? EMPTY
        : new Cells(width == values.length ? values : Arrays.copyOf(values, width));
  }

  /**
   * The cells of a mask, each from a function, and all others absent. The mask is not {@link #ALL}.
   */
  public static Cells gather(long mask, IntFunction<Value> source) {
    var values = new Value[Long.SIZE - Long.numberOfLeadingZeros(mask)];
    for (int cell = 0; cell < values.length; cell++) {
      values[cell] = has(mask, cell) ? source.apply(cell) : ABSENT;
    }
    return of(values);
  }

  public static long bit(int cell) {
    return 1L << cell;
  }

  public static boolean has(long mask, int cell) {
    return ((mask >>> cell) & 1) != 0;
  }

  /** The lowest cell of a mask. Loop with {@code for (long m = mask; m != 0; m &= m - 1)}. */
  public static int first(long mask) {
    return Long.numberOfTrailingZeros(mask);
  }

  /** The mask of the cells below a width. */
  public static long below(int width) {
    return width >= Long.SIZE ? ALL : bit(width) - 1;
  }

  public Value get(int cell) {
    Value[] all = values();
    return cell < all.length ? all[cell] : ABSENT;
  }

  /** One more than the highest cell that is not absent. */
  public int width() {
    return values().length;
  }

  /** The length of its texts and bytes, beside which other values are small. */
  public long chars() {
    long chars = 0;
    for (Value value : values()) {
      chars += value.chars();
    }
    return chars;
  }

  public boolean exists() {
    return get(0).equals(Value.Flag.TRUE);
  }

  public Cells with(int cell, Value value) {
    Value[] all = values();
    var copy = Arrays.copyOf(all, Math.max(all.length, cell + 1));
    Arrays.fill(copy, all.length, copy.length, ABSENT);
    copy[cell] = value;
    return of(copy);
  }

  public Cells only(long mask) {
    return (below(width()) & ~mask) == 0 ? this : gather(mask & below(width()), this::get);
  }

  /** The mask of the cells in which the two differ. */
  public long differences(Cells other) {
    long mask = 0;
    for (int cell = Math.max(width(), other.width()) - 1; cell >= 0; cell--) {
      mask |= get(cell).equals(other.get(cell)) ? 0 : bit(cell);
    }
    return mask;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Cells cells && Arrays.equals(values(), cells.values());
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(values());
  }

  @Override
  public String toString() {
    return Arrays.toString(values());
  }
}
