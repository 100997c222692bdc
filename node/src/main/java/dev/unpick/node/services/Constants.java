package dev.unpick.node.services;

import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Table;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tells the objects in which one run of a handler can leave nothing for the next. */
final class Constants {
  /** Loggers change, but tell their callers nothing. */
  private static final Pattern LOGGING =
      Pattern.compile(
          "(java\\.util\\.logging|org\\.slf4j|ch\\.qos\\.logback|org\\.apache\\.(commons\\.)?logging"
              + "|org\\.tinylog|com\\.google\\.common\\.flogger)\\..*");

  private static final Pattern IMMUTABLE =
      Pattern.compile(
          "java\\.lang\\.(String|Boolean|Character|Byte|Short|Integer|Long|Float|Double|Class|Object)"
              + "|java\\.util\\.(UUID|Locale|Currency|HexFormat|regex\\.Pattern|Base64\\$.*)"
              + "|(java\\.math|java\\.time|sun\\.nio\\.cs)\\..*");

  /** A jar's handlers mostly refer to the same objects. */
  private final Set<Object> proven = Collections.newSetFromMap(new IdentityHashMap<>());

  static boolean isLogging(String className) {
    return LOGGING.matcher(className).matches();
  }

  /** False unless it is certain, for the object and all that it refers to. */
  boolean include(Object root) {
    Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    var pending = new ArrayDeque<>(List.of(root));
    while (!pending.isEmpty()) {
      Object value = FixedOrder.unwrap(pending.pop());
      if (!proven.contains(value) && seen.add(value)) {
        Collection<?> parts = partsIfFixed(value);
        if (parts == null) {
          return false;
        }
        parts.stream().filter(Objects::nonNull).forEach(pending::push);
      }
    }
    proven.addAll(seen);
    return true;
  }

  /** What it refers to, or null if that can change. */
  private static @Nullable Collection<?> partsIfFixed(Object value) {
    Class<?> type = value.getClass();
    boolean isUnmodifiable = type.getName().startsWith("java.util.ImmutableCollections$");
    return switch (value) {
      case InstantSource _ -> null;
      case Table _, EffectKind<?> _, System.Logger _ -> List.of();
      case Collection<?> items when isUnmodifiable -> items;
      case Map<?, ?> map when isUnmodifiable ->
          List.of(List.copyOf(map.keySet()), List.copyOf(map.values()));
      case Enum<?> _ when type.getModule().isNamed() -> List.of();
      default ->
          IMMUTABLE.matcher(type.getName()).matches() || isLogging(type.getName())
              ? List.of()
              : fieldsIfFinal(value);
    };
  }

  private static @Nullable Collection<?> fieldsIfFinal(Object value) {
    var parts = new ArrayList<>();
    for (Class<?> type = value.getClass();
        type != Object.class && type != Enum.class;
        type = type.getSuperclass()) {
      if (type.isArray()) {
        return null;
      }
      try {
        for (Field field : type.getDeclaredFields()) {
          if (Modifier.isStatic(field.getModifiers())) {
            continue;
          }
          if (!Modifier.isFinal(field.getModifiers()) || !field.trySetAccessible()) {
            return null;
          }
          parts.add(field.get(value));
        }
      } catch (IllegalAccessException | LinkageError _) {
        return null;
      }
    }
    return parts;
  }
}
