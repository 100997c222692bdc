package dev.unpick.model.history;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The input of a direct edit.
 *
 * @param fields the values to set
 * @param clear the fields to make absent
 */
public record EditInput(
    Kind kind,
    String table,
    String key,
    @Nullable ObjectNode fields,
    @Nullable List<String> clear) {
  /** What an edit does. */
  public enum Kind {
    /** Writes the named fields of a row that exists. */
    SET,
    /** Creates a row that does not exist. */
    INSERT,
    /** Removes a row that exists. */
    DELETE,
    /**
     * The whole row, with its receipt. It is recorded as a SET of what differs from the receipt.
     */
    SAVE,
    /** Writes the named fields, and first creates the row if it does not exist. */
    UPSERT
  }
}
