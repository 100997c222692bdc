package dev.unpick.model;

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
}
