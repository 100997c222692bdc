package dev.unpick.model.attach;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The names of a database's table. A table gets a new id when its values are converted.
 *
 * @param columns those that were dropped too
 */
public record Shape(long id, String name, List<Column> columns) {
  /** See {@link CellChange} for the slot and the scale. */
  public record Column(int slot, String name, @Nullable Integer scale) {}
}
