package dev.unpick.core.exec;

import dev.unpick.model.Limits;
import dev.unpick.sdk.Endpoint;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Finds the partition key in a handler's input, and checks keys. */
public final class KeyReader {
  /** Of each input, the accessor that was last used. Few inputs are keyed in two ways. */
  private final Map<Class<?>, Method> accessors = new ConcurrentHashMap<>();

  String read(Endpoint<?> endpoint, Record input) {
    Method accessor = accessors.get(endpoint.input());
    if (accessor == null || !accessor.getName().equals(endpoint.keyField())) {
      accessor = accessor(endpoint);
      accessors.put(endpoint.input(), accessor);
    }
    Object value;
    try {
      value = accessor.invoke(input);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException(
          "Cannot read " + endpoint.keyField() + " of " + endpoint, e);
    }
    String key = Limits.checkRowKey(value == null ? "" : value.toString());
    if (key.indexOf('/') >= 0) {
      throw new IllegalArgumentException(
          endpoint.keyField() + " is a partition key, so it cannot contain /");
    }
    return key;
  }

  private static Method accessor(Endpoint<?> endpoint) {
    try {
      Method accessor = endpoint.input().getDeclaredMethod(endpoint.keyField());
      accessor.setAccessible(true);
      return accessor;
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException("An endpoint checks its key field when it is made", e);
    }
  }
}
