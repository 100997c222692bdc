package dev.unpick.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import dev.unpick.testsupport.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A ledger converts a posting at its rate, and the shop notes the sum that it answers with. */
final class PostingAnswerTest {
  record Entry(String key, long amount) {}

  record Answer(long converted, long fee) {}

  record Booked(String key, long converted) {}

  private final Table sales = Table.of("shop", "sale");
  private final Field<Long> due = sales.integer("due");
  private final Table rates = Table.of("ledger", "rate");
  private final Field<Long> times = rates.integer("times");
  private final Field<Long> fee = rates.integer("fee");
  private final Field<Long> cap = rates.integer("cap");
  private final Endpoint<Entry> sell = new Endpoint<>("shop", "sell", Entry.class, "key");
  private final Endpoint<Entry> post = new Endpoint<>("ledger", "post", Entry.class, "key");
  private final Endpoint<Booked> booked = new Endpoint<>("shop", "booked", Booked.class, "key");
  private final EffectKind<Entry> posting =
      EffectKind.into(post, "posting")
          .reversedBy(it -> new Entry(it.key, -it.amount))
          .onResult(booked);
  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop")
              .tables(sales)
              .effect(posting)
              .handler(Handler.of(sell, 1, (on, in) -> on.effect("it", posting, in.key, in)))
              .handler(
                  Handler.of(
                      booked, 1, (on, in) -> on.row(sales, in.key).insert().set(due, in.converted)))
              .build(),
          Service.named("ledger")
              .tables(rates)
              .handler(
                  Handler.answering(
                      post,
                      1,
                      (on, in) -> {
                        var rate = on.lookUp(rates, "usd");
                        if (in.amount > rate.get(cap)) {
                          throw new Rejection("Over the cap");
                        }
                        return new Answer(in.amount * rate.get(times), rate.get(fee));
                      }))
              .build());

  @Test
  void aPersonIsAskedWhenARepairChangesWhatTheSenderTook() {
    sellAfterSpoiling(times);

    unpick.revoke("bot");

    assertThat(asked()).containsExactly("answer-changed:ledger:post+posted");
    assertThat(unpick.decisions().getFirst().doubt().detail()).contains("converted", "shop.booked");
    unpick.amend(Amendment.replace(result(), Json.MAPPER.valueToTree(Map.of("converted", 200))));
    keep();
    assertThat(asked()).isEmpty();
    assertThat(unpick.get(due, "ann")).isEqualTo(200);
  }

  @Test
  void butNotForAMemberThatItDidNotTake() {
    sellAfterSpoiling(fee);

    unpick.revoke("bot");

    assertThat(asked()).isEmpty();
  }

  @Test
  void theFirstAnswerIsAskedAboutToo_sinceTheSenderMayHaveBeenGivenTheSecond() {
    sellAfterSpoiling(times);
    unpick.revoke("bot");
    unpick.amend(Amendment.replace(result(), Json.MAPPER.valueToTree(Map.of("converted", 200))));

    unpick.reinstate("bot");

    assertThat(asked()).hasSize(1);
    keep();
    assertThat(asked()).isEmpty();
  }

  @Test
  void aKeepLapsesOnceAnotherAnswerHasBeenAskedAbout() {
    sellAfterSpoiling(times);
    unpick.revoke("bot");
    keep();
    unpick.reinstate("bot");
    keep();

    unpick.revoke("bot");

    assertThat(asked()).hasSize(1);
    keep();
    assertThat(asked()).isEmpty();
  }

  @Test
  void butOutlastsAReplayThatGivesTheSameAnswer() {
    unpick.as("clerk").insert(rates, "usd", Map.of("times", 2, "fee", 1, "cap", 500));
    unpick.as("bot").set(times, "usd", 90L);
    unpick.as("other").set(fee, "usd", 90L);
    unpick.as("clerk").call(sell, new Entry("ann", 100));
    unpick.revoke("bot");
    keep();

    unpick.revoke("other");

    assertThat(asked()).isEmpty();
  }

  @Test
  void aPostingThatWasReversedIsNotAskedAbout_norIsItsReversal() {
    ActionId sale = sellAfterSpoiling(times);
    unpick.amend(Amendment.replace(sale, Json.MAPPER.valueToTree(Map.of("amount", 50))));
    assertThat(unpick.get(due, "ann")).isEqualTo(4500);

    unpick.revoke("bot");

    List<String> advice = unpick.decisions().stream().map(it -> it.doubt().detail()).toList();
    assertThat(advice)
        .anyMatch(it -> it.contains(":100}, and first answered {\"converted\":4500}"));
    KnownBug.stillBreaks(() -> assertThat(advice).hasSize(1));
  }

  @Test
  void aPostingThatIsKeptUnderAnotherCauseIsAskedAboutNext() {
    unpick.as("clerk").insert(rates, "usd", Map.of("times", 2, "fee", 1, "cap", 50));
    unpick.as("other").set(fee, "usd", 5L);
    unpick.as("bot").set(times, "usd", 90L);
    unpick.as("bot").set(cap, "usd", 500L);
    unpick.as("clerk").call(sell, new Entry("ann", 100));
    unpick.revoke("bot");
    assertThat(asked()).singleElement().asString().startsWith("now-rejected");

    keep();

    assertThat(asked()).containsExactly("answer-changed:ledger:post+posted");
    assertThat(unpick.decisions().getFirst().doubt().detail()).contains(":200}, and first");
    keep();
    assertThat(asked()).isEmpty();
    unpick.revoke("other");
    keep();
    assertThat(asked()).isEmpty();
    unpick.reinstate("bot");
    assertThat(asked()).containsExactly("answer-changed:ledger:post+posted");
  }

  private ActionId sellAfterSpoiling(Field<Long> field) {
    unpick.as("clerk").insert(rates, "usd", Map.of("times", 2, "fee", 1, "cap", 500));
    unpick.as("bot").set(field, "usd", 90L);
    ActionId sale = unpick.as("clerk").call(sell, new Entry("ann", 100)).action();
    assertThat(unpick.get(due, "ann")).isNotNull();
    return sale;
  }

  private ActionId result() {
    Group shop = unpick.cluster().partitionOf("shop", "ann");
    return new ActionId(
        shop.number(), new Archive(shop.store()).actions(0, 10).getLast().position());
  }

  private void keep() {
    var open = unpick.decisions().getFirst();
    unpick.decide(new Ruling.Verdict(open.action(), Ruling.Choice.KEEP, "", open.doubt().seen()));
  }

  /** The groups of the open decisions, with which the oracle must agree. */
  private List<String> asked() {
    var stores = unpick.cluster().partitions().stream().map(Group::store).toList();
    assertThat(Oracle.of(unpick.cluster().catalog(), stores, unpick.repairs()).check().examples())
        .isEmpty();
    var operator = unpick.cluster().inspector(Viewer.operator("olga"));
    return operator.decisionGroups(DecisionFilter.OPEN).stream().map(DecisionGroup::id).toList();
  }
}
