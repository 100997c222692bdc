package dev.unpick.model;

import org.jspecify.annotations.Nullable;

/**
 * A row of some partition.
 *
 * @param table the table's place in its service, from 0
 */
public record RowRef(int table, String key) {
  /** The pretend table whose rows are handlers' answers, so that receipts can cover them. */
  public static final int ANSWERS = 0xFFFF;

  /** The row that stands for an action's answer. Its cell 1 is the answer's hash. */
  public static RowRef answerOf(Position action) {
    return new RowRef(ANSWERS, action.toString());
  }

  /** The part of a row's key that decides its partition. */
  public static String partitionKey(String key) {
    int slash = key.indexOf('/');
    return slash < 0 ? key : key.substring(0, slash);
  }

  // Written out: a record's own versions are slow until compiled, and a first repair is cold.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RowRef that && table == that.table && key.equals(that.key);
  }

  @Override
  public int hashCode() {
    return key.hashCode() * 31 + table;
  }
}
