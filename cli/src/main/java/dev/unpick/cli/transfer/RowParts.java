package dev.unpick.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.history.EditInput;
import dev.unpick.terminal.Words;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/** A row can be larger than one request may be. It then goes in by an insert and some sets. */
final class RowParts {
  private RowParts() {}

  /**
   * The fields of each request. The short ones, and so all counters, are in the first.
   *
   * @throws IllegalArgumentException if one field alone is too large
   */
  static List<ObjectNode> of(String table, RowFile.Row row) {
    if (fits(table, row, row.fields())) {
      return List.of(row.fields());
    }
    var parts = new ArrayList<>(List.of(Json.MAPPER.createObjectNode()));
    List<Map.Entry<String, JsonNode>> shortestFirst =
        row.fields()
            .propertyStream()
            .sorted(Comparator.comparingInt(field -> field.getValue().asText().length()))
            .toList();
    for (var field : shortestFirst) {
      ObjectNode alone = Json.MAPPER.createObjectNode().set(field.getKey(), field.getValue());
      if (!fits(table, row, alone)) {
        throw new IllegalArgumentException(
            "%s does not fit into a request, which has at most %s as JSON"
                .formatted(field.getKey(), Words.count(Limits.INPUT_CHARS, "character")));
      }
      if (fits(table, row, parts.getLast().deepCopy().setAll(alone))) {
        parts.getLast().setAll(alone);
      } else {
        parts.add(alone);
      }
    }
    return parts;
  }

  private static boolean fits(String table, RowFile.Row row, ObjectNode fields) {
    var edit = new EditInput(EditInput.Kind.INSERT, table, row.key(), fields, null);
    return Json.write(edit).length() <= Limits.INPUT_CHARS;
  }
}
