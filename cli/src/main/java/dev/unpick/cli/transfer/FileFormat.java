package dev.unpick.cli.transfer;

import dev.unpick.cli.data.FieldTypes;
import dev.unpick.terminal.CommandFailure;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The kinds of file that rows travel in. */
enum FileFormat {
  CSV,
  JSONL;

  static FileFormat of(Path file) {
    FileFormat named = named(file);
    if (named == null) {
      throw new CommandFailure(
          file
              + " does not end in .csv, .tsv, .jsonl or .ndjson. If it is one of those, give"
              + " --format csv or --format jsonl");
    }
    return named;
  }

  /** Null unless the file's ending says. */
  static @Nullable FileFormat named(Path file) {
    String name = file.toString().toLowerCase(Locale.ROOT);
    return switch (name.substring(name.lastIndexOf('.') + 1)) {
      case "csv", "tsv" -> CSV;
      case "jsonl", "ndjson" -> JSONL;
      default -> null;
    };
  }

  static String delimiter(@Nullable String delimiter, Path file) {
    if (delimiter == null) {
      return file.toString().toLowerCase(Locale.ROOT).endsWith(".tsv") ? "\t" : ",";
    }
    return delimiter.equals("tab") || delimiter.equals("\\t") ? "\t" : delimiter;
  }

  /** The column that holds a row's key unless another is named. No field can be called $key. */
  static String keyColumn(FieldTypes types) {
    return types.names().stream().anyMatch("key"::equalsIgnoreCase) ? "$key" : "key";
  }
}
