package dev.unpick.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.model.NumberStyle;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Terminal;
import dev.unpick.terminal.Words;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.apache.commons.csv.CSVFormat;

/**
 * A file that gets its name only once it is whole, so that part of an export never passes for all.
 */
final class ExportFile implements AutoCloseable {
  private static final int RECORDS_BETWEEN_REPORTS = 4096;

  private final Path file;
  private final Path partial;
  private final boolean overwrite;
  private final FileFormat format;
  private final CSVFormat csv;
  private final Terminal terminal;
  private final Writer out;
  private List<String> columns = List.of();
  private long records;

  ExportFile(Path file, boolean overwrite, FileFormat format, Terminal terminal)
      throws IOException {
    this.overwrite = overwrite;
    this.file = file;
    this.format = format;
    csv = CSVFormat.RFC4180.builder().setDelimiter(FileFormat.delimiter(null, file)).get();
    this.terminal = terminal;
    // Its own, since another export may be making a file of the same name.
    partial = Path.of("%s.%08x.partial".formatted(file, ThreadLocalRandom.current().nextInt()));
    out = Files.newBufferedWriter(partial, StandardOpenOption.CREATE_NEW);
    // For an export that is interrupted.
    partial.toFile().deleteOnExit();
  }

  void header(List<String> names) {
    columns = names;
    if (format == FileFormat.CSV) {
      // Without the byte order mark, Excel reads UTF-8 as its own code page.
      append("\uFEFF" + csvLine(names));
    }
  }

  /** Writes the record as a JSON line, or the members of its flat form as a CSV line. */
  void write(Object record, Supplier<ObjectNode> flat) {
    if (format == FileFormat.JSONL) {
      append(Json.escapeSurrogates(Json.write(record)) + "\n");
    } else {
      ObjectNode members = flat.get();
      String line =
          csvLine(columns.stream().map(column -> cell(column, members.path(column))).toList());
      if (!StandardCharsets.UTF_8.newEncoder().canEncode(line)) {
        throw new CommandFailure(
            "CSV cannot hold half of a surrogate pair, as in %s. Export to .jsonl instead"
                .formatted(Words.shorten(Json.escapeSurrogates(Json.write(members)))));
      }
      append(line);
    }
    if (++records % RECORDS_BETWEEN_REPORTS == 0) {
      terminal.progress("wrote " + Words.count(records, "record"));
    }
  }

  /** Returns how many records it has. */
  long finish() throws IOException {
    out.close();
    try (var written = FileChannel.open(partial, StandardOpenOption.WRITE)) {
      written.force(true);
    }
    if (overwrite) {
      Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
    } else {
      try {
        Files.move(partial, file);
      } catch (FileAlreadyExistsException e) {
        throw new CommandFailure(
            file + " has appeared meanwhile. To replace it, give --overwrite", e);
      }
    }
    return records;
  }

  @Override
  public void close() throws IOException {
    try {
      out.close();
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  private String cell(String column, JsonNode value) {
    if (value.isTextual()) {
      boolean isKey = column.equals(columns.getFirst());
      return isKey ? KeyCells.write(value.textValue()) : Formulas.guard(value.textValue());
    }
    if (value.isNumber()) {
      String number = value.decimalValue().toPlainString();
      // Beside tabs, 1.234 could be over a thousand. With an exponent it cannot.
      return NumberStyle.beside(csv.getDelimiterString()).isDoubtful(number)
          ? number + "E0"
          : number;
    }
    String json = value.isMissingNode() ? "null" : Json.escapeSurrogates(Json.write(value));
    return json.equals("null") ? "" : json;
  }

  private String csvLine(List<String> cells) {
    var line = new StringBuilder();
    try {
      csv.printRecord(line, cells.toArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return line.toString();
  }

  private void append(String text) {
    try {
      out.write(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
