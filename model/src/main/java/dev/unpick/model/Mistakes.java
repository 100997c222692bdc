package dev.unpick.model;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.exc.InvalidNullException;
import com.fasterxml.jackson.databind.exc.InvalidTypeIdException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.exc.ValueInstantiationException;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Says what the decoder found wrong in the terms of whoever wrote the text, and not in Java's. */
public final class Mistakes {
  public static final Mistakes IN_SETTINGS =
      new Mistakes("the file", "setting", "settings, each written as name: value");
  static final Mistakes IN_JSON = new Mistakes("the JSON", "member", "an object");

  private static final Map<String, Set<Class<?>>> SCALARS =
      Map.of(
          "a whole number",
              Set.of(int.class, Integer.class, long.class, Long.class, BigInteger.class),
          "a number", Set.of(double.class, Double.class, BigDecimal.class),
          "true or false", Set.of(boolean.class, Boolean.class),
          "text", Set.of(String.class),
          "Base64 text", Set.of(byte[].class));

  private final String whole;
  private final String part;
  private final String group;

  /**
   * Throws an {@link IllegalArgumentException} at a value of YAML that its parser would misread: it
   * takes an alias's name for the value, and passes over a tag such as {@code !env}.
   */
  public static void requirePlain(JsonParser value, boolean isAlias) throws IOException {
    String line = "line " + value.currentTokenLocation().getLineNr();
    Object tag = value.getTypeId();
    if (isAlias) {
      throw new IllegalArgumentException(
          "%s: *%s is an alias. Write the value out".formatted(line, value.getText()));
    }
    if (tag != null && !tag.toString().startsWith("tag:yaml.org,")) {
      throw new IllegalArgumentException(
          "%s: the tag !%s has no meaning here. Write the value out".formatted(line, tag));
    }
  }

  private Mistakes(String whole, String part, String group) {
    this.whole = whole;
    this.part = part;
    this.group = group;
  }

  public String explain(JsonProcessingException error) {
    if (!(error instanceof JsonMappingException mapping)) {
      return error.getOriginalMessage();
    }
    String place = mapping.getPath().isEmpty() ? whole : path(mapping);
    String verbatim = place + ": " + error.getOriginalMessage();
    return switch (mapping) {
      case UnrecognizedPropertyException e ->
          "%s is not a %s. The %ss there are: %s"
              .formatted(
                  place,
                  part,
                  part,
                  e.getKnownPropertyIds().stream().map(String::valueOf).sorted().toList());
      case InvalidNullException _ -> place + " needs a value";
      case InvalidTypeIdException e ->
          this == IN_SETTINGS
              ? place + " needs a type, one of " + typeNames(e.getBaseType().getRawClass())
              : verbatim;
      case ValueInstantiationException e when e.getCause() != null ->
          place + ": " + e.getCause().getMessage();
      case MismatchedInputException e when e.getOriginalMessage().startsWith("Missing") ->
          place + " is missing";
      case MismatchedInputException e when !e.getOriginalMessage().startsWith("Trailing") ->
          kind(e.getTargetType()).map(kind -> place + " must be " + kind).orElse(verbatim);
      default -> verbatim;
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

  private Optional<String> kind(@Nullable Class<?> type) {
    if (type == null
        || type.isRecord()
        || (type.isSealed() && type.isInterface())
        || Map.class.isAssignableFrom(type)) {
      return Optional.of(group);
    }
    if (type.isEnum()) {
      return Optional.of("one of " + Json.write(type.getEnumConstants()));
    }
    if (Collection.class.isAssignableFrom(type)) {
      return Optional.of("a list");
    }
    return SCALARS.entrySet().stream()
        .filter(scalar -> scalar.getValue().contains(type))
        .map(Map.Entry::getKey)
        .findFirst();
  }
}
