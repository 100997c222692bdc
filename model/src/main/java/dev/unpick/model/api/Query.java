package dev.unpick.model.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;

/** A question to one partition that changes nothing. */
public sealed interface Query extends Command {
  /** The existing rows of a table after a key, in key order. Answered with {@link Rows}. */
  record ListRows(String table, String afterKey, int limit) implements Query {}

  /** An answer to a query. */
  sealed interface Answer extends Reply {}

  record Rows(List<KeyedRow> rows) implements Answer {}

  record KeyedRow(String key, ObjectNode fields) {}
}
