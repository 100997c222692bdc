package dev.unpick.cli.transfer;

import dev.unpick.model.NumberStyle;
import dev.unpick.terminal.CommandFailure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How a file is laid out. */
final class ImportOptions {
  @Option(
      names = "--format",
      paramLabel = "FORMAT",
      description = "csv or jsonl. Default: from the file's name.")
  @Nullable FileFormat format;

  @Option(
      names = "--key",
      split = ",",
      paramLabel = "COLUMN",
      description = "The column with each row's key. Several are joined with /. Default: key.")
  List<String> keyColumns = new ArrayList<>();

  @Option(
      names = "--column",
      paramLabel = "COLUMN=FIELD",
      description = "Load a column into a field of another name.")
  Map<String, String> renamed = new LinkedHashMap<>();

  @Option(
      names = "--ignore",
      split = ",",
      paramLabel = "COLUMN",
      description = "Leave these columns out.")
  List<String> ignored = new ArrayList<>();

  @Mixin TextOptions saved = new TextOptions();

  @Option(
      names = "--header-line",
      paramLabel = "N",
      description = "Skip the lines before this one.")
  long headerLine = 1;

  @Option(
      names = "--decimal-mark",
      paramLabel = "MARK",
      description = "'.' for 1,234.50, or ',' for 1.234,50. Default: plain numbers only.")
  @Nullable Character decimalMark;

  NumberStyle numbers(NumberStyle unstated) {
    if (decimalMark == null) {
      return unstated;
    }
    return switch (decimalMark) {
      case '.' -> NumberStyle.GROUPED_POINT;
      case ',' -> NumberStyle.GROUPED_COMMA;
      default -> throw new CommandFailure("--decimal-mark must be '.' or ','");
    };
  }
}
