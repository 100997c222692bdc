package dev.unpick.model.view;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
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

  /** Stands for a value that lies behind too many other writes to be looked up for a listing. */
  public static JsonNode unknown() {
    return Json.MAPPER.createObjectNode().put("unknown", true);
  }
}
