package dev.unpick.attach.journal;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The text of one row's values, by slot. Null is the database's null. */
public final class Image {
  private @Nullable String[] values;

  private Image(@Nullable String[] values) {
    this.values = values;
  }

  public static Image unknown(int width) {
    @Nullable String[] values = new String[width];
    Arrays.fill(values, Layout.UNKNOWN);
    return new Image(values);
  }

  public int width() {
    return values.length;
  }

  public boolean knows(int slot) {
    return !Layout.UNKNOWN.equals(get(slot));
  }

  public @Nullable String get(int slot) {
    return slot < values.length ? values[slot] : Layout.UNKNOWN;
  }

  public void set(int slot, @Nullable String value) {
    int width = values.length;
    if (slot >= width) {
      values = Arrays.copyOf(values, slot + 1);
      Arrays.fill(values, width, slot, Layout.UNKNOWN);
    }
    values[slot] = value;
  }

  public Image copy() {
    return new Image(values.clone());
  }

  /** A copy that agrees with the same rows, and takes little room. */
  public Image abridged() {
    Image small = copy();
    for (int slot = 0; slot < values.length; slot++) {
      String value = values[slot];
      if (value != null && Values.isLong(value)) {
        small.set(slot, Values.abridged(requireNonNull(Values.brief(value))));
      }
    }
    return small;
  }

  long chars() {
    long chars = 0;
    for (String value : values) {
      chars += value == null ? 0 : value.length();
    }
    return chars;
  }
}
