package dev.unpick.attach.journal;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import java.util.ArrayList;
import java.util.List;

/** Reads the mark with which a transaction shows the rows that one of its rules read. */
final class Witness {
  static final String MARK = "saw";

  private Witness() {}

  /** Each is like an insert, with null in the columns that no rule reads. */
  static List<Edit> rows(Layout table, String json) {
    var rows = new ArrayList<Edit>();
    for (JsonNode row : Json.read(json, JsonNode.class)) {
      Image image = Image.unknown(table.width());
      table.columns().forEach(it -> image.set(it.slot(), row.path(it.name()).textValue()));
      rows.add(new Edit(table, null, image, Intent.NONE));
    }
    return rows;
  }
}
