package dev.unpick.core.exec;

import static dev.unpick.model.Value.Missing.ABSENT;

import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.RowRef;
import dev.unpick.model.Value;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.RowView;
import dev.unpick.sdk.Table;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A row's handle, which records each cell that is read through it, once. */
abstract sealed class ReadRow implements RowView permits OwnRow, LookedUpRow {
  final Execution execution;
  final Table table;
  final RowRef row;
  private final Deployment owner;
  private final Value[] seen;
  long readMask;

  ReadRow(Execution execution, Deployment owner, Table table, RowRef row) {
    this.execution = execution;
    this.owner = owner;
    this.table = table;
    this.row = row;
    seen = new Value[table.fields().size() + 1];
  }

  /** The cell before this action, from the source. */
  abstract Value fetch(int cell);

  /** The cell as the handler sees it. */
  Value value(int cell) {
    // A handler that has caught the limit's error loads nothing more.
    execution.read(0);
    if (!Cells.has(readMask, cell)) {
      seen[cell] = fetch(cell);
      readMask |= Cells.bit(cell);
      execution.read(seen[cell].textBytes());
    }
    return seen[cell];
  }

  /**
   * A run has one handle for each row. This gives a hashed set of them the same order each time.
   */
  @Override
  public final int hashCode() {
    return 31 * row.table() + row.key().hashCode();
  }

  @Override
  public final boolean equals(@Nullable Object other) {
    return this == other;
  }

  final Cells readValues() {
    return Cells.gather(readMask, cell -> seen[cell]);
  }

  final int cellOf(Field<?> field) {
    execution.step();
    if (!field.table().name().equals(table.name())
        || !field.table().service().equals(table.service())) {
      throw new IllegalArgumentException(field + " is not a field of " + table);
    }
    return execution.cellOf(owner, row.table(), field);
  }

  final void requireExistence() {
    if (!exists()) {
      throw new Rejection(table + " has no row " + row.key());
    }
  }

  @Override
  public final String key() {
    return row.key();
  }

  @Override
  public final boolean exists() {
    return value(0).equals(Value.Flag.TRUE);
  }

  @Override
  public final <T> T get(Field<T> field) {
    int cell = cellOf(field);
    requireExistence();
    T value = value(cell).as(field);
    if (value == null) {
      throw new Rejection(field + " has no value in the row " + row.key());
    }
    return value;
  }

  @Override
  public final <T> Optional<T> find(Field<T> field) {
    int cell = cellOf(field);
    return exists() ? Optional.ofNullable(value(cell).as(field)) : Optional.empty();
  }

  @Override
  public final boolean has(Field<?> field) {
    int cell = cellOf(field);
    return exists() && (field.type() == Field.Type.COUNTER || !value(cell).equals(ABSENT));
  }
}
