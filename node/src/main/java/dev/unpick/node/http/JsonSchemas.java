package dev.unpick.node.http;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * The JSON Schema of a record. It asks the one mapper for names and for what is required, so the
 * two cannot disagree. A type that it does not know, or a record inside itself, is left open.
 */
public final class JsonSchemas {
  private static final Map<String, List<Class<?>>> SCALARS =
      Map.of(
          "string",
          List.of(String.class, char.class, Character.class, byte[].class, UUID.class, URI.class),
          "integer",
          List.of(
              int.class,
              Integer.class,
              long.class,
              Long.class,
              short.class,
              Short.class,
              BigInteger.class),
          "number",
          List.of(BigDecimal.class, double.class, Double.class, float.class, Float.class),
          "object",
          List.of(ObjectNode.class),
          "boolean",
          List.of(boolean.class, Boolean.class));

  private JsonSchemas() {}

  static ObjectNode of(Class<?> type) {
    return describe(Json.MAPPER.constructType(type), List.of());
  }

  /** Lets a schema take null too, which many clients send for what they leave out. */
  public static ObjectNode orNull(ObjectNode schema) {
    JsonNode type = schema.get("type");
    if (type != null) {
      schema.putArray("type").add(type).add("null");
    }
    if (schema.get("enum") instanceof ArrayNode values) {
      values.addNull();
    }
    return schema;
  }

  private static ObjectNode describe(JavaType type, List<JavaType> enclosing) {
    ObjectNode schema = Json.MAPPER.createObjectNode();
    for (var scalar : SCALARS.entrySet()) {
      if (scalar.getValue().contains(type.getRawClass())) {
        return schema.put("type", scalar.getKey());
      }
    }
    if (type.isEnumType()) {
      schema.set("enum", Json.MAPPER.valueToTree(type.getRawClass().getEnumConstants()));
    } else if (type.isCollectionLikeType() || type.isArrayType()) {
      schema.put("type", "array").set("items", describe(type.getContentType(), enclosing));
    } else if (type.isMapLikeType()) {
      schema
          .put("type", "object")
          .set("additionalProperties", describe(type.getContentType(), enclosing));
    } else if (type.isRecordType() && !enclosing.contains(type)) {
      var path = new ArrayList<>(enclosing);
      path.add(type);
      return record(Json.MAPPER.getDeserializationConfig().introspect(type), path);
    }
    return schema;
  }

  private static ObjectNode record(BeanDescription record, List<JavaType> path) {
    AnnotatedMember writtenAs = record.findJsonValueAccessor();
    if (writtenAs != null) {
      return describe(writtenAs.getType(), path);
    }
    // A member of a sealed family also carries the name of its type.
    boolean tagged = record.getClassAnnotations().has(JsonTypeInfo.class);
    ObjectNode schema =
        Json.MAPPER.createObjectNode().put("type", "object").put("additionalProperties", tagged);
    ObjectNode properties = schema.putObject("properties");
    ArrayNode required = schema.putArray("required");
    for (BeanPropertyDefinition property : record.findProperties()) {
      if (property.hasConstructorParameter()) {
        ObjectNode member = describe(property.getPrimaryType(), path);
        properties.set(property.getName(), member);
        if (property.isRequired()) {
          required.add(property.getName());
        } else {
          orNull(member);
        }
      }
    }
    return schema;
  }
}
