package dev.unpick.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class KeyFileTest {
  @TempDir Path folder;

  private static List<String> read(Path file, String... options) throws IOException {
    String[] all =
        Stream.concat(Stream.of("--file=" + file), Stream.of(options)).toArray(String[]::new);
    return CommandLine.populateCommand(new KeyFile(), all).read();
  }

  private List<String> read(String name, String text, String... options) throws IOException {
    return read(Files.writeString(folder.resolve(name), text), options);
  }

  @Test
  void filesAreReadAsPeopleSaveThem() throws IOException {
    assertThat(read("a.txt", "\uFEFFc1\r\n\r\n c,2 \r\n")).containsExactly("c1", "c,2");
    assertThat(
            read(
                "a.csv",
                "\uFEFFName;Customer ID\r\n\"Ann; B\";007\r\n;\r\n",
                "--key=customer id",
                "--delimiter=;"))
        .containsExactly("007");
    assertThat(read("a.csv", "c1\nc2\n", "--no-header")).containsExactly("c1", "c2");
    assertThat(read("a.jsonl", "{\"key\": 7}\n{\"key\": \"é\"}\n")).containsExactly("7", "é");
    assertThat(
            read(
                Files.writeString(folder.resolve("a.tsv"), "key\tname\né\tAnn\n", UTF_16),
                "--encoding=UTF-16"))
        .containsExactly("é");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          name,orders,id/Lee,1,18/Smith,Jo,3,17   | line 3: column 4 has the value "17"
          name,id,note/Smith,3,17,                | line 2: it has 4 columns, and the first line 3
          name,orders,id/Lee,18                   | line 2: it ends before the column id
          name,id,orders/18,1                     | line 2: it ends before the column orders
          id,orders/21,1/orders,id/5,22           | line 3 looks like another header
          id,orders/21,1/Orders,Customer/5,22     | line 3 looks like another header
          id,orders/21,1/id,orders/22,5           | line 3: it repeats the header
          """)
  void aLineThatCouldEraseSomebodyElseIsRefused(String lines, String refusal) {
    assertThatThrownBy(() -> read("a.csv", lines.replace('/', '\n'), "--key=id"))
        .hasMessageContaining(refusal);
  }

  @Test
  void soIsOneWithNoHeader() {
    assertThatThrownBy(() -> read("a.csv", "18,Lee\n1,017,Smith\n", "--no-header"))
        .hasMessageContaining("line 2");
  }

  @Test
  void aColumnCannotBeNamedWithoutAHeader() {
    assertThatThrownBy(() -> read("a.csv", "1,9\n", "--no-header", "--key=2"))
        .hasMessageContaining("--key");
  }

  @Test
  void aRowThatOnlyLooksLikeAHeaderIsTakenOnTheUsersWord() throws IOException {
    assertThat(read("a.csv", ",id,country\n0,17,ID\n", "--key=id", "--one-header"))
        .containsExactly("17");
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.json", "a.xlsx", "leavers", "a.txt"})
  void aFileOfAnUnknownKindIsNotTakenForAKeyOnEachLine(String name) {
    assertThatThrownBy(() -> read(name, "[{\"id\": 7}]\n", "--key=id"))
        .hasMessageContaining("must end in .csv");
  }

  @ParameterizedTest
  @ValueSource(strings = {"1.23457E+15", "c1 ", "\u200Ec1"})
  void aSpoiltKeyIsRefusedInJsonLinesToo(String key) {
    assertThatThrownBy(() -> read("a.jsonl", "{\"key\": \"" + key + "\"}"))
        .hasMessageContaining("line 1: the key");
  }

  @Test
  void theReadingEndsAtTheFirstKeyPastTheLimit() {
    String keys = IntStream.range(0, 20_000).mapToObj(n -> "c" + n).collect(joining("\n"));

    assertThatThrownBy(() -> read("a.txt", "c0\n" + keys))
        .hasMessageContaining("line 10002: an order takes 10,000 keys at most");
  }

  @Test
  void whatWouldEraseNobodyOrSkipSomebodyIsRefused() {
    assertThatThrownBy(() -> read("a.csv", "c1\nc2\n")).hasMessageContaining("--no-header");
    assertThatThrownBy(() -> read("a.csv", "key\n1.23457E+15\n"))
        .hasMessageContaining("line 2: the key 1.23457E+15 has been rounded");
    assertThatThrownBy(() -> read("a.csv", "key,name\n,Ann\n"))
        .hasMessageContaining("line 2: it has no key");
    assertThatThrownBy(() -> read("a.txt", "c1\tAnn\n")).hasMessageContaining("--delimiter");
    assertThatThrownBy(() -> read("a.csv", "key\n")).hasMessageContaining("has no keys");
    assertThatThrownBy(() -> read(Files.writeString(folder.resolve("a.txt"), "c1", UTF_16)))
        .hasMessageContaining("--encoding");
  }
}
