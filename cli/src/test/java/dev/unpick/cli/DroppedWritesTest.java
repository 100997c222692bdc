package dev.unpick.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What an operator learns of a fork's losing side. */
@Timeout(240)
class DroppedWritesTest extends InProcessCafe {
  @Override
  String layout() {
    return """
    services: [{name: cafe, partitions: 1, placement: [[n1, n2, n3]]}]
    coordinator: {placement: [n1, n2, n3]}
    nodes:
      - {name: n1, port: %s, peerPort: %s}
      - {name: n2, port: %s, peerPort: %s}
      - {name: n3, port: %s, peerPort: %s}
    """;
  }

  @Test
  void itsOwnActionsAndEffectsAreListed_andNoOthers() throws Exception {
    try (var _ = start("n1");
        var _ = start("n2")) {
      try (var _ = start("n3")) {
        tip(111);
        repeat("status");
      }
      tip(222);
    }
    try (var _ = start("n3")) {
      repeat("replica", "resume", "--gone=n1,n2", "--reason=Lost");
      String dropped = tip(333);
      try (var _ = start("n1");
          var _ = start("n2")) {
        JsonNode preview;
        do {
          preview = repeat("replica", "choose", "--winner=n3", "--dry-run", "--reason=Look").json();
        } while (preview.get("dropped").size() < 2);
        assertThat(linesOf(preview)).contains(":222}").doesNotContain(":111}", ":333}");
        preview = repeat("replica", "choose", "--winner=n1", "--dry-run", "--reason=Look").json();
        assertThat(linesOf(preview)).contains(dropped).doesNotContain(":111}", ":222}");
        Path written = Path.of(preview.findValue("file").asText());
        Files.delete(written);

        Path kept = folder.resolve("data/n3/group-1.kept-1");
        while (!Files.exists(kept)) {
          repeat("replica", "choose", "--winner=n1,n2", "--reason=Back");
        }
        try (Stream<Path> files = Files.list(written.getParent())) {
          assertThat(files.toList()).anySatisfy(it -> assertThat(it).content().contains(dropped));
        }
        Path list = folder.resolve("dropped.jsonl");

        repeat("replica", "dropped", kept.toString(), "--out=" + list);

        assertThat(Files.readAllLines(list))
            .allMatch(line -> line.contains(":333}"))
            .first(STRING)
            .contains(dropped, "\"tipper\"", "\"kind\":\"tip\"");
      }
    }
  }

  private static String linesOf(JsonNode chosen) throws IOException {
    var lines = new StringBuilder();
    for (String file : chosen.findValuesAsText("file")) {
      lines.append(Files.readString(Path.of(file)));
    }
    return lines.toString();
  }

  private String tip(int cents) {
    String input = "{\"jar\":\"j\",\"cents\":" + cents + "}";
    return exits(0, "call", "cafe.tip", input, "--as=tipper", "--forget-reads")
        .get("action")
        .asText();
  }
}
