package dev.unpick.model.json;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Limits;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.InaccessibleObjectException;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Binds plain types: records of text, numbers, truth values, enums, lists and other plain records,
 * with nothing that would make Jackson treat them specially. Most inputs and payloads are plain.
 */
public final class PlainJson {
  private static final Map<Type, Binding> BUILT_IN =
      Map.of(
          String.class, Binding.Scalar.TEXT,
          long.class, Binding.Scalar.LONG,
          Long.class, Binding.Scalar.LONG,
          int.class, Binding.Scalar.INT,
          Integer.class, Binding.Scalar.INT,
          boolean.class, Binding.Scalar.FLAG,
          Boolean.class, Binding.Scalar.FLAG,
          BigDecimal.class, Binding.Scalar.DECIMAL,
          ObjectNode.class, new Binding.Fields());

  private static final ClassValue<Optional<Binding>> BINDINGS =
      new ClassValue<>() {
        @Override
        protected Optional<Binding> computeValue(Class<?> type) {
          try {
            return type.isRecord() || type == ObjectNode.class
                ? Optional.ofNullable(bind(type, new ArrayList<>()))
                : Optional.empty();
          } catch (NoSuchMethodException
              | InaccessibleObjectException
              | LinkageError
              | TypeNotPresentException _) {
            return Optional.empty();
          }
        }
      };

  private PlainJson() {}

  /** Null unless the type is plain and the text plainly fits it. */
  public static <T> @Nullable T read(String json, Class<T> type) {
    Binding binding = BINDINGS.get(type).orElse(null);
    if (binding == null) {
      return null;
    }
    try {
      var in = new JsonScanner(json);
      Object value = binding.read(in);
      return in.isAtEnd() ? type.cast(value) : null;
    } catch (JsonScanner.Unexpected _) {
      return null;
    }
  }

  /** Null unless the value is plain. */
  public static @Nullable String write(Object value) {
    Binding binding = BINDINGS.get(value.getClass()).orElse(null);
    if (binding == null) {
      return null;
    }
    try {
      var out = new StringBuilder(128);
      binding.write(out, value);
      return out.toString();
    } catch (JsonScanner.Unexpected _) {
      return null;
    }
  }

  /** A type that contains itself is not plain, so no text or value can nest too deeply. */
  private static @Nullable Binding bind(Type type, List<Type> around) throws NoSuchMethodException {
    if (around.contains(type) || around.size() >= Limits.JSON_DEPTH) {
      return null;
    }
    around.add(type);
    Binding binding = BUILT_IN.get(type);
    if (type instanceof ParameterizedType list && list.getRawType() == List.class) {
      Binding element = bind(list.getActualTypeArguments()[0], around);
      binding = element == null ? null : new Binding.Elements(element);
    } else if (type instanceof Class<?> own && (own.isEnum() || own.isRecord()) && isBare(own)) {
      binding = own.isEnum() ? bindEnum(own) : bindRecord(own, around);
    }
    around.removeLast();
    return binding;
  }

  private static Binding bindEnum(Class<?> type) {
    var byName = new HashMap<String, Enum<?>>();
    for (Object constant : type.getEnumConstants()) {
      byName.put(((Enum<?>) constant).name(), (Enum<?>) constant);
    }
    return new Binding.Constants(byName);
  }

  private static @Nullable Binding bindRecord(Class<?> type, List<Type> around)
      throws NoSuchMethodException {
    var bindings = new ArrayList<Binding>();
    var accessors = new ArrayList<Method>();
    for (RecordComponent component : type.getRecordComponents()) {
      Binding binding = bind(component.getGenericType(), around);
      if (binding == null || bindings.size() == RecordBinding.MAX_COMPONENTS) {
        return null;
      }
      bindings.add(binding);
      accessors.add(component.getAccessor());
    }
    for (Method method : type.getDeclaredMethods()) {
      // Jackson would write it as one more member.
      String name = method.getName();
      if ((name.startsWith("get") || name.startsWith("is"))
          && method.getParameterCount() == 0
          && !accessors.contains(method)) {
        return null;
      }
    }
    return new RecordBinding(type, bindings);
  }

  /** Whether Jackson has only the type's components or constants to go by. */
  private static boolean isBare(Class<?> type) {
    var parts = new ArrayList<AnnotatedElement>(List.of(type));
    parts.addAll(List.of(type.getDeclaredFields()));
    parts.addAll(List.of(type.getDeclaredMethods()));
    for (Constructor<?> constructor : type.getDeclaredConstructors()) {
      parts.add(constructor);
      parts.addAll(List.of(constructor.getParameters()));
    }
    for (AnnotatedElement part : parts) {
      for (Annotation annotation : part.getDeclaredAnnotations()) {
        // Any other may be a bundle of Jackson's.
        if (!annotation.annotationType().getName().startsWith("java.lang.")) {
          return false;
        }
      }
    }
    return type.getInterfaces().length == 0;
  }
}
