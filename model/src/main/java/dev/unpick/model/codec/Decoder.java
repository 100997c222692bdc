package dev.unpick.model.codec;

import static dev.unpick.model.Value.Missing.ABSENT;

import dev.unpick.model.Cells;
import dev.unpick.model.Position;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads what {@link Encoder} wrote. Damaged input throws an {@link IllegalArgumentException}. */
public final class Decoder {
  private static final Value FALSE = new Value.Flag(false);

  private final byte[] bytes;
  private int offset;

  public Decoder(byte[] bytes) {
    this(bytes, 0);
  }

  public Decoder(byte[] bytes, int offset) {
    this.bytes = bytes;
    this.offset = offset;
  }

  public Decoder expectFormat(String what, int format) {
    var _ = format(what, format, format);
    return this;
  }

  /** Reads a format number, and refuses one that this release does not know. */
  public int format(String what, int earliest, int latest) {
    long found = number();
    if (found < earliest || found > latest) {
      throw new IllegalArgumentException(
          "This %s has format %d, and this release reads format %d".formatted(what, found, latest));
    }
    return (int) found;
  }

  public boolean hasMore() {
    return offset < bytes.length;
  }

  /** Every length is checked against what is left, so damage cannot cause a huge allocation. */
  private int available(long length) {
    if (length < 0 || length > bytes.length - offset) {
      throw new IllegalArgumentException("The record ends early, at byte " + bytes.length);
    }
    return (int) length;
  }

  public long number() {
    if (offset < bytes.length && bytes[offset] >= 0) {
      return bytes[offset++];
    }
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      available(1);
      byte next = bytes[offset++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  public int count() {
    return (int) number();
  }

  /** A number of bytes or items that follow. */
  public int length() {
    return available(number());
  }

  public long signed() {
    long value = number();
    return (value >>> 1) ^ -(value & 1);
  }

  public long mask() {
    return signed();
  }

  public long fixed() {
    long value = 0;
    for (int i = available(Long.BYTES); i > 0; i--) {
      value = (value << 8) | (bytes[offset++] & 0xFF);
    }
    return value;
  }

  public boolean flag() {
    return number() != 0;
  }

  public <E> E constant(List<E> constants) {
    int index = count();
    if (index < 0 || index >= constants.size()) {
      throw unknown("constant", index);
    }
    return constants.get(index);
  }

  public byte[] bytes() {
    int length = length();
    offset += length;
    return Arrays.copyOfRange(bytes, offset - length, offset);
  }

  public String text() {
    long header = number();
    int length = available(header >>> 1);
    if (length == 0) {
      return "";
    }
    if ((header & 1) == 0) {
      offset += length;
      return new String(bytes, offset - length, length, StandardCharsets.ISO_8859_1);
    }
    var units = new char[length];
    for (int i = 0; i < length; i++) {
      units[i] = (char) number();
    }
    return new String(units);
  }

  public <T> @Nullable T optional(Function<Decoder, T> reader) {
    return flag() ? reader.apply(this) : null;
  }

  public <T> List<T> list(Function<Decoder, T> reader) {
    int size = length();
    // Two classes of list in all, so that the compiler can inline their callers' loops.
    if (size == 0) {
      return List.of();
    }
    var values = new ArrayList<T>(size);
    for (int i = 0; i < size; i++) {
      values.add(reader.apply(this));
    }
    return values;
  }

  public <K extends Comparable<K>, V> Map<K, V> map(
      Function<Decoder, K> keys, Function<Decoder, V> values) {
    var entries = new TreeMap<K, V>();
    for (int left = length(); left > 0; left--) {
      entries.put(keys.apply(this), values.apply(this));
    }
    return entries;
  }

  public Position position() {
    return new Position(number(), count(), text());
  }

  public RowRef row() {
    return new RowRef(count(), text());
  }

  public Cells cells() {
    var values = new Value[length()];
    for (int cell = 0; cell < values.length; cell++) {
      values[cell] = value();
    }
    return Cells.of(values);
  }

  public Value value() {
    int tag = count();
    return switch (tag) {
      case 0 -> ABSENT;
      case 1 -> Value.Missing.NULL;
      case 2 -> FALSE;
      case 3 -> Value.Flag.TRUE;
      case 4 -> new Value.Whole(signed());
      case 5 -> new Value.Count(signed());
      case 6 -> {
        int scale = (int) signed();
        yield new Value.Decimal(new BigDecimal(new BigInteger(bytes()), scale));
      }
      case 7 -> new Value.Text(text());
      case 8 -> new Value.Binary(text());
      default -> throw unknown("value", tag);
    };
  }

  public static IllegalArgumentException unknown(String what, int tag) {
    return new IllegalArgumentException("Unknown kind of " + what + ": " + tag);
  }
}
