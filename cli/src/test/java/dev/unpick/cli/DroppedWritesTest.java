package dev.unpick.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import java.nio.file.Files;
import java.nio.file.Path;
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
        Path kept = folder.resolve("data/n3/group-1.kept-1");
        while (!Files.exists(kept)) {
          repeat("replica", "choose", "--winner=n1,n2", "--reason=Back");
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

  private String tip(int cents) {
    String input = "{\"jar\":\"j\",\"cents\":" + cents + "}";
    return exits(0, "call", "cafe.tip", input, "--as=tipper", "--forget-reads")
        .get("action")
        .asText();
  }
}
