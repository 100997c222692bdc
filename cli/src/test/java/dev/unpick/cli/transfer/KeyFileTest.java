package dev.unpick.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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
