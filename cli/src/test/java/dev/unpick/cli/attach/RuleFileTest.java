package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.attach.rules.RuleFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RuleFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @CsvSource({"*pence, *pence is an alias", "!env pence, the tag !env has no meaning"})
  void aValueThatTheParserWouldTakeForAColumnIsRefused(String value, String why)
      throws IOException {
    String rules = "derive:\n  lines.pence: &pence items.pence\n  lines.list_pence: " + value;
    Path file = Files.writeString(folder.resolve("rules.yaml"), rules);

    assertThatThrownBy(() -> RuleFile.read(file)).hasMessageContaining("line 3: " + why);
  }

  @Test
  void aFileThatNoArrayCouldHoldIsRefusedByItsSize() throws IOException {
    Path file = folder.resolve("rules.yaml");
    try (var sparse = new RandomAccessFile(file.toFile(), "rw")) {
      sparse.setLength(3L << 30);
    }

    assertThatThrownBy(() -> RuleFile.read(file)).hasMessageContaining("over 3 MiB");
  }
}
