package dev.unpick.model.view;

import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.RowRef;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;
import org.jspecify.annotations.Nullable;

/**
 * A cell by its names.
 *
 * @param field null for the whole row
 */
public record CellName(String service, String table, String key, @Nullable String field) {
  public boolean isIn(Deployment deployment) {
    return deployment.service().tables().stream()
        .anyMatch(it -> it.name().equals(table) && (field == null || it.field(field).isPresent()));
  }

  public RowRef row(Deployment deployment) {
    return new RowRef(deployment.tableNumberOrThrow(table), key);
  }

  /** Throws an {@link IllegalArgumentException} if the table has no such field. */
  public long mask(Deployment deployment) {
    if (field == null) {
      return Cells.ALL;
    }
    Table declared = deployment.table(deployment.tableNumberOrThrow(table));
    return declared
        .field(field)
        .map(found -> Cells.bit(found.number()))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "%s has no field %s. It has: %s"
                        .formatted(
                            declared,
                            field,
                            declared.fields().stream().map(Field::name).toList())));
  }

  @Override
  public String toString() {
    return service + "." + table + " " + key + (field == null ? "" : " " + field);
  }
}
