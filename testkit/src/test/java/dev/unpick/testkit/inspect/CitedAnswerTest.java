package dev.unpick.testkit.inspect;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Paging;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Ann asks one service for a word that a bot has spoiled, and makes a note in another. */
final class CitedAnswerTest {
  record Ask(String id) {}

  private final Table sign = Table.of("shop", "sign");
  private final Field<String> word = sign.text("word");
  private final Table note = Table.of("books", "note");
  private final Field<?> amount = note.decimal("amount");
  private final Endpoint<Ask> ask = new Endpoint<>("shop", "ask", Ask.class, "id");
  private final TestCluster test =
      TestCluster.of(
          Service.named("shop")
              .tables(sign)
              .handler(
                  Handler.answering(ask, 1, (context, in) -> context.row(sign, in.id()).get(word)))
              .build(),
          Service.named("books").tables(note).build());
  private final Inspector inspector = Teashop.inspect(test);

  /** Returns how the answer is named. */
  private String cite(String wrong) {
    test.as("owner").insert(sign, "door", Map.of("word", "open"));
    test.as("bot").set(word, "door", wrong);
    Actor ann = test.as("ann");
    Reply.Done answer = ann.call(ask, new Ask("door"));
    ann.cite(requireNonNull(answer.receipt())).insert(note, "n", Map.of(amount.name(), 1));
    return "shop.$answer " + answer.action() + " answer: ";
  }

  private Decision only(DecisionFilter filter) {
    List<Decision> open = inspector.decisions(filter, new Paging(null, 10)).items();
    assertThat(open).hasSize(1);
    return open.getFirst();
  }

  @Test
  void aDecisionShowsTheAnswerSeenAndTheRightOne_onAPlanToo() {
    String expected = cite("shut") + "\"shut\" -> \"open\"";
    var plan = test.plan("bot");
    assertThat(Teashop.text(only(new DecisionFilter(plan.id(), null, null)).reads()))
        .containsExactly(expected);

    test.apply(plan);
    assertThat(Teashop.text(only(DecisionFilter.OPEN).reads())).containsExactly(expected);
    assertThat(inspector.decisionGroups(DecisionFilter.OPEN).getFirst().example())
        .isEqualTo(only(DecisionFilter.OPEN));
  }

  /** Its partition has only checked a receipt for a row, and so hears of none of its answers. */
  @Test
  void aRepairedAnswerIsStaleInItsOwnPartitionToo() {
    test.as("owner").insert(sign, "door", Map.of("word", "open"));
    Actor owner = test.as("owner");
    owner.read(word, "door");
    owner.insert(sign, "door/back", Map.of("word", "open"));
    test.as("bot").set(word, "door", "shut");
    Receipt answer = requireNonNull(test.as("ann").call(ask, new Ask("door")).receipt());
    test.revoke("bot");

    assertThatThrownBy(() -> test.as("ann").cite(answer).set(word, "door/back", "shut"))
        .hasMessageContaining("Read again");
  }

  @Test
  void aLongAnswerIsUnknown() {
    String name = cite("x".repeat(5000));
    test.revoke("bot");

    assertThat(Teashop.text(only(DecisionFilter.OPEN).reads()))
        .containsExactly(name + "{\"unknown\":true} -> \"open\"");
  }

  @Test
  void aReplacementWithAnOversizedDecimalIsRefused() {
    cite("shut");
    test.revoke("bot");
    DecisionOrder order =
        DecisionOrder.of("replace", "more", List.of(only(DecisionFilter.OPEN).id()))
            .withInput(Json.read("{\"fields\":{\"amount\":1e101}}", ObjectNode.class));

    assertThatThrownBy(() -> inspector.decide(order)).hasMessageContaining("100 digits");
  }
}
