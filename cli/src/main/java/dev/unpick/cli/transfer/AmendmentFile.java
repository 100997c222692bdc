package dev.unpick.cli.transfer;

import dev.unpick.cli.data.FieldTypes;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.NumberStyle;
import dev.unpick.model.view.Amendment;
import dev.unpick.terminal.CommandFailure;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** Reads amendments from CSV or JSON Lines. */
record AmendmentFile(Path path, FileFormat format, String delimiter, List<String> ignored) {
  private static final String ACTION = "action";
  private static final String UNDO = "undo";

  /** Shows each amendment with its line. Throws at the first line that is wrong. */
  void read(ObjLongConsumer<Amendment> visitor) throws IOException {
    try (BufferedReader text = FileFormat.open(path, StandardCharsets.UTF_8)) {
      switch (format) {
        case CSV -> readCsv(text, visitor);
        case JSONL -> readJsonLines(text, visitor);
      }
    } catch (CharacterCodingException e) {
      throw new CommandFailure(path + " is not UTF-8 text. Save it as that", e);
    }
  }

  private void readJsonLines(BufferedReader text, ObjLongConsumer<Amendment> visitor)
      throws IOException {
    long line = 0;
    for (String json = text.readLine(); json != null; json = text.readLine()) {
      line++;
      String object = json;
      if (!object.isBlank()) {
        visitor.accept(parsed(line, () -> Json.readBody(object, Amendment.class)), line);
      }
    }
  }

  private void readCsv(BufferedReader text, ObjLongConsumer<Amendment> visitor) throws IOException {
    CSVParser parser = FileFormat.csv(text, delimiter);
    List<String> names = null;
    try {
      for (CSVRecord record : parser) {
        List<String> cells = record.toList();
        long line = parser.getCurrentLineNumber();
        List<String> header = names;
        if (cells.stream().allMatch(String::isBlank)) {
          continue;
        }
        if (header == null) {
          names = parsed(line, () -> header(cells));
        } else {
          visitor.accept(parsed(line, () -> amendment(header, cells)), line);
        }
      }
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw new CommandFailure(
            path + ": a quote is unclosed or misplaced: " + e.getCause().getMessage(), e);
      }
      throw e.getCause();
    }
  }

  private static List<String> header(List<String> cells) {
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
              .formatted(names));
    }
    if (names.stream()
        .anyMatch(name -> !name.isEmpty() && names.indexOf(name) != names.lastIndexOf(name))) {
      throw new IllegalArgumentException("the header names a column twice");
    }
    return names;
  }

  private Amendment amendment(List<String> names, List<String> cells) {
    if (cells.size() != names.size()) {
      throw new IllegalArgumentException(
          "it has %d columns, and the header %d".formatted(cells.size(), names.size()));
    }
    var values = new TreeMap<String, String>();
    for (int place = 0; place < cells.size(); place++) {
      if (!cells.get(place).isBlank() && !ignored.contains(names.get(place))) {
        values.put(names.get(place), Formulas.unguard(cells.get(place)));
      }
    }
    var action = ActionId.parse(Objects.requireNonNullElse(values.remove(ACTION), "").strip());
    boolean undo =
        FieldTypes.flag(UNDO, Objects.requireNonNullElse(values.remove(UNDO), "no").strip())
            .booleanValue();
    values.forEach(this::refuseDoubtful);
    return new Amendment(action, undo ? true : null, null, values.isEmpty() ? null : values);
  }

  /** Only the cluster knows which values are numbers, so this goes by how a cell looks. */
  private void refuseDoubtful(String name, String cell) {
    if (NumberStyle.beside(delimiter).isDoubtful(cell.strip())) {
      throw new IllegalArgumentException(
          ("%s is \"%.40s\", which a spreadsheet may have grouped or rounded. Write it in full and"
                  + " without grouping, in a file with commas or in JSON Lines")
              .formatted(name, cell));
    }
  }

  private <T> T parsed(long line, Supplier<T> parsing) {
    try {
      return parsing.get();
    } catch (IllegalArgumentException e) {
      throw new CommandFailure("%s line %d: %s".formatted(path, line, e.getMessage()), e);
    }
  }
}
