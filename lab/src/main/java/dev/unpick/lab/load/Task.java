package dev.unpick.lab.load;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.model.JsonValues;
import dev.unpick.model.Value;
import dev.unpick.model.history.EditInput;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One thing that a client does: a write, perhaps after reading a row whose receipt it then cites.
 *
 * @param nearDamage whether it is aimed at a row that the scenario has damaged
 */
public record Task(String principal, @Nullable RowName basis, Write write, boolean nearDamage) {
  public record RowName(Table table, String key) {}

  /** What a task writes. */
  public sealed interface Write {
    String service();

    /** The key that decides its partition. */
    String key();
  }

  public record Invoke(Endpoint<?> endpoint, Record input) implements Write {
    private static final Map<Endpoint<?>, Method> KEY_ACCESSORS = new ConcurrentHashMap<>();

    @Override
    public String service() {
      return endpoint.service();
    }

    @Override
    public String key() {
      try {
        return String.valueOf(
            KEY_ACCESSORS.computeIfAbsent(endpoint, Invoke::keyAccessor).invoke(input));
      } catch (ReflectiveOperationException e) {
        throw new LinkageError("The input of " + endpoint + " must be a public record", e);
      }
    }

    private static Method keyAccessor(Endpoint<?> endpoint) {
      return Arrays.stream(endpoint.input().getRecordComponents())
          .filter(component -> component.getName().equals(endpoint.keyField()))
          .findFirst()
          .orElseThrow()
          .getAccessor();
    }
  }

  public record Edit(String service, EditInput edit) implements Write {
    @Override
    public String key() {
      return edit.key();
    }
  }

  public static <I extends Record> Task invoke(String principal, Endpoint<I> endpoint, I input) {
    return new Task(principal, null, new Invoke(endpoint, input), false);
  }

  public static <T> Task set(String principal, Field<T> field, String key, T value) {
    ObjectNode fields = Json.MAPPER.createObjectNode();
    fields.set(field.name(), JsonValues.toJson(field, Value.of(field, value)));
    return edit(principal, EditInput.Kind.SET, field.table(), key, fields);
  }

  /** Reads the whole row first, as a person does who has it on the screen. */
  public static <T> Task readAndSet(String principal, Field<T> field, String key, T value) {
    return set(principal, field, key, value).afterReading(field.table(), key);
  }

  public static Task insert(String principal, Table table, String key, Map<String, ?> fields) {
    return edit(principal, EditInput.Kind.INSERT, table, key, Json.MAPPER.valueToTree(fields));
  }

  public static Task delete(String principal, Table table, String key) {
    return edit(principal, EditInput.Kind.DELETE, table, key, null);
  }

  private static Task edit(
      String principal, EditInput.Kind kind, Table table, String key, @Nullable ObjectNode fields) {
    var input = new EditInput(kind, table.name(), key, fields, null);
    return new Task(principal, null, new Edit(table.service(), input), false);
  }

  public Task afterReading(Table table, String key) {
    return new Task(principal, new RowName(table, key), write, nearDamage);
  }

  public Task onDamage() {
    return new Task(principal, basis, write, true);
  }
}
