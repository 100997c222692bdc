package dev.unpick.examples.tidewell;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Table;

/** Checks that several handlers share. */
final class Rules {
  private Rules() {}

  /** Inserts a row, but never over one that exists. */
  static Row create(Context context, Table table, String key) {
    Row row = context.row(table, key);
    if (row.exists()) {
      throw new Rejection(table + " already has " + key);
    }
    return row.insert();
  }

  static long positive(String what, long value) {
    if (value <= 0) {
      throw new Rejection("The " + what + " must be above zero");
    }
    return value;
  }
}
