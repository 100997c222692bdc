package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A refund has not left yet when a decision is opened that could change it again. */
final class LaterDecisionsTest {
  private static final Duration WHILE = Duration.ofSeconds(10);

  record Sale(String customer) {}

  record Charge(String customer, long cents) {}

  private static final Table ITEM = Table.of("shop", "item");
  private static final Field<Long> PRICE = ITEM.integer("price");
  private static final Table TERMS = Table.of("crm", "terms");
  private static final Field<Long> RANK = TERMS.integer("rank");
  private static final Field<Long> DISCOUNT = TERMS.integer("discount");
  private static final Endpoint<Sale> SELL = new Endpoint<>("shop", "sell", Sale.class, "customer");
  private static final Endpoint<Sale> QUOTE =
      new Endpoint<>("shop", "quote", Sale.class, "customer");
  private static final Endpoint<Sale> ACCEPT =
      new Endpoint<>("shop", "accept", Sale.class, "customer");
  private static final EffectKind<Charge> CHARGE =
      EffectKind.through("bank", "charge", Charge.class)
          .deduplicatedFor(Duration.ofDays(1))
          .limitedTo(1)
          .reversedBy(it -> new Charge(it.customer, -it.cents))
          .adjustedBy((sent, right) -> new Charge(sent.customer, right.cents - sent.cents));

  private final TestCluster unpick =
      TestCluster.of(
          Service.named("shop")
              .tables(ITEM)
              .effect(CHARGE)
              .handler(Handler.of(SELL, 1, LaterDecisionsTest::sell))
              .handler(Handler.of(QUOTE, 1, LaterDecisionsTest::quote))
              .handler(Handler.of(ACCEPT, 1, LaterDecisionsTest::accept))
              .build(),
          Service.named("crm").tables(TERMS).build(),
          Service.named("idle").build());

  private static long priceFor(Context context, Sale in) {
    long off = context.lookUp(TERMS, in.customer).find(DISCOUNT).orElse(0L);
    return context.lookUp(ITEM, "tea").get(PRICE) - off;
  }

  private static void sell(Context context, Sale in) {
    context.effect("pay", CHARGE, in.customer, new Charge(in.customer, priceFor(context, in)));
  }

  private static void quote(Context context, Sale in) {
    context.row(ITEM, in.customer).insert().set(PRICE, priceFor(context, in));
  }

  private static void accept(Context context, Sale in) {
    long cents = context.row(ITEM, in.customer).get(PRICE);
    context.effect("pay", CHARGE, in.customer, new Charge(in.customer, cents));
  }

  @BeforeEach
  void raiseThePriceAndTheRank() {
    unpick.as("ann").insert(ITEM, "tea", Map.of("price", 100));
    unpick.as("ann").insert(TERMS, "zoe", Map.of("rank", 1, "discount", 0));
    unpick.as("pricer").set(PRICE, "tea", 900L);
    unpick.as("ranker").set(RANK, "zoe", 9L);
  }

  private void giveADiscountThatRestsOn(Field<Long> field, String key) {
    Actor clerk = unpick.as("clerk");
    clerk.read(field, key);
    clerk.set(DISCOUNT, "zoe", 30L);
  }

  private void sellAtADiscountThatRestsOnTheRank() {
    giveADiscountThatRestsOn(RANK, "zoe");
    unpick.as("till").call(SELL, new Sale("zoe"));
    unpick.settleAfterEachWrite(false);
  }

  private List<Long> charges() {
    return unpick.receivers().sent(CHARGE).stream()
        .filter(it -> it.customer.equals("zoe"))
        .map(Charge::cents)
        .toList();
  }

  private void pass(Duration time) {
    unpick.cluster().timeline().runFor(time);
  }

  private void revokeAndGoOn(String agent) {
    unpick.await(unpick.startRevoking(agent), RepairView.State.DONE);
  }

  private void assertThatOneRefundFollowsTheAnswer() {
    pass(WHILE.multipliedBy(30));
    assertThat(charges()).as("while the decision is open").containsExactly(870L);

    unpick.decide(Ruling.Verdict.cancel(unpick.decisions().getFirst().action()));
    assertThat(charges()).containsExactly(870L, -770L);
  }

  /** N6301. */
  @Test
  void aRefundWaitsForADecisionThatWasOpenedWhileItWasWithheld() {
    sellAtADiscountThatRestsOnTheRank();
    RepairView plan = unpick.plan("pricer");
    unpick.order(new Control.Apply(unpick.author(), plan.id(), 0L));
    unpick.await(plan, RepairView.State.NEEDS_APPROVAL);
    pass(WHILE);
    revokeAndGoOn("ranker");

    unpick.order(new Control.Apply(unpick.author(), plan.id(), 10L));

    assertThatOneRefundFollowsTheAnswer();
  }

  @Test
  void alsoIfTheRepairThatHasOpenedItAwaitsAnAbsentService() {
    sellAtADiscountThatRestsOnTheRank();
    RepairView plan = unpick.plan("pricer");
    unpick.order(new Control.Apply(unpick.author(), plan.id(), 0L));
    unpick.await(plan, RepairView.State.NEEDS_APPROVAL);
    pass(WHILE);
    Group idle = unpick.cluster().partitionOf("idle", "any");
    idle.stop(0);
    unpick.startRevoking("ranker");
    pass(WHILE);
    assertThat(unpick.get(RANK, "zoe")).isEqualTo(1);

    unpick.order(new Control.Apply(unpick.author(), plan.id(), 10L));
    pass(WHILE);
    idle.start();

    assertThatOneRefundFollowsTheAnswer();
  }

  private void queueItBehindOtherRefunds() {
    for (int customer = 0; customer < 100; customer++) {
      unpick.as("till").call(SELL, new Sale("customer " + customer));
    }
    sellAtADiscountThatRestsOnTheRank();
    pass(WHILE.multipliedBy(20));
    revokeAndGoOn("pricer");
    pass(WHILE);
  }

  @Test
  void orWhileItWasQueuedBehindOthers() {
    queueItBehindOtherRefunds();

    revokeAndGoOn("ranker");

    assertThatOneRefundFollowsTheAnswer();
  }

  /** The outage keeps the second repair open, and only its end has the queued steps reviewed. */
  @Test
  void alsoIfItsTurnComesBeforeThatRepairHasEnded() {
    queueItBehindOtherRefunds();
    Group idle = unpick.cluster().partitionOf("idle", "any");
    idle.stop(0);
    unpick.startRevoking("ranker");
    pass(WHILE);
    assertThat(unpick.get(RANK, "zoe")).isEqualTo(1);
    assertThat(unpick.decisions()).hasSize(1);
    assertThat(charges()).as("when the decision is opened").containsExactly(870L);

    pass(WHILE.multipliedBy(30));

    KnownBug.stillBreaks(
        () -> assertThat(charges()).as("while the decision is open").containsExactly(870L));
    idle.start();
    pass(WHILE);
    unpick.decide(Ruling.Verdict.cancel(unpick.decisions().getFirst().action()));
    pass(WHILE);
    assertThat(charges().stream().mapToLong(Long::longValue).sum()).isEqualTo(100);
  }

  @Test
  void orWhileAPlanHeldIt() {
    queueItBehindOtherRefunds();
    RepairView plan =
        unpick.order(
            new Control.Revoke(
                unpick.author(), List.of(new Ruling.Revoke("till", 0, Long.MAX_VALUE)), false));
    pass(WHILE.multipliedBy(20));
    revokeAndGoOn("ranker");

    unpick.order(new Control.Discard(unpick.author(), plan.id()));

    assertThatOneRefundFollowsTheAnswer();
  }

  /** In an outage, the sale is published long before its repair ends. */
  @Test
  void orByTheRepairThatHeldIt() {
    for (int customer = 0; customer < 100; customer++) {
      unpick.as("till").call(SELL, new Sale("customer " + customer));
    }
    Actor clerk = unpick.as("clerk");
    clerk.read(RANK, "zoe");
    clerk.call(SELL, new Sale("zoe"));
    revokeAndGoOn("pricer");
    RepairView plan =
        unpick.order(
            new Control.Revoke(
                unpick.author(), List.of(new Ruling.Revoke("ranker", 0, Long.MAX_VALUE)), false));
    pass(WHILE.multipliedBy(20));
    Group idle = unpick.cluster().partitionOf("idle", "any");
    idle.stop(0);

    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    pass(WHILE);
    assertThat(unpick.get(RANK, "zoe")).isEqualTo(1);
    idle.start();
    pass(WHILE);

    assertThat(unpick.decisions()).hasSize(1);
    assertThat(charges()).containsExactly(900L);
  }

  /** N6302. */
  @Test
  void aRefundGoesOnWaitingForADecisionThatItsPartitionHasLost() {
    giveADiscountThatRestsOn(PRICE, "tea");
    // The redo holds the actions that have looked the discount up, but not those behind them.
    unpick.as("till").call(QUOTE, new Sale("zoe"));
    unpick.as("till").call(ACCEPT, new Sale("zoe"));
    Group crm = unpick.cluster().partitionOf("crm", "zoe");
    Group.Point beforeTheRepair = crm.point();
    // A repair with a limit is withheld after a loss anyway.
    long plan = unpick.plan("pricer").id();
    unpick.order(new Control.Apply(unpick.author(), plan, Control.Apply.NO_LIMIT));
    pass(WHILE);

    Group awaitedByTheRedo = unpick.cluster().partitionOf("idle", "any");
    awaitedByTheRedo.stop(0);
    crm.resumeFrom(beforeTheRepair);
    crm.start();
    pass(WHILE);
    awaitedByTheRedo.start();

    assertThatOneRefundFollowsTheAnswer();
  }
}
