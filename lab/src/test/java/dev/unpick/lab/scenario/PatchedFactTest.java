package dev.unpick.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.history.Ruling;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PatchedFactTest {
  private static final Table BIN = Table.of("depot", "bin");
  private static final Field<Long> SIZE = BIN.integer("size");
  private static final Endpoint<Note> SEND = new Endpoint<>("depot", "send", Note.class, "key");
  private static final Endpoint<Note> NOTE = new Endpoint<>("depot", "note", Note.class, "key");

  record Note(String key, long size) {}

  private static Service depot(int versions) {
    Service.Builder depot =
        Service.named("depot")
            .tables(BIN)
            .handler(
                Handler.of(
                    SEND,
                    1,
                    (context, input) ->
                        context.call(
                            "note",
                            NOTE,
                            new Note("noted", context.row(BIN, input.key()).get(SIZE)))));
    for (int version = 1; version <= versions; version++) {
      depot.handler(
          Handler.of(
                  NOTE,
                  version,
                  (context, input) ->
                      context.row(BIN, input.key()).insert().set(SIZE, input.size()))
              .fact());
    }
    return depot.build();
  }

  @Test
  void aReplacedInputIsNotQuestionedWhenItsParentOffersAnother() {
    TestCluster unpick = TestCluster.of(depot(1));
    unpick.as("ann").insert(BIN, "a", Map.of("size", 1));
    unpick.as("bot").set(SIZE, "a", 5L);
    unpick.as("ann").call(SEND, new Note("a", 0));
    unpick.revoke("bot");
    ActionId note = unpick.decisions().getFirst().action();
    unpick.decide(
        new Ruling.Verdict(note, Ruling.Choice.REPLACE, "{\"key\":\"noted\",\"size\":7}", 0));
    unpick.deploy(depot(2));
    unpick.patch(NOTE, 1, 2);

    unpick.reinstate("bot");

    assertThat(unpick.decisions()).isEmpty();
    assertThat(unpick.get(SIZE, "noted")).isEqualTo(7);
  }
}
