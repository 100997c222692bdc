package dev.unpick.model.attach;

import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks a partition for a page of the rows that earlier installations have recorded.
 *
 * @param after where the last page ended, or 0
 */
public record RowSearch(Wanted wanted, long after) {
  /** The rows that have had one of some values in some columns. */
  public record Wanted(Set<Place> places, Set<List<String>> values) {
    public boolean has(RowChange row) {
      return places.stream().flatMap(it -> it.valuesIn(row).stream()).anyMatch(values::contains);
    }
  }

  /** Some columns of a table, by name. */
  public record Place(String table, List<String> columns) {
    /** What a change found and left there, as far as it shows that. */
    public List<List<String>> valuesIn(RowChange row) {
      return row.table().equals(table)
          ? Stream.of(side(row, CellChange::before), side(row, CellChange::after))
              .filter(it -> it.size() == columns.size())
              .toList()
          : List.of();
    }

    private List<String> side(RowChange row, Function<CellChange, @Nullable String> value) {
      return columns.stream()
          .flatMap(
              column ->
                  row.cells().stream()
                      .filter(cell -> cell.column().equals(column))
                      .flatMap(cell -> Stream.ofNullable(value.apply(cell)))
                      .limit(1))
          .toList();
    }
  }

  /**
   * The changes of such rows.
   *
   * @param next null if it is the last page
   */
  public record Found(List<RowChange> changes, @Nullable Long next) {}
}
