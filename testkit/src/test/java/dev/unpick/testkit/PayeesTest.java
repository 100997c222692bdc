package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.Json;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.RepairCost;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Money;
import dev.unpick.sdk.Service;
import dev.unpick.testkit.Purchases.Payment;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The steps from what a receiver holds to what is right, with several payees and currencies. */
final class PayeesTest {
  private final Purchases shop = new Purchases();
  private final TestCluster unpick = shop.unpick;

  @Test
  void oneOrdersChargeIsNeverAdjustedIntoAnothers() {
    shop.item("tea", "EUR", 0);
    shop.item("rice", "JPY", 500);
    unpick.as("bot").set(shop.price, "tea", 90_000L);
    unpick.as("bot").set(shop.price, "rice", 0L);
    shop.buy("ann", "tea", "charge");
    shop.buy("ann", "rice", "charge");

    unpick.revoke("bot");

    assertThat(unpick.receivers().sent(shop.charge))
        .containsExactly(
            new Payment("EUR", 90_000), new Payment("EUR", -90_000), new Payment("JPY", 500));
  }

  private void payTheWrongPayee(String kind) {
    shop.item("invoice", "EUR", 500_000);
    unpick.as("bot").set(shop.payee, "invoice", "other");
    shop.buy("ann", "invoice", kind);
  }

  private void overcharge(String kind) {
    shop.item("tea", "EUR", 1000);
    unpick.as("bot").set(shop.price, "tea", 9000L);
    shop.buy("ann", "tea", kind);
  }

  private OutsideEffect asked() {
    return shop.operator("olga")
        .decisions(DecisionFilter.OPEN, Paging.first(1))
        .items()
        .getFirst()
        .effect();
  }

  private RepairCost.OfKind cost(long repair) {
    return shop.operator("olga").cost(repair).kinds().getFirst();
  }

  private void bounceTheRefund() {
    overcharge("charge");
    unpick.revoke("bot");
    String id = unpick.receivers().log().getLast().effect().toString();
    shop.operator("olga").decide(DecisionOrder.of("failed", "It bounced", List.of(id)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRefundThatBouncedIsNotChargedAgain(boolean left) {
    bounceTheRefund();
    if (left) {
      shop.answer("leave");
    }

    unpick.reinstate("bot");

    assertThat(shop.cents(shop.charge)).containsExactly(9000L, -8000L);
    assertThat(shop.groups()).anyMatch(it -> it.id().contains("asked-before"));
  }

  @Test
  void aRefundThatBouncedIsStillToGo() {
    bounceTheRefund();

    assertThat(cost(1).unfinished().net()).isEqualByComparingTo("-80");
  }

  @Test
  void aRefusedRefundStaysWithAPersonThroughALaterRepair() {
    shop.item("tea", "EUR", 900);
    unpick.as("clerk").set(shop.price, "tea", 1000L);
    unpick.as("bot").set(shop.price, "tea", 900_000L);
    shop.buy("ann", "tea", "charge");
    unpick.receivers().behave(shop.charge, _ -> Outcome.refused("No"));
    unpick.revoke("bot");
    unpick.receivers().behave(shop.charge, _ -> Outcome.done(""));

    unpick.revoke("clerk");

    assertThat(shop.cents(shop.charge)).containsExactly(900_000L);
    shop.answer("send");
    assertThat(shop.cents(shop.charge)).containsExactly(900_000L, -899_100L);
  }

  @Test
  void leavingTheWrongPayeesPaymentAsksAboutTheRightOnes() {
    payTheWrongPayee("cash");
    unpick.revoke("bot");

    shop.answer("leave");
    shop.answer("send");

    assertThat(unpick.receivers().log())
        .extracting(Attempt::reference)
        .containsExactly("other", "supplier");
  }

  @Test
  void aNewPayeeIsMoneyThatMoves() {
    payTheWrongPayee("transfer");

    assertThat(unpick.plan("bot").money())
        .hasEntrySatisfying("EUR", sum -> assertThat(sum.gross()).isEqualByComparingTo("10000"));
  }

  @Test
  void aWrongPayeeThatIsLeftIsTwoDebts() {
    payTheWrongPayee("transfer");
    unpick.receivers().behave(shop.transfer, _ -> Outcome.refused("No"));
    unpick.revoke("bot");

    shop.answer("leave");
    shop.answer("leave");

    assertThat(shop.debtOf("other")).isEqualTo(500_000);
    assertThat(shop.debtOf("supplier")).isEqualTo(-500_000);
    assertThat(cost(1).left().gross()).isEqualByComparingTo("10000");
    assertThat(shop.operator("olga").outsideCounts(1).getFirst().leftWrong()).isOne();
  }

  @Test
  void anAnswerDoesNotCoverAPayeeThatWasNeverShown() {
    unpick.receivers().behave(shop.transfer, _ -> Outcome.refused("No"));
    shop.item("invoice", "EUR", 500_000);
    unpick.as("bot").set(shop.payee, "invoice", "other");
    unpick.as("clerk").set(shop.price, "invoice", 1L);
    shop.buy("ann", "invoice", "transfer");
    shop.answer("leave");
    unpick.revoke("clerk");
    DecisionGroup read = shop.onlyGroup();

    unpick.revoke("bot");

    assertThatThrownBy(() -> shop.answer("olga", read, "send")).hasMessageContaining("changed");
  }

  @Test
  void aQuestionNamesItsStep_andWhatFollows() {
    overcharge("cash");

    unpick.revoke("bot");

    assertThat(asked().note())
        .contains("taking back the cash for supplier in full", "The right one follows");
  }

  @Test
  void whatIsStillToGoStartsFromWhatTheReceiverHolds() {
    overcharge("transfer");
    unpick
        .receivers()
        .behave(
            shop.transfer, it -> it.amends().isEmpty() ? Outcome.refused("No") : Outcome.done(""));

    unpick.revoke("bot");

    assertThat(cost(1).unfinished().net()).isEqualByComparingTo("10");
    shop.answer("leave");
    assertThat(cost(1).left().net()).isEqualByComparingTo("10");
  }

  @Test
  void aRefundThatBouncesWhileAReinstatementWaitsIsNotChargedAgain() {
    overcharge("charge");
    unpick.revoke("bot");
    String id = unpick.receivers().log().getLast().effect().toString();
    RepairView waiting =
        shop.apply(
            "olga", unpick.order(new Control.Reinstate(unpick.author(), "bot", false)), 0L, null);

    shop.operator("olga").decide(DecisionOrder.of("failed", "It bounced", List.of(id)));
    shop.apply("olga", waiting, 5L, null);

    assertThat(shop.cents(shop.charge)).containsExactly(9000L, -8000L);
    assertThat(shop.groups()).anyMatch(it -> it.id().contains("asked-before"));
  }

  record Wire(String customer, String iban, long cents) {}

  @ParameterizedTest
  @ValueSource(longs = {1000, 1100})
  void aNewAccountInThePayloadIsMoneyThatMoves(long cents) {
    var pay = new Endpoint<>("bank", "pay", Wire.class, "customer");
    EffectKind<Wire> wire =
        EffectKind.through("provider", "wire", Wire.class)
            .voidable()
            .worth(it -> new Money("EUR", it.cents));
    TestCluster bank =
        TestCluster.of(
            Service.named("bank")
                .effect(wire)
                .handler(Handler.of(pay, 1, (on, in) -> on.effect("it", wire, in.customer, in)))
                .build());
    var paid = bank.as("web").call(pay, new Wire("ann", "DE1", 1000)).action();
    var change = Ruling.Verdict.amend(paid, Json.write(new Wire("ann", "XX9", cents)));

    RepairView plan = bank.order(new Control.Amend(bank.author(), null, List.of(change), false));

    assertThat(bank.await(plan, RepairView.State.PLANNED).money())
        .hasEntrySatisfying(
            "EUR",
            sum -> assertThat(sum.gross().movePointRight(2).longValue()).isEqualTo(1000 + cents));
  }

  @Test
  void aChargeInTheWrongCurrencyIsReversedInFull() {
    shop.item("sake", "EUR", 500);
    unpick.as("typo").set(shop.currency, "sake", "JPY");
    unpick.as("typo").set(shop.price, "sake", 700L);
    shop.buy("ann", "sake", "charge");

    unpick.revoke("typo");

    assertThat(shop.cents(shop.charge)).endsWith(700L, -700L, 500L);
  }

  @Test
  void aRefusedPaymentThatGoesAndComesBackIsAskedAboutAgain() {
    shop.item("sake", "EUR", 0);
    unpick.as("typo").set(shop.price, "sake", 700L);
    unpick.receivers().behave(shop.charge, _ -> Outcome.refused("No"));
    shop.buy("ann", "sake", "charge");
    unpick.receivers().behave(shop.charge, _ -> Outcome.done(""));

    unpick.revoke("typo");
    unpick.reinstate("typo");

    assertThat(shop.cents(shop.charge)).isEmpty();
    shop.answer("send");
    assertThat(shop.cents(shop.charge)).containsExactly(700L);
  }
}
