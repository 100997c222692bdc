package dev.unpick.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.model.api.Holdings;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;

/** Reads what a receiver holds from CSV or JSON Lines. Other columns of an export are left out. */
record HoldingsFile(Path path, FileFormat format, String delimiter) {
  private static final int MOST_LINES = 200_000;
  private static final List<String> TEXTS = List.of("kind", "reference", "key");
  private static final List<String> TREES = List.of("payload", "answer");

  /** Throws at the first line that is wrong. */
  List<Holdings.Item> read() throws IOException {
    var items = new ArrayList<Holdings.Item>();
    var names = new ArrayList<String>();
    try (var text = new TextFile(path, StandardCharsets.UTF_8)) {
      switch (format) {
        case JSONL ->
            text.forEachLine(
                (json, line) -> add(items, line, () -> Json.readBody(json, ObjectNode.class)));
        case CSV ->
            text.forEachRecord(
                delimiter,
                (cells, line) -> {
                  if (names.isEmpty()) {
                    names.addAll(header(cells));
                  } else {
                    add(items, line, () -> members(names, cells));
                  }
                });
      }
    } catch (CharacterCodingException e) {
      throw new CommandFailure(path + " is not UTF-8 text. Save it as that", e);
    }
    return items;
  }

  private List<String> header(List<String> cells) {
    List<String> names = cells.stream().map(it -> it.strip().toLowerCase(Locale.ROOT)).toList();
    if (!names.contains("reference")) {
      throw new CommandFailure(
          "%s has no column \"reference\", only %s. For another separator give --delimiter"
              .formatted(path, Words.shorten(names.toString())));
    }
    return names;
  }

  private static ObjectNode members(List<String> names, List<String> cells) {
    if (cells.size() != names.size()) {
      throw new IllegalArgumentException(
          "it has %d columns, and the header %d".formatted(cells.size(), names.size()));
    }
    ObjectNode members = Json.MAPPER.createObjectNode();
    for (int place = 0; place < cells.size(); place++) {
      String name = names.get(place);
      String cell = cells.get(place);
      if (!cell.isBlank() && members.has(name)) {
        throw new IllegalArgumentException("two columns are called " + name);
      } else if (!cell.isBlank() && TREES.contains(name)) {
        members.set(name, Json.readBody(cell, JsonNode.class));
      } else if (!cell.isBlank() && TEXTS.contains(name)) {
        members.put(name, cell);
      }
    }
    return members;
  }

  private void add(List<Holdings.Item> items, long line, Supplier<ObjectNode> members) {
    if (items.size() == MOST_LINES) {
      throw new CommandFailure(
          "%s has over %s. List only the references that the receiver heard of in the lost time"
              .formatted(path, Words.count(MOST_LINES, "line")));
    }
    try {
      ObjectNode known = members.get();
      known
          .properties()
          .removeIf(it -> !TEXTS.contains(it.getKey()) && !TREES.contains(it.getKey()));
      Holdings.Item item = Json.read(Json.write(known), Holdings.Item.class);
      if (item.reference() == null) {
        throw new IllegalArgumentException("it has no reference");
      }
      items.add(item);
    } catch (IllegalArgumentException e) {
      throw new CommandFailure("%s line %d: %s".formatted(path, line, e.getMessage()), e);
    }
  }
}
