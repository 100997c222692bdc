package dev.unpick.attach.journal;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import dev.unpick.model.Json;
import java.util.List;

/** Reads the mark with which a transaction shows the rows that one of its rules read. */
final class Witness {
  static final String MARK = "saw";

  private Witness() {}

  /**
   * Each is like an insert, with null in the columns that no rule reads. A witness that has failed
   * gives one like the delete of a row of nulls.
   */
  static List<Edit> rows(Layout table, String json) {
    if (json.equals("null")) {
      return List.of(new Edit(table, image(table, MissingNode.getInstance()), null, Intent.NONE));
    }
    return Json.read(json, JsonNode.class)
        .valueStream()
        .map(row -> new Edit(table, null, image(table, row), Intent.NONE))
        .toList();
  }

  private static Image image(Layout table, JsonNode row) {
    Image image = Image.unknown(table.width());
    table.columns().forEach(it -> image.set(it.slot(), row.path(it.name()).textValue()));
    return image;
  }
}
