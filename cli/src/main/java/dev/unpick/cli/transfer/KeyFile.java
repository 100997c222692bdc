package dev.unpick.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Keys in a column of CSV, in a member of JSON Lines, or one on each line of a text. */
final class KeyFile {
  private static final Pattern NUMBERS = Pattern.compile("[-\\d.,\\h]*");

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "A .txt file with a key on each line, or a .csv, .tsv or .jsonl file.")
  private @Nullable Path file;

  @Option(
      names = "--key",
      paramLabel = "COLUMN",
      description = "The file's column with the keys. Default: key.")
  private String column = "key";

  @Option(names = "--no-header", description = "The keys are the first column, from line 1.")
  private boolean noHeader;

  @Mixin private TextOptions saved = new TextOptions();

  /** Empty if no file was given. Throws at the first line that is wrong. */
  List<String> read() throws IOException {
    var keys = new ArrayList<String>();
    if (file == null) {
      return keys;
    }
    try (var text = new TextFile(file, saved.encoding)) {
      String name = file.toString().toLowerCase(Locale.ROOT);
      if (name.endsWith(".jsonl") || name.endsWith(".ndjson")) {
        text.forEachLine((json, line) -> keys.add(parsed(line, () -> member(json))));
      } else if (name.endsWith(".csv") || name.endsWith(".tsv") || saved.delimiter != null) {
        readCsv(text, saved.delimiterOf(file), keys);
      } else {
        text.forEachLine((key, line) -> keys.add(parsed(line, () -> plain(key))));
      }
    } catch (CharacterCodingException e) {
      throw saved.misencoded(file, e);
    }
    if (keys.isEmpty()) {
      throw new CommandFailure(file + " has no keys");
    }
    return keys;
  }

  private void readCsv(TextFile text, String separator, List<String> keys) throws IOException {
    var place = new AtomicInteger(noHeader ? 0 : -1);
    text.forEachRecord(
        separator,
        (cells, line) -> {
          if (place.get() < 0) {
            place.set(parsed(line, () -> placeIn(cells)));
          } else {
            keys.add(parsed(line, () -> cell(cells, place.get())));
          }
        });
  }

  private int placeIn(List<String> header) {
    int[] places =
        IntStream.range(0, header.size())
            .filter(it -> header.get(it).strip().equalsIgnoreCase(column))
            .toArray();
    if (places.length != 1) {
      throw new IllegalArgumentException(
          "the header %s must have one column \"%s\". Give --key COLUMN, --delimiter or --no-header"
              .formatted(Words.shorten(header.toString()), column));
    }
    return places[0];
  }

  private static String cell(List<String> cells, int place) {
    if (place >= cells.size() || cells.get(place).isBlank()) {
      throw new IllegalArgumentException("it has no key");
    }
    boolean onlyNumbers =
        IntStream.range(0, cells.size())
            .allMatch(it -> it == place || NUMBERS.matcher(cells.get(it)).matches());
    return KeyCells.read(visible(cells.get(place)), onlyNumbers);
  }

  private static String plain(String line) {
    return KeyCells.read(visible(line.strip()), true);
  }

  /** Such a key would match nobody, and the erasure would seem to have worked. */
  private static String visible(String key) {
    if (key.chars()
        .anyMatch(it -> Character.isISOControl(it) || it == '\uFEFF' || it == '\u200B')) {
      throw new IllegalArgumentException(
          "the key has a tab or an invisible character. See --delimiter and --encoding");
    }
    return key;
  }

  private String member(String json) {
    JsonNode key = Json.readBody(json, ObjectNode.class).path(column);
    if (!key.isTextual() && !key.isIntegralNumber()) {
      throw new IllegalArgumentException(
          "\"%s\" must be text or a whole number. For another member give --key".formatted(column));
    }
    return key.asText();
  }

  private <T> T parsed(long line, Supplier<T> parsing) {
    try {
      return parsing.get();
    } catch (IllegalArgumentException e) {
      throw new CommandFailure("%s line %d: %s".formatted(file, line, e.getMessage()), e);
    }
  }
}
