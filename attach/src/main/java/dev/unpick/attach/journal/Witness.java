package dev.unpick.attach.journal;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.unpick.model.Json;
import java.util.List;

/** Reads the mark with which a transaction shows the rows that one of its rules read. */
public final class Witness {
  static final String MARK = "saw";

  /** Of the cells that a transaction's witnesses show. Once it has these, the rest are dropped. */
  static final int MOST_CELLS = 4000;

  /** What a witness shows in place of rows that it could not read. */
  static final String FAILED = "null";

  private Witness() {}

  /**
   * Each is like an insert, with null in the columns that no rule reads. A witness that has failed
   * gives one like the delete of a row of nulls.
   */
  static List<Edit> rows(Layout table, String json) {
    if (json.equals(FAILED)) {
      return List.of(new Edit(table, image(table, MissingNode.getInstance()), null, Intent.NONE));
    }
    return Json.read(json, JsonNode.class)
        .valueStream()
        .map(row -> new Edit(table, null, image(table, row), Intent.NONE))
        .toList();
  }

  static int cellsOf(Edit row) {
    return requireNonNull(row.layout().body().rules()).read().size() + 1;
  }

  /** Whether a commit may lack some of the rows that its sums read. A later part may have them. */
  public static boolean isPartial(Commit commit) {
    return commit.part() > 0
        || !commit.last()
        || commit.seen().stream().anyMatch(row -> row.after() == null)
        || commit.seen().stream().mapToInt(Witness::cellsOf).sum() >= MOST_CELLS;
  }

  private static Image image(Layout table, JsonNode row) {
    Image image = Image.unknown(table.width());
    table.columns().forEach(it -> image.set(it.slot(), row.path(it.name()).textValue()));
    return image;
  }
}
