package dev.unpick.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AmendmentFileTest {
  @TempDir Path folder;

  @Test
  void spacesArePaddingOnlyIfTheHeaderHasThemToo() throws IOException {
    assertThat(values(",", "action, name, note\n1-17, Mug, \"a, b\""))
        .isEqualTo(Map.of("name", "Mug", "note", "a, b"));
    assertThat(values(",", "action,name\n1-17, Mug")).isEqualTo(Map.of("name", " Mug"));
  }

  @Test
  void whatCannotBeReadTwiceIsRefused() {
    var device = file(Path.of("/dev/null"), FileFormat.CSV, ",");

    assertThatThrownBy(() -> device.read((_, _) -> {})).hasMessageContaining("an ordinary file");
  }

  @ParameterizedTest
  @CsvSource({"';', 1.200", "',', 1.23457E+12", "',', 4E+15"})
  void aNumberThatASpreadsheetMayHaveChangedIsRefused(String delimiter, String cell) {
    assertThatThrownBy(() -> price(delimiter, cell))
        .hasMessageContainingAll("line 2", "price", cell, "grouped or rounded");
  }

  @ParameterizedTest
  @CsvSource({"',', 1.200", "';', 12.50", "';', 0.125", "';', 1200", "',', 12E45"})
  void anyOtherCellIsPassedOn(String delimiter, String cell) throws IOException {
    assertThat(price(delimiter, cell)).isEqualTo(Map.of("price", cell));
  }

  @ParameterizedTest
  @CsvSource({"300000, '\"'", "17000000, ''"})
  void anOverlongCellIsRefusedWithTheLineThatItStartsOn(int chars, String end) {
    assertThatThrownBy(() -> price(",", "\"" + "x\n".repeat(chars / 2) + end))
        .hasMessageContainingAll("line 2", "has over");
  }

  @ParameterizedTest
  @ValueSource(ints = {300_000, 17_000_000})
  void soIsAnOverlongJsonLine(int chars) throws IOException {
    String line = "\n{\"action\": \"1-17\", \"input\": {\"a\": \"" + "x".repeat(chars) + "\"}}";
    Path path = Files.writeString(folder.resolve("amendments.jsonl"), line);
    var file = file(path, FileFormat.JSONL, ",");

    assertThatThrownBy(() -> file.read((_, _) -> {})).hasMessageContainingAll("line 2", "has over");
  }

  private static AmendmentFile file(Path path, FileFormat format, String delimiter) {
    var saved = new TextOptions();
    saved.delimiter = delimiter;
    return new AmendmentFile(new RecordFile(path, format, saved), List.of());
  }

  private Map<String, String> price(String delimiter, String cell) throws IOException {
    return values(delimiter, "action" + delimiter + "price\n1-17" + delimiter + cell);
  }

  private Map<String, String> values(String delimiter, String text) throws IOException {
    Path file = Files.writeString(folder.resolve("amendments.csv"), text);
    var values = new HashMap<String, String>();
    file(file, FileFormat.CSV, delimiter)
        .read((amendment, _) -> values.putAll(Objects.requireNonNull(amendment.values())));
    return values;
  }
}
