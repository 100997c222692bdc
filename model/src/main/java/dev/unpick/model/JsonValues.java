package dev.unpick.model;

import static dev.unpick.model.Value.Missing.ABSENT;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;
import java.util.Base64;
import java.util.Locale;

/** Cells as clients see and send them. */
public final class JsonValues {
  private static final JsonNodeFactory NODES = Json.MAPPER.getNodeFactory();

  private JsonValues() {}

  /** The fields of a mask by name. Absent ones are left out, but a counter is never absent. */
  public static ObjectNode fields(Table table, Cells cells, long mask) {
    ObjectNode fields = NODES.objectNode();
    for (Field<?> field : table.fields()) {
      Value value = cells.get(field.number());
      if (Cells.has(mask, field.number())
          && (!value.equals(ABSENT) || field.type() == Field.Type.COUNTER)) {
        fields.set(field.name(), toJson(field, value));
      }
    }
    return fields;
  }

  /** A field's value as JSON. A counter at 0 is stored as absent, and is a number all the same. */
  public static JsonNode toJson(Field<?> field, Value value) {
    return field.type() == Field.Type.COUNTER ? NODES.numberNode(value.count()) : toJson(value);
  }

  /** A value as JSON, with null for an absent one. Bytes are Base64. */
  public static JsonNode toJson(Value value) {
    return switch (value) {
      case Value.Missing _ -> NODES.nullNode();
      case Value.Flag flag -> NODES.booleanNode(flag.value());
      case Value.Whole whole -> NODES.numberNode(whole.value());
      case Value.Count count -> NODES.numberNode(count.value());
      case Value.Decimal decimal -> NODES.numberNode(decimal.value());
      case Value.Text text -> NODES.textNode(text.value());
      case Value.Binary binary -> NODES.textNode(binary.base64());
    };
  }

  /** Throws an {@link IllegalArgumentException} if the JSON is not of the field's type. */
  public static Value fromJson(Field<?> field, JsonNode json) {
    if (json.isNull() && field.type() != Field.Type.COUNTER) {
      return Value.Missing.NULL;
    }
    boolean whole = isWhole(json);
    Value value =
        switch (field.type()) {
          case TEXT -> json.isTextual() ? new Value.Text(json.textValue()) : null;
          case INTEGER -> whole ? new Value.Whole(json.longValue()) : null;
          case COUNTER -> whole ? Value.ofCount(json.longValue()) : null;
          case DECIMAL -> json.isNumber() ? new Value.Decimal(json.decimalValue()) : null;
          case FLAG -> json.isBoolean() ? new Value.Flag(json.booleanValue()) : null;
          case BYTES -> json.isTextual() ? binary(field, json.textValue()) : null;
        };
    if (value == null) {
      throw new IllegalArgumentException(
          "%s has the type %s, and cannot hold %.60s"
              .formatted(field, field.type().name().toLowerCase(Locale.ROOT), json));
    }
    return value;
  }

  /** As in JSON Schema, 2.0 is whole, unless it is so large that it may have been rounded. */
  private static boolean isWhole(JsonNode json) {
    return json.isIntegralNumber()
        ? json.canConvertToLong()
        : (Math.abs(json.doubleValue()) < 0x1p53 && json.canConvertToExactIntegral());
  }

  private static Value binary(Field<?> field, String base64) {
    try {
      return new Value.Binary(
          Base64.getEncoder().encodeToString(Base64.getDecoder().decode(base64)));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(field + " holds bytes, written as Base64", e);
    }
  }
}
