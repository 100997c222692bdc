package dev.unpick.model.view;

import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;

/**
 * Two values of one cell. A value is null if the field is absent.
 *
 * @param table as {@code service.table}
 * @param field {@link #EXISTS} for whether the row exists
 * @param delta whether the values are amounts added to a counter, not its totals
 */
public record Change(
    String table,
    String key,
    String field,
    @Nullable JsonNode before,
    @Nullable JsonNode after,
    boolean delta) {
  public static final String EXISTS = "$exists";
}
