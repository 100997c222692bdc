package dev.unpick.model.json;

import static dev.unpick.model.json.JsonScanner.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes the values of one plain type, just as Jackson would. Whatever it is not sure of,
 * it declines with {@link JsonScanner.Unexpected}.
 */
interface Binding {
  Object read(JsonScanner in);

  void write(StringBuilder out, Object value);

  /** Text, numbers and truth values. */
  enum Scalar implements Binding {
    TEXT(String.class),
    LONG(Long.class),
    INT(Integer.class),
    FLAG(Boolean.class),
    DECIMAL(BigDecimal.class);

    private final Class<?> type;

    Scalar(Class<?> type) {
      this.type = type;
    }

    @Override
    public Object read(JsonScanner in) {
      return switch (this) {
        case TEXT -> in.string();
        case LONG -> in.whole();
        case INT -> {
          long whole = in.whole();
          require(whole == (int) whole);
          yield (int) whole;
        }
        case FLAG -> in.flag();
        case DECIMAL -> in.decimal();
      };
    }

    @Override
    public void write(StringBuilder out, Object value) {
      require(value.getClass() == type);
      switch (this) {
        case TEXT -> JsonText.quote(out, (String) value);
        case LONG, INT -> out.append(((Number) value).longValue());
        case FLAG, DECIMAL -> out.append(value);
      }
    }
  }

  /** An enum's constants, by name. */
  record Constants(Map<String, Enum<?>> byName) implements Binding {
    @Override
    public Object read(JsonScanner in) {
      return present(byName.get(in.string()));
    }

    @Override
    public void write(StringBuilder out, Object value) {
      require(value instanceof Enum<?> it && it.equals(byName.get(it.name())));
      JsonText.quote(out, ((Enum<?>) value).name());
    }
  }

  /** A list without nulls. */
  record Elements(Binding element) implements Binding {
    @Override
    public Object read(JsonScanner in) {
      var list = new ArrayList<Object>();
      for (in.beginArray(); in.hasElement(); ) {
        list.add(element.read(in));
      }
      return list;
    }

    @Override
    public void write(StringBuilder out, Object value) {
      // A list of a service's own making may have annotations.
      require(value instanceof List && value.getClass().getClassLoader() == null);
      int start = out.append('[').length();
      for (Object one : (List<?>) value) {
        element.write(out.length() == start ? out : out.append(','), present(one));
      }
      out.append(']');
    }
  }

  /** A row's fields: an object whose members are scalars or null. */
  record Fields() implements Binding {
    private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

    @Override
    public Object read(JsonScanner in) {
      ObjectNode fields = NODES.objectNode();
      for (in.beginObject(); in.hasMember(); ) {
        require(fields.replace(in.name(), scalar(in)) == null);
      }
      return fields;
    }

    private static JsonNode scalar(JsonScanner in) {
      if (in.isAtWhole()) {
        long whole = in.whole();
        return whole == (int) whole ? NODES.numberNode((int) whole) : NODES.numberNode(whole);
      }
      return switch (in.peek()) {
        case '"' -> NODES.textNode(in.string());
        case 't', 'f' -> NODES.booleanNode(in.flag());
        default -> in.takeNull() ? NODES.nullNode() : DecimalNode.valueOf(in.decimal());
      };
    }

    @Override
    public void write(StringBuilder out, Object value) {
      require(value.getClass() == ObjectNode.class);
      int start = out.append('{').length();
      for (Map.Entry<String, JsonNode> field : ((ObjectNode) value).properties()) {
        JsonText.quote(out.length() == start ? out : out.append(','), field.getKey()).append(':');
        JsonNode node = field.getValue();
        if (node.isTextual()) {
          JsonText.quote(out, node.textValue());
        } else {
          require(
              node.isIntegralNumber() || node.isBigDecimal() || node.isBoolean() || node.isNull());
          out.append(node.asText());
        }
      }
      out.append('}');
    }
  }

  static Object present(@Nullable Object value) {
    if (value == null) {
      throw new JsonScanner.Unexpected();
    }
    return value;
  }
}
