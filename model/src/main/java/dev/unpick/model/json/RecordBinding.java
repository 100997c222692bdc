package dev.unpick.model.json;

import static dev.unpick.model.json.JsonScanner.require;

import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A record as an object. A component is required unless it is nullable, and a null is left out. */
final class RecordBinding implements Binding {
  /** The components that have been seen are the bits of a number. */
  static final int MAX_COMPONENTS = Long.SIZE;

  private final Constructor<?> constructor;
  private final String[] names;
  private final String[] labels;
  private final Method[] accessors;
  private final Binding[] bindings;
  private long required;

  /** There is a binding for each of the record's components. */
  RecordBinding(Class<?> type, List<Binding> ofComponents) throws NoSuchMethodException {
    RecordComponent[] components = type.getRecordComponents();
    var types = new Class<?>[components.length];
    names = new String[components.length];
    labels = new String[components.length];
    accessors = new Method[components.length];
    bindings = ofComponents.toArray(new Binding[0]);
    for (int index = 0; index < components.length; index++) {
      RecordComponent component = components[index];
      types[index] = component.getType();
      names[index] = component.getName();
      labels[index] = JsonText.quote(new StringBuilder(), names[index]).append(':').toString();
      accessors[index] = component.getAccessor();
      accessors[index].setAccessible(true);
      if (types[index].isPrimitive()
          || !component.getAnnotatedType().isAnnotationPresent(Nullable.class)) {
        required |= 1L << index;
      }
    }
    constructor = type.getDeclaredConstructor(types);
    constructor.setAccessible(true);
  }

  @Override
  public Object read(JsonScanner in) {
    var values = new Object[names.length];
    long seen = 0;
    int index = -1;
    for (in.beginObject(); in.hasMember(); ) {
      // Members usually come as they are written here.
      index = ++index < labels.length && in.take(labels[index]) ? index : indexOf(in.name());
      long bit = 1L << index;
      require((seen & bit) == 0);
      seen |= bit;
      if ((required & bit) != 0 || !in.takeNull()) {
        values[index] = bindings[index].read(in);
      }
    }
    require((seen & required) == required);
    try {
      return constructor.newInstance(values);
    } catch (ReflectiveOperationException _) {
      throw new JsonScanner.Unexpected();
    }
  }

  private int indexOf(String name) {
    for (int index = 0; index < names.length; index++) {
      if (names[index].equals(name)) {
        return index;
      }
    }
    throw new JsonScanner.Unexpected();
  }

  @Override
  public void write(StringBuilder out, Object record) {
    require(record.getClass() == constructor.getDeclaringClass());
    int start = out.append('{').length();
    for (int index = 0; index < names.length; index++) {
      Object value;
      try {
        value = accessors[index].invoke(record);
      } catch (ReflectiveOperationException _) {
        throw new JsonScanner.Unexpected();
      }
      if (value != null) {
        (out.length() == start ? out : out.append(',')).append(labels[index]);
        bindings[index].write(out, value);
      }
    }
    out.append('}');
  }
}
