package dev.unpick.model;

import dev.unpick.sdk.Field;
import java.math.BigDecimal;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** What a cell holds. Two values are equal only if they are stored as the same bytes. */
public sealed interface Value {
  /** A field that was never set, and one that was set to null. */
  enum Missing implements Value {
    ABSENT,
    NULL
  }

  record Flag(boolean value) implements Value {
    /** Cell 0 of a row that exists. */
    public static final Flag TRUE = new Flag(true);
  }

  record Whole(long value) implements Value {}

  /** A counter that is not zero. Zero is absent, so that taking an add back leaves no trace. */
  record Count(long value) implements Value {}

  record Decimal(BigDecimal value) implements Value {}

  record Text(String value) implements Value {}

  record Binary(String base64) implements Value {}

  static Value ofCount(long count) {
    return count == 0 ? Missing.ABSENT : new Count(count);
  }

  default long count() {
    return this instanceof Count count ? count.value : 0;
  }

  /** The length of a text, or of bytes as base64. Other values are small, and count 0. */
  default int chars() {
    if (this instanceof Text(String text)) {
      return text.length();
    }
    return this instanceof Binary(String base64) ? base64.length() : 0;
  }

  /** The length in UTF-8 of a text, or of bytes as base64. Other values are small, and count 0. */
  default int textBytes() {
    if (!(this instanceof Text(String text))) {
      return chars();
    }
    int bytes = text.length();
    for (int i = 0; i < text.length(); i++) {
      char unit = text.charAt(i);
      if (unit >= 0x80) {
        bytes += unit < 0x800 || Character.isSurrogate(unit) ? 1 : 2;
      }
    }
    return bytes;
  }

  /** This counter after an add. */
  default Value plus(long delta) {
    return delta == 0 ? this : ofCount(count() + delta);
  }

  /** The stored form of what a handler sets. */
  static <T> Value of(Field<T> field, @Nullable T value) {
    if (value == null) {
      return field.type() == Field.Type.COUNTER ? Missing.ABSENT : Missing.NULL;
    }
    return switch (field.type()) {
      case TEXT -> new Text((String) value);
      case INTEGER -> new Whole((Long) value);
      case DECIMAL -> new Decimal((BigDecimal) value);
      case FLAG -> new Flag((Boolean) value);
      case BYTES -> new Binary(Base64.getEncoder().encodeToString((byte[]) value));
      case COUNTER -> ofCount((Long) value);
    };
  }

  /** What a handler reads from this cell of an existing row. */
  @SuppressWarnings("unchecked") // A field's type decides both T and the kind of its values.
  default <T> @Nullable T as(Field<T> field) {
    return (T)
        switch (this) {
          case Missing _ -> field.type() == Field.Type.COUNTER ? Long.valueOf(0) : null;
          case Flag flag -> flag.value;
          case Whole whole -> whole.value;
          case Count count -> count.value;
          case Decimal decimal -> decimal.value;
          case Text text -> text.value;
          case Binary binary -> Base64.getDecoder().decode(binary.base64);
        };
  }
}
