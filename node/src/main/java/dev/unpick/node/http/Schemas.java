package dev.unpick.node.http;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.wire.Schema;
import dev.unpick.model.Catalog;
import dev.unpick.model.Deployment;
import dev.unpick.model.Json;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Permission;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;

/** Describes services to their clients. */
public final class Schemas {
  private static final Map<String, List<Class<?>>> SCALARS =
      Map.of(
          "string", List.of(String.class, char.class, Character.class, byte[].class, UUID.class),
          "integer",
              List.of(
                  int.class,
                  Integer.class,
                  long.class,
                  Long.class,
                  short.class,
                  Short.class,
                  BigInteger.class),
          "number", List.of(BigDecimal.class, double.class, Double.class, float.class, Float.class),
          "boolean", List.of(boolean.class, Boolean.class));

  private Schemas() {}

  /** The services that an identity may read. */
  public static Schema describe(String cluster, Catalog catalog, Identity identity) {
    return new Schema(
        cluster,
        catalog.services().stream()
            .filter(service -> identity.may(Permission.READ, service.name()))
            .map(Schemas::describe)
            .toList());
  }

  /** The latest version of each handler that clients may invoke. */
  static List<Handler<?>> publicHandlers(Deployment service) {
    return service.service().handlers().stream()
        .filter(
            handler ->
                !handler.isInternal() && handler.equals(service.latest(handler.endpoint().name())))
        .toList();
  }

  public static Schema.Service describe(Deployment service) {
    return new Schema.Service(
        service.name(),
        service.partitions(),
        service.service().tables().stream().map(Schemas::describe).toList(),
        publicHandlers(service).stream().map(Schemas::describe).toList());
  }

  private static Schema.Table describe(Table table) {
    return new Schema.Table(
        table.name(),
        table.fields().stream()
            .map(
                field ->
                    new Schema.Field(field.name(), field.type().name().toLowerCase(Locale.ROOT)))
            .toList());
  }

  private static Schema.Handler describe(Handler<?> handler) {
    return new Schema.Handler(
        handler.endpoint().name(),
        handler.version(),
        handler.description(),
        handler.endpoint().keyField(),
        jsonSchema(Json.MAPPER.constructType(handler.endpoint().input()), List.of()));
  }

  /**
   * Asks the mapper that decodes inputs for names and for what is required, so that the two agree.
   * A type that it does not know, or a record inside itself, is left open.
   */
  private static ObjectNode jsonSchema(JavaType type, List<JavaType> enclosing) {
    ObjectNode schema = Json.MAPPER.createObjectNode();
    for (var scalar : SCALARS.entrySet()) {
      if (scalar.getValue().contains(type.getRawClass())) {
        return schema.put("type", scalar.getKey());
      }
    }
    if (type.isEnumType()) {
      schema.set("enum", Json.MAPPER.valueToTree(type.getRawClass().getEnumConstants()));
    } else if (type.isCollectionLikeType() || type.isArrayType()) {
      schema.put("type", "array").set("items", jsonSchema(type.getContentType(), enclosing));
    } else if (type.isMapLikeType()) {
      schema
          .put("type", "object")
          .set("additionalProperties", jsonSchema(type.getContentType(), enclosing));
    } else if (type.isRecordType() && !enclosing.contains(type)) {
      var path = new ArrayList<>(enclosing);
      path.add(type);
      ObjectNode properties =
          schema.put("type", "object").put("additionalProperties", false).putObject("properties");
      ArrayNode required = schema.putArray("required");
      for (BeanPropertyDefinition property :
          Json.MAPPER.getDeserializationConfig().introspect(type).findProperties()) {
        if (property.hasConstructorParameter()) {
          properties.set(property.getName(), jsonSchema(property.getPrimaryType(), path));
          if (property.isRequired()) {
            required.add(property.getName());
          }
        }
      }
    }
    return schema;
  }
}
