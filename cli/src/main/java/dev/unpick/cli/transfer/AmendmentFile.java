package dev.unpick.cli.transfer;

import dev.unpick.cli.data.FieldTypes;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.model.NumberStyle;
import dev.unpick.model.view.Amendment;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;

/** Reads amendments from CSV or JSON Lines. */
record AmendmentFile(RecordFile records, List<String> ignored) {
  private static final String ACTION = "action";
  private static final String UNDO = "undo";

  /** Shows each amendment with its line. Throws at the first line that is wrong. */
  void read(ObjLongConsumer<Amendment> visitor) throws IOException {
    records.read(
        new RecordFile.Meaning() {
          private List<String> names = List.of();

          @Override
          public boolean header(List<String> cells) {
            names = namesIn(cells);
            return true;
          }

          // Values may be any text, and no header has an action's id.
          @Override
          public boolean couldBeHeader(List<String> first, List<String> cells) {
            return Columns.areSame(first, cells);
          }

          @Override
          public void record(List<String> cells, long line) {
            visitor.accept(amendment(names, cells), line);
          }

          @Override
          public void line(String json, long line) {
            visitor.accept(amendment(json), line);
          }
        });
  }

  private static Amendment amendment(String json) {
    Amendment amendment = Json.readBody(json, Amendment.class);
    if (amendment.input() != null) {
      refuseLong("input", Json.write(amendment.input()));
    }
    if (amendment.values() != null) {
      amendment.values().forEach(AmendmentFile::refuseLong);
    }
    return amendment;
  }

  private static List<String> namesIn(List<String> cells) {
    List<String> names =
        cells.stream()
            .map(String::strip)
            .map(
                name ->
                    name.equalsIgnoreCase(ACTION) || name.equalsIgnoreCase(UNDO)
                        ? name.toLowerCase(Locale.ROOT)
                        : name)
            .toList();
    if (!names.contains(ACTION)) {
      throw new IllegalArgumentException(
          "the header has no column \"action\", only %s. For another separator give --delimiter"
              .formatted(Words.shorten(names.toString())));
    }
    var seen = new HashSet<String>();
    if (names.stream().anyMatch(name -> !name.isEmpty() && !seen.add(name))) {
      throw new IllegalArgumentException("the header names a column twice");
    }
    return names;
  }

  private Amendment amendment(List<String> names, List<String> cells) {
    var values = new TreeMap<String, String>();
    for (int place = 0; place < cells.size(); place++) {
      if (!cells.get(place).isBlank() && !ignored.contains(names.get(place))) {
        values.put(names.get(place), Formulas.unguard(cells.get(place)));
      }
    }
    values.forEach(AmendmentFile::refuseLong);
    var action = ActionId.parse(Objects.requireNonNullElse(values.remove(ACTION), "").strip());
    boolean undo =
        FieldTypes.flag(UNDO, Objects.requireNonNullElse(values.remove(UNDO), "no").strip())
            .booleanValue();
    values.forEach(this::refuseDoubtful);
    return new Amendment(action, undo ? true : null, null, values.isEmpty() ? null : values);
  }

  private static void refuseLong(String name, String text) {
    if (text.length() > Limits.INPUT_CHARS) {
      throw new IllegalArgumentException(
          "%s has over %s"
              .formatted(Words.shorten(name), Words.count(Limits.INPUT_CHARS, "character")));
    }
  }

  /** Only the cluster knows which values are numbers, so this goes by how a cell looks. */
  private void refuseDoubtful(String name, String cell) {
    if (NumberStyle.beside(records.delimiter()).isDoubtful(cell.strip())) {
      throw new IllegalArgumentException(
          ("%s is \"%.40s\", which a spreadsheet may have grouped or rounded. Write it in full and"
                  + " without grouping, in a file with commas or in JSON Lines")
              .formatted(name, cell));
    }
  }
}
