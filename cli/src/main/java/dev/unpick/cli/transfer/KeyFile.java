package dev.unpick.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.model.api.ErasureCommand;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Keys in a column of CSV, in a member of JSON Lines, or one on each line of a text. */
final class KeyFile {
  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "A .txt file with a key on each line, or a .csv, .tsv or .jsonl file.")
  private @Nullable Path file;

  @Option(
      names = "--key",
      paramLabel = "COLUMN",
      description = "The file's column with the keys. Default: key.")
  private @Nullable String column;

  @Option(names = "--no-header", description = "The keys are the first column, from line 1.")
  private boolean noHeader;

  @Mixin private TextOptions saved = new TextOptions();

  /** Each key once. Empty if no file was given. Throws at the first line that is wrong. */
  List<String> read() throws IOException {
    if (file == null) {
      return List.of();
    }
    if (noHeader && column != null) {
      throw new CommandFailure(
          "--key names a column by its header, and --no-header takes the first. Give only one");
    }
    var keys = new Keys(isPlain(file));
    // Plain text has its lines in common with JSON Lines.
    new RecordFile(file, keys.arePlain ? FileFormat.JSONL : formatOf(file), saved).read(keys);
    if (keys.found.isEmpty()) {
      throw new CommandFailure(file + " has no keys");
    }
    return List.copyOf(keys.found);
  }

  private boolean isPlain(Path path) {
    return path.toString().toLowerCase(Locale.ROOT).endsWith(".txt")
        && saved.delimiter == null
        && column == null;
  }

  private FileFormat formatOf(Path path) {
    FileFormat named = FileFormat.named(path);
    if (named == null && saved.delimiter == null) {
      throw new CommandFailure(
          path
              + " must end in .csv, .tsv, .jsonl or .ndjson, or in .txt for a key on each line and"
              + " no --key. If it has columns, give --delimiter");
    }
    return Objects.requireNonNullElse(named, FileFormat.CSV);
  }

  private final class Keys implements RecordFile.Meaning {
    final boolean arePlain;
    final Set<String> found = new LinkedHashSet<>();
    private final String name = Objects.requireNonNullElse(column, "key");
    private int place;

    Keys(boolean arePlain) {
      this.arePlain = arePlain;
    }

    @Override
    public boolean header(List<String> names) {
      if (noHeader) {
        return false;
      }
      int[] places =
          IntStream.range(0, names.size())
              .filter(it -> names.get(it).strip().equalsIgnoreCase(name))
              .toArray();
      if (places.length != 1) {
        throw new IllegalArgumentException(
            "the header %s must have one column \"%s\". Give --key COLUMN, --delimiter or --no-header"
                .formatted(Words.shorten(names.toString()), name));
      }
      place = places[0];
      return true;
    }

    @Override
    public void record(List<String> cells, long line) {
      add(KeyCells.readWanted(cells, place));
    }

    @Override
    public void line(String text, long line) {
      add(arePlain ? KeyCells.readWanted(List.of(text.strip()), 0) : member(text));
    }

    private String member(String json) {
      JsonNode key = Json.readBody(json, ObjectNode.class).path(name);
      if (!key.isTextual() && !key.isIntegralNumber()) {
        throw new IllegalArgumentException(
            "\"%s\" must be text or a whole number. For another member give --key".formatted(name));
      }
      KeyCells.requireMeant(key.asText());
      return key.asText();
    }

    private void add(String key) {
      if (key.isBlank()) {
        throw new IllegalArgumentException("it has no key");
      }
      if (found.add(key) && found.size() > ErasureCommand.MAX_KEYS) {
        throw new IllegalArgumentException(
            "an order takes %s at most. Split the file"
                .formatted(Words.count(ErasureCommand.MAX_KEYS, "key")));
      }
    }
  }
}
