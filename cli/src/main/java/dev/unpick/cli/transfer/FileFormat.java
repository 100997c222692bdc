package dev.unpick.cli.transfer;

import dev.unpick.cli.data.FieldTypes;
import dev.unpick.terminal.CommandFailure;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BOMInputStream;
import org.jspecify.annotations.Nullable;

/** The kinds of file that rows travel in. */
enum FileFormat {
  CSV,
  JSONL;

  private static final int HEADER_CHARS = 4096;

  static FileFormat of(Path file) {
    String name = file.toString().toLowerCase(Locale.ROOT);
    return switch (name.substring(name.lastIndexOf('.') + 1)) {
      case "csv", "tsv" -> CSV;
      case "jsonl", "ndjson" -> JSONL;
      default ->
          throw new CommandFailure(
              file
                  + " does not end in .csv, .tsv, .jsonl or .ndjson. If it is one of those, give"
                  + " --format csv or --format jsonl");
    };
  }

  static String delimiter(@Nullable String delimiter, Path file) {
    if (delimiter == null) {
      return file.toString().toLowerCase(Locale.ROOT).endsWith(".tsv") ? "\t" : ",";
    }
    return delimiter.equals("tab") || delimiter.equals("\\t") ? "\t" : delimiter;
  }

  /**
   * The text without its byte order mark. Reading it fails at bytes that are not in the encoding.
   */
  static BufferedReader open(Path file, Charset encoding) throws IOException {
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
    return new BufferedReader(new InputStreamReader(bytes, encoding.newDecoder()));
  }

  static CSVParser csv(BufferedReader text, String delimiter) throws IOException {
    return CSVFormat.RFC4180
        .builder()
        .setDelimiter(delimiter)
        .setIgnoreSurroundingSpaces(isPadded(text, delimiter))
        .get()
        .parse(text);
  }

  /**
   * Spaces around a value belong to it, as RFC 4180 has it, unless the header has them too. No
   * column's name needs them, so there they can only be padding.
   */
  private static boolean isPadded(BufferedReader text, String delimiter) throws IOException {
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

  /** The column that holds a row's key unless another is named. No field can be called $key. */
  static String keyColumn(FieldTypes types) {
    return types.names().stream().anyMatch("key"::equalsIgnoreCase) ? "$key" : "key";
  }
}
