package dev.unpick.node.config;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import dev.unpick.model.Json;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Says what the YAML decoder found wrong in the file's own terms, and not in Java's. */
final class Mistakes {
  private Mistakes() {}

  static String explain(JsonProcessingException error) {
    if (!(error instanceof JsonMappingException mapping)) {
      return error.getOriginalMessage();
    }
    String place = mapping.getPath().isEmpty() ? "the file" : path(mapping);
    return switch (mapping) {
      case UnrecognizedPropertyException e ->
          "%s is not a setting. The settings there are: %s"
              .formatted(
                  place, e.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList());
      case InvalidNullException _ -> place + " needs a value";
      case InvalidTypeIdException e ->
          place + " needs a type, one of " + typeNames(e.getBaseType().getRawClass());
      case ValueInstantiationException e when e.getCause() != null ->
          place + ": " + e.getCause().getMessage();
      case MismatchedInputException e when e.getOriginalMessage().startsWith("Missing") ->
          place + " is missing";
      case MismatchedInputException e when !e.getOriginalMessage().startsWith("Trailing") ->
          place + " must be " + kind(e.getTargetType());
      default -> place + ": " + error.getOriginalMessage();
    };
  }

  private static String path(JsonMappingException error) {
    return error.getPath().stream()
        .map(
            step ->
                step.getFieldName() == null
                    ? "[" + step.getIndex() + "]"
                    : "." + step.getFieldName())
        .collect(joining())
        .replaceFirst("^\\.", "");
  }

  private static List<String> typeNames(Class<?> family) {
    return Arrays.stream(family.getPermittedSubclasses())
        .map(type -> type.getSimpleName().toLowerCase(Locale.ROOT))
        .toList();
  }

  private static String kind(@Nullable Class<?> type) {
    if (type == int.class || type == Integer.class) {
      return "a whole number";
    }
    if (type == Boolean.class || type == String.class) {
      return type == String.class ? "text" : "true or false";
    }
    if (type != null && type.isEnum()) {
      return "one of " + Json.write(type.getEnumConstants());
    }
    return type != null && List.class.isAssignableFrom(type)
        ? "a list"
        : "settings, each written as name: value";
  }
}
