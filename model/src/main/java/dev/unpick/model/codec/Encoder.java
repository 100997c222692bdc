package dev.unpick.model.codec;

import static dev.unpick.model.Value.Missing.ABSENT;

import dev.unpick.model.Cells;
import dev.unpick.model.Hashes;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import java.util.Arrays;
import java.util.Collection;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Appends the primitives that {@link Decoder} reads. Numbers are little-endian base 128. */
public final class Encoder {
  private static final int USUAL_BYTES = 64;
  private static final int MOST_KEPT_BYTES = 2 << 20;

  private byte[] bytes;
  private int size;

  public Encoder() {
    this(USUAL_BYTES);
  }

  public Encoder(int expectedBytes) {
    bytes = new byte[expectedBytes];
  }

  /** Starts again, keeping the buffer unless one large value has stretched it. */
  public Encoder clear() {
    if (bytes.length > MOST_KEPT_BYTES) {
      bytes = new byte[USUAL_BYTES];
    }
    size = 0;
    return this;
  }

  public int size() {
    return size;
  }

  public byte[] toBytes() {
    return Arrays.copyOf(bytes, size);
  }

  public long hash(long seed) {
    return Hashes.of(seed, bytes, size);
  }

  /** Makes room at once, where growing step by step would copy much. */
  public void reserve(int more) {
    if (size + more > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(bytes.length * 2, size + more));
    }
  }

  public Encoder number(long value) {
    if (value >>> 7 == 0 && size < bytes.length) {
      bytes[size++] = (byte) value;
      return this;
    }
    reserve(10);
    long rest = value;
    while ((rest & ~0x7FL) != 0) {
      bytes[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    bytes[size++] = (byte) rest;
    return this;
  }

  public Encoder count(int value) {
    return number(value);
  }

  public Encoder signed(long value) {
    return number((value << 1) ^ (value >> 63));
  }

  /** Short both for a few low cells and for all of them. */
  public Encoder mask(long mask) {
    return signed(mask);
  }

  public Encoder fixed(long value) {
    reserve(Long.BYTES);
    for (int shift = 56; shift >= 0; shift -= 8) {
      bytes[size++] = (byte) (value >>> shift);
    }
    return this;
  }

  public Encoder flag(boolean value) {
    return number(value ? 1 : 0);
  }

  @SuppressWarnings("EnumOrdinal") // Stored enums only ever gain constants at the end.
  public Encoder constant(Enum<?> value) {
    return number(value.ordinal());
  }

  public Encoder bytes(byte[] value) {
    return number(value.length).append(value);
  }

  /** What has been encoded before, with no length before it. */
  public Encoder append(byte[] encoded) {
    return append(encoded, encoded.length);
  }

  /** What another has written, with no length before it. */
  public Encoder append(Encoder other) {
    return append(other.bytes, other.size);
  }

  private Encoder append(byte[] encoded, int length) {
    reserve(length);
    System.arraycopy(encoded, 0, bytes, size, length);
    size += length;
    return this;
  }

  /** ASCII as bytes, and other text as its UTF-16 units, so that even a lone surrogate survives. */
  public Encoder text(String value) {
    int start = size;
    int length = value.length();
    number((long) length << 1).reserve(length);
    int all = 0;
    for (int i = 0; i < length; i++) {
      char unit = value.charAt(i);
      all |= unit;
      bytes[size + i] = (byte) unit;
    }
    size += length;
    if (all >= 0x80) {
      size = start;
      number(((long) length << 1) | 1);
      for (int i = 0; i < length; i++) {
        number(value.charAt(i));
      }
    }
    return this;
  }

  public <T> Encoder optional(@Nullable T value, BiConsumer<Encoder, T> writer) {
    flag(value != null);
    if (value != null) {
      writer.accept(this, value);
    }
    return this;
  }

  public <T> Encoder list(Collection<T> values, BiConsumer<Encoder, T> writer) {
    if (values.isEmpty()) {
      return number(0);
    }
    number(values.size());
    for (T value : values) {
      writer.accept(this, value);
    }
    return this;
  }

  public <K, V> Encoder map(
      Map<K, V> entries, BiConsumer<Encoder, K> keys, BiConsumer<Encoder, V> values) {
    number(entries.size());
    entries.forEach(
        (key, value) -> {
          keys.accept(this, key);
          values.accept(this, value);
        });
    return this;
  }

  public Encoder position(Position position) {
    return number(position.clock()).number(position.issuer()).text(position.suffix());
  }

  public Encoder row(RowRef row) {
    return number(row.table()).text(row.key());
  }

  public Encoder cells(Cells cells) {
    number(cells.width());
    for (int cell = 0; cell < cells.width(); cell++) {
      value(cells.get(cell));
    }
    return this;
  }

  public Encoder value(Value value) {
    return switch (value) {
      case Value.Missing missing -> number(missing == ABSENT ? 0 : 1);
      case Value.Flag flag -> number(flag.value() ? 3 : 2);
      case Value.Whole whole -> number(4).signed(whole.value());
      case Value.Count count -> number(5).signed(count.value());
      case Value.Decimal decimal ->
          number(6)
              .signed(decimal.value().scale())
              .bytes(decimal.value().unscaledValue().toByteArray());
      case Value.Text text -> number(7).text(text.value());
      case Value.Binary binary -> number(8).text(binary.base64());
    };
  }
}
