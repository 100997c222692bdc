package dev.unpick.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The commands while one of two partitions is down. */
@Timeout(180)
class CommandsInAnOutageTest extends InProcessCafe {

  @Override
  String layout() {
    return TWO_NODES;
  }

  @Test
  void listingsNameWhatTheyLack_andOrdersAreSaved() throws IOException {
    try (var _ = start("n1")) {
      try (var _ = start("n2")) {
        for (String key : List.of(ON_N1, ON_N2)) {
          exits(0, "edit", "cafe.tab", key, "note=hello", "--insert", "--as=bot");
        }
        exits(0, "call", "cafe.tip", "{\"jar\":\"" + ON_N2 + "\",\"cents\":9}", "--as=tipper");
        exits(0, "revoke", "tipper", "--apply", "--reason=Wrong");
        assertThat(exits(3, "repair", "watch", "1", "--settled").has("missing")).isFalse();
      }

      assertThat(incomplete("activity", "bot", "--requests").get("items"))
          .extracting(item -> item.at("/action/key").asText())
          .containsExactly(ON_N1);
      assertThat(
              incomplete("activity", "bot")
                  .at("/counts/cafe")
                  .valueStream()
                  .mapToInt(JsonNode::asInt)
                  .sum())
          .isEqualTo(1);
      assertThat(incomplete("activity").at("/principals/0/principal").asText()).isEqualTo("bot");
      assertThat(incomplete("decision", "list").get("groups")).isEmpty();
      incomplete("repair", "watch", "1", "--settled");
      incomplete("repair", "show", "1");
      incomplete("repair", "effects", "1");
      incomplete("history", "cafe.tab", ON_N2);
      incomplete("why", "cafe.tab", ON_N2, "note");
      incomplete("why", "cafe.tab", ON_N2, "note", "--sources");
      exits(0, "history", "cafe.tab", ON_N1);

      assertThat(incomplete("revoke", "bot", "--reason=Wrong").at("/actions/undone").asInt())
          .isEqualTo(1);
      incomplete("decision", "list", "--plan=2");
      incomplete("repair", "cost", "2");
      assertThat(approve(2).get("state").asText()).isEqualTo("applying");
      incomplete("revoke", "other", "--reason=Wrong");
      assertThat(approve(3).get("state").asText()).isEqualTo("waiting");
    }
  }

  @Test
  void bothDisksAreLost_andEachMachineIsRestoredInTurn() throws Exception {
    addSetting(BACKUP);
    Instant cut;
    try (var _ = start("n1");
        var _ = start("n2")) {
      exits(0, "edit", "cafe.tab", ON_N2, "note=hello", "--insert", "--as=bot");
      cut = Instant.now();
      exits(
          0,
          "revoke",
          "bot",
          "--service=cafe",
          "--since=2020-01-01T00:00Z",
          "--apply",
          "--reason=Wrong");
      long done = Instant.now().toEpochMilli() * 1000;
      while (exits(0, "backup", "list").at("/incarnations/first/0/latestMicros").asLong() < done) {
        Thread.sleep(100);
      }
    }
    Files.move(folder.resolve("data"), folder.resolve("lost"));

    assertThat(exits(0, "backup", "check", "--at=" + cut).get("groups").asInt()).isEqualTo(3);
    assertThat(exits(1, "restore", "--at=2d").get("error").asText()).contains("It covers");
    JsonNode first = exits(0, "restore", "--from=" + folder, "--at=" + cut, "--node=n1");
    exits(0, "restore", "--node=n2", "--ticket=" + first.get("ticket").asText());
    try (var _ = start("n1");
        var _ = start("n2")) {
      assertThat(exits(0, "get", "cafe.tab", ON_N2).toString()).contains("hello");
      assertThat(exits(0, "restore", "status").at("/restore/revocations/0/only/service").asText())
          .isEqualTo("cafe");
      exits(1, "restore", "release", "--reason=Checked");
      exits(0, "restore", "release", "--reason=Checked", "--without-revocations");
    }
  }

  @Test
  void aDecisionThatAwaitsItsApproversNeedsAttentionToo() throws IOException {
    addSetting("secondApproval: {actions: 0}\n");
    try (var _ = start("n1");
        var _ = start("n2")) {
      exits(0, "edit", "cafe.menu", "tea", "price=90", "--insert", "--as=bot");
      exits(0, "get", "cafe.menu", "tea", "--as=clerk");
      JsonNode note = exits(0, "edit", "cafe.tab", ON_N1, "note=dear", "--insert", "--as=clerk");
      exits(3, "revoke", "bot", "--apply", "--reason=Wrong", "--as=ann");
      exits(0, "repair", "apply", "1", "--as=bob");

      exits(3, "decision", "undo", note.get("action").asText(), "--reason=Wrong");
    }
  }

  private JsonNode approve(int plan) {
    JsonNode repair =
        exits(0, "repair", "apply", Integer.toString(plan), "--no-wait").get("repair");
    assertThat(repair.get("orders").findValuesAsText("command")).containsExactly("revoke", "apply");
    return repair;
  }

  private JsonNode incomplete(String... arguments) {
    JsonNode result = exits(3, arguments);
    assertThat(result.get("missing")).hasToString("[\"cafe/1\"]");
    return result;
  }
}
