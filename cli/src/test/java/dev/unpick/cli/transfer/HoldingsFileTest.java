package dev.unpick.cli.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.api.Holdings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A reference that is misread counts as not listed, and its refund then leaves a second time. */
class HoldingsFileTest {
  private static final String CHARGE =
      "{\"reference\": \"A-1\", \"key\": \"5f3a.2-6ba1694756d84-13a1.2\", \"payload\": {\"p\":"
          + " 3}}\n";
  private static final String NOTHING = "{\"reference\": \"A-1\", \"payload\": null}\n";

  @TempDir Path folder;

  private List<Holdings.Item> read(String name, String text) throws IOException {
    Path file = Files.writeString(folder.resolve(name), text);
    return new HoldingsFile(new RecordFile(file, null, new TextOptions())).read();
  }

  @ParameterizedTest
  @ValueSource(strings = {"4.01235E+12", "A-17 ", "A-17\u00A0", "\u200BA-17"})
  void aReferenceThatASpreadsheetHasSpoiltIsRefused(String reference) {
    assertThatThrownBy(() -> read("a.csv", "reference,payload\nA-1,null\n" + reference + ",null"))
        .hasMessageContaining("line 3: the key");
    assertThatThrownBy(() -> read("a.jsonl", NOTHING.replace("A-1", reference)))
        .hasMessageContaining("line 1: the key");
  }

  @Test
  void anExportsApostropheIsTakenOff() throws IOException {
    assertThat(read("a.csv", "reference,payload\n'+4420,null\n'A-17 ,null\n'quoted,null"))
        .extracting(Holdings.Item::reference)
        .containsExactly("+4420", "A-17 ", "'quoted");
  }

  @ParameterizedTest
  @CsvSource({"a.csv, ''", "a.csv, 'reference,payload'", "a.jsonl, ''", "a.jsonl, '  '"})
  void whatAFailedExportLeavesIsRefused(String name, String text) {
    assertThatThrownBy(() -> read(name, text)).hasMessageContaining("lists nothing");
  }

  @Test
  void soAreJoinedExportsThatDisagree() throws IOException {
    for (String joined : List.of(CHARGE + NOTHING, NOTHING + CHARGE)) {
      assertThatThrownBy(() -> read("a.jsonl", joined))
          .hasMessageContainingAll("line 2", "another says that nothing stands");
    }
    assertThatThrownBy(() -> read("a.jsonl", CHARGE + CHARGE.replace(": 3", ": 4")))
        .hasMessageContainingAll("line 2", "for different things");
    assertThatThrownBy(() -> read("a.csv", "reference,note,payload\nnote,reference,payload\n"))
        .hasMessageContaining("line 2 looks like another header");
    assertThat(read("a.jsonl", CHARGE + CHARGE)).hasSize(2);
  }
}
