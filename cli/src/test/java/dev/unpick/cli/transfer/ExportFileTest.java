package dev.unpick.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.unpick.terminal.Terminal;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExportFileTest {
  @TempDir Path folder;

  private ExportFile open(boolean overwrite) throws IOException {
    var silent = new PrintWriter(Writer.nullWriter());
    return new ExportFile(
        folder.resolve("out.jsonl"),
        overwrite,
        FileFormat.JSONL,
        new Terminal(silent, silent, false, false));
  }

  private static void write(ExportFile out, String text) {
    out.write(List.of(text), JsonNodeFactory.instance::objectNode);
  }

  @Test
  void anExportIsWholeThoughAnotherOfTheSameNameBeginsAndFails() throws IOException {
    String wide = "x".repeat(100_000);
    try (ExportFile first = open(true)) {
      write(first, wide);
      open(true).close();
      write(first, "last");
      first.finish();
    }

    assertThat(Files.readAllLines(folder.resolve("out.jsonl")))
        .containsExactly("[\"" + wide + "\"]", "[\"last\"]");
    assertThat(folder.toFile().list()).containsExactly("out.jsonl");
  }

  @Test
  void aFileThatAppearsMeanwhileIsNotReplacedUnasked() throws IOException {
    try (ExportFile out = open(false)) {
      Files.writeString(folder.resolve("out.jsonl"), "theirs");
      assertThatThrownBy(out::finish).hasMessageContaining("--overwrite");
    }

    assertThat(folder.resolve("out.jsonl")).hasContent("theirs");
  }
}
