package dev.unpick.model.attach;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;

/**
 * What a transaction did with one row.
 *
 * @param id of the table: see {@link Shape}
 * @param cells all of them, unless it only added to some, whatever the row held
 */
public record RowChange(String table, long id, String key, Op op, List<CellChange> cells) {
  /** What it did. A table with no primary key has a row's text as its key, and may have copies. */
  public enum Op {
    @JsonProperty("insert")
    INSERT,
    @JsonProperty("update")
    UPDATE,
    @JsonProperty("delete")
    DELETE,
    @JsonProperty("insert-copy")
    INSERT_COPY,
    @JsonProperty("remove-copy")
    REMOVE_COPY,
    /** The same up to release 0.6.0, which compared the count with what is right. */
    @JsonProperty("delete-copy")
    DELETE_COPY,
    /** It wrote to a row that has a foreign key to this one. */
    @JsonProperty("refer")
    REFER;

    public boolean foundRow() {
      return this != INSERT && this != INSERT_COPY;
    }
  }

  /** Whether {@link Recast#ROWS} would write cells that it only saw. */
  public boolean mayStandWhole() {
    return op == Op.UPDATE && cells.stream().anyMatch(cell -> cell.how() == CellChange.How.SAW);
  }

  public RowName row() {
    return new RowName(id, key);
  }
}
