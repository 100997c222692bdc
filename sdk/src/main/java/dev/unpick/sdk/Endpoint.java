package dev.unpick.sdk;

import java.util.Arrays;

/**
 * The address and input of a handler. Callers need only this.
 *
 * @param keyField the input's component, text or a whole number, that is the partition key
 */
public record Endpoint<I extends Record>(
    String service, String name, Class<I> input, String keyField) {
  public Endpoint {
    Names.check("service", service);
    Names.check("handler", name);
    if (Arrays.stream(input.getRecordComponents())
        .noneMatch(part -> part.getName().equals(keyField) && isKeyType(part.getType()))) {
      throw new IllegalArgumentException(
          "%s has no String, int or long component named %s".formatted(input.getName(), keyField));
    }
  }

  private static boolean isKeyType(Class<?> type) {
    return type == String.class || type == int.class || type == long.class;
  }

  @Override
  public String toString() {
    return service + "." + name;
  }
}
