package dev.unpick.sdk;

import org.jspecify.annotations.Nullable;

/** A row that the running handler owns. Reads see the handler's own writes. */
public interface Row extends RowView {
  /** Makes the row exist with no fields, replacing any row with its key. Reads nothing. */
  Row insert();

  /**
   * Creates the row if it is missing, and otherwise leaves it as it is. Reads whether it exists.
   */
  default Row upsert() {
    return exists() ? this : insert();
  }

  /** Removes the row, if there is one. Reads nothing. */
  void delete();

  /** Sets a field, to null if the value is null. Rejects the action if the row is missing. */
  <T> Row set(Field<T> field, @Nullable T value);

  /** Makes a field absent. Rejects the action if the row is missing. */
  Row clear(Field<?> field);

  /**
   * Adds to a counter without depending on its value. Rejects the action if the row is missing, or
   * if a large add would take the counter beyond 10^18 either way.
   */
  Row add(Field<Long> counter, long delta);

  /**
   * Whether a counter is at least a floor. The action depends only on the answer, not on the value.
   * Rejects the action if the row is missing.
   */
  boolean atLeast(Field<Long> counter, long floor);
}
