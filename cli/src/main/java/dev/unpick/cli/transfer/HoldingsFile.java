package dev.unpick.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.model.api.Holdings;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/** Reads what a receiver holds from CSV or JSON Lines. Other columns of an export are left out. */
record HoldingsFile(RecordFile records) {
  private static final int MOST_LINES = 200_000;
  private static final String REFERENCE = "reference";
  private static final List<String> TEXTS = List.of("kind", REFERENCE, "key");
  private static final List<String> TREES = List.of("payload", "answer");

  /** Throws at the first line that is wrong. */
  List<Holdings.Item> read() throws IOException {
    // The first pass keeps nothing, so that a file past the limit cannot fill the heap.
    records.read(new Lines(_ -> {}));
    var items = new ArrayList<Holdings.Item>();
    var agreement = new Holdings.Agreement();
    records.read(
        new Lines(
            item -> {
              agreement.add(item);
              items.add(item);
            }));
    if (items.isEmpty()) {
      throw new CommandFailure(
          records.path()
              + " lists nothing, as after a failed export. If you mean that, leave out --file");
    }
    return items;
  }

  private final class Lines implements RecordFile.Meaning {
    private final Consumer<Holdings.Item> visitor;
    private List<String> names = List.of();
    private int count;

    Lines(Consumer<Holdings.Item> visitor) {
      this.visitor = visitor;
    }

    @Override
    public boolean header(List<String> cells) {
      names = cells.stream().map(it -> it.strip().toLowerCase(Locale.ROOT)).toList();
      if (!names.contains(REFERENCE)) {
        throw new IllegalArgumentException(
            "the header has no column \"reference\", only %s. For another separator give --delimiter"
                .formatted(Words.shorten(names.toString())));
      }
      for (String name : names) {
        if (isKnown(name) && names.indexOf(name) != names.lastIndexOf(name)) {
          throw new IllegalArgumentException("two columns are called " + name);
        }
      }
      return true;
    }

    @Override
    public void record(List<String> cells, long line) {
      ObjectNode members = Json.MAPPER.createObjectNode();
      for (int place = 0; place < cells.size(); place++) {
        String name = names.get(place);
        String cell = cells.get(place);
        if (!cell.isBlank() && TREES.contains(name)) {
          members.set(name, Json.readBody(cell, JsonNode.class));
        } else if (!cell.isBlank() && TEXTS.contains(name)) {
          members.put(name, name.equals(REFERENCE) ? KeyCells.readWanted(cells, place) : cell);
        }
      }
      take(members);
    }

    @Override
    public void line(String json, long line) {
      ObjectNode members = Json.readBody(json, ObjectNode.class);
      members.properties().removeIf(it -> !isKnown(it.getKey()));
      KeyCells.requireMeant(members.path(REFERENCE).asText());
      take(members);
    }

    private void take(ObjectNode members) {
      if (++count > MOST_LINES) {
        throw new CommandFailure(
            "%s has over %s. List only the references that the receiver heard of in the lost time"
                .formatted(records.path(), Words.count(MOST_LINES, "line")));
      }
      Holdings.Item item = Json.read(Json.write(members), Holdings.Item.class);
      if (item.reference() == null) {
        throw new IllegalArgumentException("it has no reference");
      }
      visitor.accept(item);
    }
  }

  private static boolean isKnown(String name) {
    return TEXTS.contains(name) || TREES.contains(name);
  }
}
