package dev.unpick.cli.transfer;

import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.LineLimit;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ObjLongConsumer;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;

/**
 * A user's file as lines or CSV records, each with the number of the line that it starts on. Blank
 * ones and the byte order mark are left out. Reading fails at bytes that are not in the encoding.
 */
final class TextFile implements Closeable {
  private static final int HEADER_CHARS = 4096;

  private final Path file;
  private final BufferedReader text;
  private final LineLimit limit;

  TextFile(Path file, Charset encoding) throws IOException {
    if (Files.exists(file) && !Files.isRegularFile(file)) {
      throw new CommandFailure(
          file + " must be an ordinary file, since it is checked first and then read again");
    }
    var bytes = BOMInputStream.builder().setInputStream(Files.newInputStream(file)).get();
    if (bytes.hasBOM() && !encoding.equals(StandardCharsets.UTF_8)) {
      bytes.close();
      throw new CommandFailure(
          file + " starts with the byte order mark of UTF-8. Leave out --encoding");
    }
    this.file = file;
    limit = new LineLimit(file, new InputStreamReader(bytes, encoding.newDecoder()));
    text = new BufferedReader(limit);
  }

  void skipTo(long first) throws IOException {
    while (limit.line() < first && text.readLine() != null) {
      limit.begin(limit.line() + 1);
    }
  }

  void forEachLine(ObjLongConsumer<String> visitor) throws IOException {
    for (String next = text.readLine(); next != null; next = text.readLine()) {
      if (!next.isBlank()) {
        visitor.accept(next, limit.line());
      }
      limit.begin(limit.line() + 1);
    }
  }

  void forEachRecord(String delimiter, ObjLongConsumer<List<String>> visitor) throws IOException {
    CSVParser parser =
        CSVFormat.RFC4180
            .builder()
            .setDelimiter(delimiter)
            .setIgnoreSurroundingSpaces(isPadded(delimiter))
            .get()
            .parse(text);
    limit.separatedBy(delimiter.charAt(0));
    long first = limit.line();
    try {
      for (CSVRecord record : parser) {
        List<String> cells = record.toList();
        if (!cells.stream().allMatch(String::isBlank)) {
          visitor.accept(cells, limit.line());
        }
        limit.begin(first + parser.getCurrentLineNumber());
      }
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof CSVException) {
        throw new CommandFailure(
            "%s line %d: a quote is unclosed or misplaced, or the separator is not \"%s\" (see --delimiter)"
                .formatted(file, limit.line(), delimiter),
            e);
      }
      throw e.getCause();
    }
  }

  /**
   * Spaces around a value belong to it, as RFC 4180 has it, unless the header has them too. No
   * column's name needs them, so there they can only be padding.
   */
  private boolean isPadded(String delimiter) throws IOException {
    var start = new char[HEADER_CHARS];
    text.mark(start.length);
    int length = IOUtils.read(text, start);
    text.reset();
    String quotedName = "(?m)((?:^|" + Pattern.quote(delimiter) + ") *)(?:\"[^\"]*\")++";
    String unquoted = new String(start, 0, length).replaceAll(quotedName, "$1_");
    String header = unquoted.strip().lines().findFirst().orElse("");
    return !delimiter.equals(" ")
        && (header.contains(delimiter + " ") || header.contains(" " + delimiter));
  }

  @Override
  public void close() throws IOException {
    text.close();
  }
}
