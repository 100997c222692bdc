package dev.unpick.cli.transfer;

import dev.unpick.terminal.CommandFailure;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a file's text was saved. */
final class TextOptions {
  @Option(
      names = "--delimiter",
      paramLabel = "CHAR",
      description = "Such as ';' or tab. Default: a comma, or a tab for .tsv.")
  @Nullable String delimiter;

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "Such as windows-1252 or UTF-16. Default: UTF-8.")
  Charset encoding = StandardCharsets.UTF_8;

  @Option(
      names = "--one-header",
      description = "Every later line is a row, even if it looks like a header.")
  boolean oneHeader;

  String delimiterOf(Path file) {
    return FileFormat.delimiter(delimiter, file);
  }

  CommandFailure misencoded(Path file, CharacterCodingException cause) {
    return new CommandFailure(
        "%s is not %s text. Save it as UTF-8, or give its encoding, such as --encoding windows-1252 or --encoding UTF-16"
            .formatted(file, encoding),
        cause);
  }
}
