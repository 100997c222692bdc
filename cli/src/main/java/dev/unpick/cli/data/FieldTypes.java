package dev.unpick.cli.data;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.unpick.client.wire.Schema;
import dev.unpick.model.FlagWords;
import dev.unpick.model.Limits;
import dev.unpick.model.NumberStyle;
import dev.unpick.sdk.Field;
import dev.unpick.terminal.Words;
import java.math.BigDecimal;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Turns what people type into values of a table's fields, or says why it cannot. */
public final class FieldTypes {
  private final Schema.Table table;
  private final Map<String, Field.Type> types = new LinkedHashMap<>();

  /** The text is not a plain number, though it may be one in another {@link NumberStyle}. */
  public static final class NotANumber extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    private NotANumber(String message) {
      super(message);
    }
  }

  public FieldTypes(Schema.Table table) {
    this.table = table;
    table
        .fields()
        .forEach(
            field ->
                types.put(field.name(), Field.Type.valueOf(field.type().toUpperCase(Locale.ROOT))));
  }

  public String table() {
    return table.name();
  }

  public List<String> names() {
    return List.copyOf(types.keySet());
  }

  public Field.Type of(String field) {
    Field.Type type = types.get(field);
    if (type == null) {
      throw new IllegalArgumentException(
          "%s has no field %s. It has: %s"
              .formatted(table.name(), field, String.join(", ", names())));
    }
    return type;
  }

  public JsonNode fromText(String field, String text, NumberStyle style) {
    return switch (of(field)) {
      case TEXT -> TextNode.valueOf(limited(field, text));
      case BYTES -> bytes(field, limited(field, text).strip());
      case FLAG -> flag(field, text);
      case INTEGER, COUNTER, DECIMAL ->
          number(
              field,
              style
                  .parse(text.strip())
                  .orElseThrow(() -> new NotANumber(mismatch(field, text, "a plain number"))));
    };
  }

  /** A string is read as typed text, since some tools write every value as one. */
  public JsonNode fromJson(String field, JsonNode value, NumberStyle style) {
    Field.Type type = of(field);
    if (value.isTextual()) {
      return fromText(field, value.textValue(), style);
    }
    boolean numeric =
        type == Field.Type.INTEGER || type == Field.Type.COUNTER || type == Field.Type.DECIMAL;
    if (numeric && value.isNumber()) {
      return number(field, value.decimalValue());
    }
    if ((value.isNull() && type != Field.Type.COUNTER)
        || (value.isBoolean() && type == Field.Type.FLAG)) {
      return value;
    }
    throw new IllegalArgumentException(
        "%s has the type %s, and cannot hold %s"
            .formatted(field, type.name().toLowerCase(Locale.ROOT), Words.value(value)));
  }

  private JsonNode number(String field, BigDecimal number) {
    if (of(field) == Field.Type.DECIMAL) {
      // A file has 1E+100 in full.
      boolean isSpeltOut = number.scale() == 0 && Limits.isTooLong(number);
      BigDecimal decimal = isSpeltOut ? number.stripTrailingZeros() : number;
      if (Limits.isTooLong(decimal)) {
        throw new IllegalArgumentException(
            mismatch(field, number.toString(), "within " + Limits.DECIMAL_DIGITS + " digits"));
      }
      return DecimalNode.valueOf(decimal);
    }
    try {
      long whole = number.longValueExact();
      if (of(field) == Field.Type.COUNTER && (whole > Limits.COUNTER || whole < -Limits.COUNTER)) {
        throw new IllegalArgumentException(
            mismatch(field, number.toString(), "between -10^18 and 10^18"));
      }
      return LongNode.valueOf(whole);
    } catch (ArithmeticException e) {
      throw new IllegalArgumentException(
          mismatch(field, number.toString(), "a whole number of 64 bits"), e);
    }
  }

  public static JsonNode flag(String field, String text) {
    return BooleanNode.valueOf(
        FlagWords.parse(text)
            .orElseThrow(
                () -> new IllegalArgumentException(mismatch(field, text, "true or false"))));
  }

  private static JsonNode bytes(String field, String text) {
    try {
      // PostgreSQL's form. Base64 has no backslash.
      byte[] bytes =
          text.startsWith("\\x")
              ? HexFormat.of().parseHex(text, 2, text.length())
              : Base64.getDecoder().decode(text);
      return TextNode.valueOf(Base64.getEncoder().encodeToString(bytes));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          mismatch(field, text, "Base64, or \\x and hexadecimal"), e);
    }
  }

  private static String limited(String field, String text) {
    if (text.length() > Limits.VALUE_CHARS) {
      throw new IllegalArgumentException(
          field + " has more than " + Words.count(Limits.VALUE_CHARS, "character"));
    }
    return text;
  }

  private static String mismatch(String field, String text, String expected) {
    return "%s is \"%s\", which is not %s".formatted(field, Words.shorten(text), expected);
  }
}
