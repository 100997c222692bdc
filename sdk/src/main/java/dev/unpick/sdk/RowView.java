package dev.unpick.sdk;

import java.util.Optional;

/** A row to read. Only the fields that a handler asks for become its dependencies. */
public interface RowView {
  String key();

  boolean exists();

  /** The field's value. Rejects the action if the row or the value is missing. */
  <T> T get(Field<T> field);

  /** The field's value, or empty if the row is missing or the field is absent or null. */
  <T> Optional<T> find(Field<T> field);

  /** Whether the row has the field, even if it is null. */
  boolean has(Field<?> field);
}
