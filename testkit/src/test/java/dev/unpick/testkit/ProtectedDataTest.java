package dev.unpick.testkit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables that only handlers write, read-only handlers, and upserts. */
class ProtectedDataTest {
  private static final Table ITEM = Table.of("shop", "item");
  private static final Field<Long> PRICE = ITEM.integer("price");
  private static final Field<String> NOTE = ITEM.text("note");
  private static final Table LEDGER = Table.of("shop", "ledger").handlersOnly();
  private static final Field<Long> BALANCE = LEDGER.counter("balance");

  record Ask(String key, String also) {}

  private static final Endpoint<Ask> POST = new Endpoint<>("shop", "post", Ask.class, "key");
  private static final Endpoint<Ask> QUOTE = new Endpoint<>("shop", "quote", Ask.class, "key");
  private static final EffectKind<Ask> MAIL = EffectKind.through("post", "mail", Ask.class);

  private final TestCluster test = TestCluster.of(shop(LEDGER));

  private static Service shop(Table ledger) {
    return Service.named("shop")
        .tables(ITEM, ledger)
        .effect(MAIL)
        .handler(Handler.of(POST, 1, (it, ask) -> it.row(LEDGER, ask.key).upsert().add(BALANCE, 5)))
        .handler(Handler.answering(QUOTE, 1, ProtectedDataTest::quote).readOnly())
        .build();
  }

  private static long quote(Context context, Ask ask) {
    switch (ask.also) {
      case "write" -> context.row(LEDGER, ask.key).insert();
      case "call" -> context.call("post", POST, ask);
      case "effect" -> context.effect("mail", MAIL, ask.key, ask);
      case "serial" -> context.serial("quotes", "own");
      default -> {}
    }
    return context.row(ITEM, ask.key).get(PRICE);
  }

  @Test
  void onlyHandlersWriteAClosedTable() {
    test.as("ann").call(POST, new Ask("a", ""));
    test.as("ann").call(POST, new Ask("a", ""));
    Actor admin = test.as("admin");

    for (Executable edit :
        List.<Executable>of(
            () -> admin.delete(LEDGER, "a"),
            () -> admin.set(BALANCE, "a", 1L),
            () -> admin.insert(LEDGER, "b", Map.of()),
            () -> admin.upsert(LEDGER, "b", Map.of()),
            () -> admin.cite(admin.readRow(LEDGER, "a").receipt()).save(LEDGER, "a", Map.of()))) {
      assertThatThrownBy(edit::execute).hasMessageContaining("Only handlers write shop.ledger");
    }
    assertThat(test.get(BALANCE, "a")).isEqualTo(10);
  }

  @Test
  void anEditFromBeforeItsTableWasClosedStandsButOnlyAnOperatorReplacesIt() {
    Table open = Table.of("shop", "ledger");
    open.counter("balance");
    var test = TestCluster.of(shop(open));
    test.as("bot").insert(ITEM, "tea", Map.of("price", 9));
    Actor clerk = test.as("clerk");
    clerk.read(PRICE, "tea");
    ActionId edit = clerk.insert(LEDGER, "a", Map.of("balance", 9)).action();
    test.deploy(shop(LEDGER));
    test.revoke("bot");
    var order =
        Json.read(
            "{\"choice\":\"replace\",\"reason\":\"r\",\"ids\":[\"%s\"],\"input\":{\"fields\":{\"balance\":2}}}"
                .formatted(edit),
            DecisionOrder.class);

    assertThatThrownBy(
            () -> test.cluster().inspector(Viewer.agent(Caller.of("clerk"))).decide(order))
        .hasMessageContaining("Only handlers write");
    test.cluster().inspector(Viewer.operator("olga")).decide(order);
    test.finish(test.repairs().getLast());
    assertThat(test.get(BALANCE, "a")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"call", "effect", "serial", "write"})
  void aReadOnlyHandlerThatChangesAnythingIsRefused(String change) {
    test.as("ann").insert(ITEM, "tea", Map.of("price", 4));

    assertThatThrownBy(() -> test.as("ann").call(QUOTE, new Ask("tea", change)))
        .hasMessageContaining("A read-only handler may not");
    assertThat(test.as("ann").call(QUOTE, new Ask("tea", "")).answer()).isEqualTo("4");
    assertThat(test.exists(LEDGER, "tea")).isFalse();
  }

  @Test
  void aHandlerThatWritesDoesNotRunOnTheRightsOfAQuery() {
    String input = Json.write(new Ask("a", ""));
    var command = new Command.Invoke(Caller.of("reader"), "", "post", input, List.of(), true);

    Reply reply = test.cluster().call(test.cluster().partitionOf("shop", "a"), command);

    assertThat(((Reply.Refused) reply).problem()).isEqualTo(Problem.UNAVAILABLE);
    assertThat(test.exists(LEDGER, "a")).isFalse();
  }

  @Test
  void aRepairAsksNothingAboutAQueryButAsksWhoeverActedOnItsAnswer() {
    test.as("ann").insert(ITEM, "tea", Map.of("price", 4));
    test.as("bot").set(PRICE, "tea", 99L);
    test.as("bot").insert(ITEM, "fake", Map.of("price", 1));
    Actor reader = test.as("reader");
    reader.read(PRICE, "tea");
    Reply.Done changes = reader.call(QUOTE, new Ask("tea", ""));
    Reply.Done vanishes = reader.call(QUOTE, new Ask("fake", ""));
    List<ActionId> based =
        List.of(changes, vanishes).stream()
            .map(answer -> test.as("clerk").cite(requireNonNull(answer.receipt())))
            .map(clerk -> clerk.call(POST, new Ask("a", "")).action())
            .toList();

    test.revoke("bot");
    assertThat(test.decisions()).extracting(Decision::action).isEqualTo(based);
    test.reinstate("bot");
    assertThat(test.decisions()).isEmpty();
  }

  @Test
  void anUpsertIsReplayedOnWhateverIsThenThere() {
    test.as("ann").insert(ITEM, "deleted", Map.of("price", 4));
    test.as("bot").delete(ITEM, "deleted");
    test.as("bot").upsert(ITEM, "made", Map.of("price", 99));
    for (String key : List.of("deleted", "made")) {
      test.as("ann").upsert(ITEM, key, Map.of("note", "mine"));
    }
    assertThat(fields("made")).hasToString("{\"price\":99,\"note\":\"mine\"}");
    assertThat(test.get(NOTE, "deleted")).isEqualTo("mine");

    test.revoke("bot");

    assertThat(fields("made")).hasToString("{\"note\":\"mine\"}");
    assertThat(fields("deleted")).hasToString("{\"price\":4,\"note\":\"mine\"}");
    assertThat(test.decisions()).isEmpty();
  }

  private ObjectNode fields(String key) {
    return requireNonNull(test.as("test").readRow(ITEM, key).fields());
  }
}
