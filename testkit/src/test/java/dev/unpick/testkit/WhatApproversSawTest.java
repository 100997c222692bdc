package dev.unpick.testkit;

import static dev.unpick.model.api.RepairView.State.DONE;
import static dev.unpick.model.api.RepairView.State.NEEDS_APPROVAL;
import static dev.unpick.model.api.RepairView.State.PLANNED;
import static dev.unpick.testkit.Purchases.euros;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.ActionId;
import dev.unpick.model.api.ApprovalPolicy;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Paging;
import dev.unpick.model.view.QuestionItem;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An approval or an answer counts only for what its author saw. Over EUR 50 it takes two. */
final class WhatApproversSawTest {
  private final Purchases shop = new Purchases(new ApprovalPolicy(null, null, euros(50)));
  private final TestCluster unpick = shop.unpick;
  private final ActionId wrongPrice;

  WhatApproversSawTest() {
    shop.item("tea", "EUR", 1_000_000);
    unpick.as("clerk").set(shop.price, "tea", 100L);
    wrongPrice = unpick.as("bot").set(shop.price, "tea", 10_000L).action();
    shop.buy("ann", "tea", "charge");
  }

  private RepairView undoThePrice(Long plan) {
    var undo = new Ruling.Verdict(wrongPrice, Ruling.Choice.UNDO, "", 0);
    return unpick.order(
        new Control.Decide(new Control.Author("cy", "Wrong", ""), plan, List.of(undo), null, null));
  }

  @Test
  void approvalsOfARefundCoverNoCharge() {
    RepairView read = shop.apply("ann", unpick.plan("bot"), null, null);
    unpick.revoke("clerk");
    unpick.await(read, PLANNED);

    assertThatThrownBy(() -> shop.apply("bob", read, null, null))
        .hasMessageContaining("Read it again");
    assertThat(shop.apply("bob", unpick.show(read), null, null).state()).isEqualTo(PLANNED);
    assertThat(shop.cents(shop.charge)).containsExactly(10_000L);
  }

  @Test
  void norDoTheyCoverAnotherPayee() {
    shop.item("invoice", "EUR", 500_000);
    unpick.as("typist").set(shop.payee, "invoice", "shown");
    unpick.as("forger").set(shop.payee, "invoice", "wrong");
    shop.buy("bob", "invoice", "transfer");
    RepairView read = unpick.plan("forger");

    unpick.revoke("typist");
    unpick.await(read, PLANNED);

    assertThatThrownBy(() -> shop.apply("ann", read, null, null))
        .hasMessageContaining("Read it again");
  }

  private RepairView waitForALargeFee() {
    unpick.receivers().behave(shop.label, _ -> Outcome.done("{\"fee\":1}"));
    shop.item("box", "EUR", 100);
    unpick.as("packer").set(shop.price, "box", 200L);
    shop.buy("cy", "box", "label");
    unpick.receivers().behave(shop.label, _ -> Outcome.done("{\"fee\":9001}"));
    return shop.apply("ann", unpick.plan("packer"), null, euros(10));
  }

  @Test
  void ofTwoLateApprovalsTheLowerHolds() {
    RepairView repair = shop.apply("ann", waitForALargeFee(), null, euros(95));

    repair = shop.apply("bob", repair, null, euros(100));

    assertThat(repair.state()).isEqualTo(DONE);
    assertThat(repair.moneyLimit()).isEqualTo(euros(95));
  }

  @Test
  void aLateApprovalStaysVoidWhenItsAuthorIsUnblocked() {
    RepairView repair = shop.apply("dee", waitForALargeFee(), null, euros(95));
    unpick.revoke("dee");
    unpick.unblock("dee");

    assertThat(shop.apply("bob", repair, null, euros(95)).state()).isEqualTo(NEEDS_APPROVAL);
  }

  private DecisionOrder sendById() {
    var open = shop.operator("ann").decisions(DecisionFilter.OPEN, Paging.first(1));
    return DecisionOrder.of("send", "Checked", List.of(open.items().getFirst().id()));
  }

  private void sendWithNoMark() {
    unpick.receivers().behave(shop.transfer, _ -> Outcome.refused("No"));
    shop.buy("bob", "tea", "transfer");
    unpick.receivers().behave(shop.transfer, _ -> Outcome.done(""));
    var order = sendById();
    assertThatThrownBy(() -> shop.operator("ann").decide(order))
        .hasMessageContaining("until another");
  }

  @Test
  void aWordWithNoMarkAgreesWithOneThatHasIt() {
    sendWithNoMark();

    shop.answer("bob", shop.onlyGroup(), "send");

    assertThat(shop.cents(shop.transfer)).containsExactly(10_000L);
  }

  @Test
  void andSecondsNoWordAboutALaterPayment() {
    sendWithNoMark();
    shop.apply("cy", shop.apply("bob", unpick.plan("bot"), null, null), null, null);

    var order = sendById();

    assertThatThrownBy(() -> shop.operator("bob").decide(order))
        .hasMessageContaining("until another");
  }

  @Test
  void whoeverHasAppliedAPlanWithItsAdditionsMayStopIt() {
    RepairView plan = unpick.plan("bot");
    undoThePrice(plan.id());
    shop.apply("ann", unpick.await(plan, PLANNED), null, null);

    stop("ann", plan);

    assertThat(unpick.show(plan).state()).isEqualTo(RepairView.State.DISCARDED);
  }

  @Test
  void aFollowUpThatNeedsASecondOperatorSaysSo() {
    RepairView repair = waitForALargeFee();

    repair = shop.apply("ann", repair, null, euros(95));

    assertThat(repair.orders().getLast().reason()).contains("two operators must apply it");
    assertThat(shop.cents(shop.transfer)).containsExactly(1L);
    shop.apply("bob", repair, null, null);
    assertThat(shop.cents(shop.transfer)).containsExactly(1L, -1L, 9001L);
  }

  @Test
  void aRepeatedApprovalKeepsItsLimits() {
    RepairView plan = shop.apply("ann", unpick.plan("bot"), 6L, euros(500));

    plan = shop.apply("ann", plan, null, null);

    assertThat(plan.outsideLimit()).isEqualTo(6);
    assertThat(plan.moneyLimit()).isEqualTo(euros(500));
  }

  @Test
  void anOlderApprovalRaisesNoLimit() {
    RepairView read =
        unpick.order(
            new Control.Revoke(
                unpick.author(), List.of(new Ruling.Revoke("bot", 0, Long.MAX_VALUE)), false));
    shop.apply("ann", read, null, euros(1));
    assertThat(shop.apply("bob", read, null, null).state()).isEqualTo(NEEDS_APPROVAL);

    assertThatThrownBy(() -> shop.apply("cy", read, null, euros(100)))
        .hasMessageContaining("past the limit of EUR 1");
  }

  @Test
  void aRevokedOperatorsApprovalStaysVoidWhenItIsUnblocked() {
    RepairView plan = shop.apply("ann", unpick.plan("bot"), null, null);
    unpick.revoke("ann");
    unpick.unblock("ann");

    assertThat(shop.apply("bob", unpick.await(plan, PLANNED), null, null).state())
        .isEqualTo(PLANNED);
  }

  @Test
  void approvalsCountThatComeBeforeARepairIsSized() {
    RepairView queued = undoThePrice(null);
    unpick.order(new Control.Apply(new Control.Author("ann", "Yes", ""), queued.id(), null));

    assertThat(shop.apply("bob", queued, null, null).state()).isEqualTo(DONE);
  }

  @Test
  void aStopDiscardsNoColleaguesAddition() {
    RepairView plan = unpick.plan("bot");
    undoThePrice(plan.id());

    assertThatThrownBy(() -> unpick.order(new Control.Stop(unpick.author(), plan.id())))
        .hasMessageContaining("has been added to");
  }

  @Test
  void aWordAboutOneStepSecondsNoOther() {
    shop.buy("bob", "tea", "transfer");
    unpick.receivers().behave(shop.transfer, _ -> Outcome.refused("No"));
    shop.apply("bob", shop.apply("ann", unpick.plan("bot"), null, null), null, null);
    assertThatAwaitsAnother("ann", "send");
    assertThatAwaitsAnother("ann", "leave");
    shop.answer("bob", shop.onlyGroup(), "leave");

    assertThatAwaitsAnother("bob", "send");
  }

  @Test
  void theFirstOfTwoWordsIsOnRecord_andIsListedIfItsAuthorIsRevoked() {
    unpick.receivers().behave(shop.charge, _ -> Outcome.refused("No"));
    shop.apply("bob", shop.apply("cy", unpick.plan("bot"), null, null), null, null);
    assertThatAwaitsAnother("ann", "leave");
    shop.answer("bob", shop.onlyGroup(), "leave");

    assertThat(standingOrdersOf("ann"))
        .singleElement()
        .asString()
        .contains("resolve leave, if another");
  }

  @Test
  void aRevokedOperatorsAnswersAndOrdersAreListed() {
    unpick.receivers().behave(shop.charge, _ -> Outcome.refused("No"));
    shop.apply("bob", shop.apply("ann", unpick.plan("bot"), null, null), null, null);
    assertThatAwaitsAnother("ann", "happened");
    shop.answer("bob", shop.onlyGroup(), "happened");
    unpick.order(new Control.Unblock(new Control.Author("bob", "Harmless", ""), "bot"));
    unpick.cluster().coordinator().restart();

    assertThat(standingOrdersOf("bob"))
        .hasSize(3)
        .contains("Repair 1: apply by bob: Read it", "Repair 2: unblock by bob: Harmless")
        .anyMatch(it -> it.contains("resolve happened"));
  }

  private List<String> standingOrdersOf(String operator) {
    return unpick.revoke(operator).openQuestions().stream()
        .flatMap(it -> unpick.listed(it).stream())
        .map(QuestionItem::note)
        .toList();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void liveTrafficAndAnUnrelatedRepairVoidNoApproval(boolean trafficComesFirst) {
    RepairView plan = shop.apply("ann", unpick.plan("bot"), null, null);
    if (trafficComesFirst) {
      shop.buy("cy", "tea", "charge");
    }
    unpick.revoke("idle");
    unpick.await(plan, PLANNED);
    shop.buy("dee", "tea", "charge");

    assertThat(shop.apply("bob", unpick.show(plan), null, null).state()).isEqualTo(DONE);
  }

  @Test
  void aPlanThatWasAppliedInAnOutageSaysAfterwardsThatOneIsEnough() {
    Group away = unpick.cluster().partitionOf("customs", "any");
    away.stop(0);
    RepairView plan = unpick.startRevoking("idle");
    shop.runFor(10);
    assertThat(unpick.show(plan).hasLapsed()).isTrue();

    away.start();
    shop.runFor(10);

    assertThat(unpick.show(plan).hasLapsed()).isFalse();
    assertThat(shop.apply(unpick.author().principal(), unpick.show(plan), null, null).state())
        .isEqualTo(DONE);
  }

  @Test
  void oneOperatorCannotPassThePolicyInPieces() {
    assertThat(refundTwentyEuros("a", "ann").state()).isEqualTo(DONE);
    assertThat(refundTwentyEuros("b", "ann").state()).isEqualTo(DONE);
    unpick.cluster().coordinator().restart();

    RepairView third = refundTwentyEuros("c", "ann");

    assertThat(third.state()).isEqualTo(PLANNED);
    assertThat(shop.apply("bob", third, null, null).state()).isEqualTo(DONE);
    assertThat(refundTwentyEuros("d", "bob").state()).isEqualTo(DONE);
    unpick.cluster().timeline().jump(Duration.ofHours(26));
    assertThat(refundTwentyEuros("e", "ann").state()).isEqualTo(DONE);
  }

  private RepairView refundTwentyEuros(String item, String operator) {
    shop.item(item, "EUR", 100);
    unpick.as("pricer-" + item).set(shop.price, item, 2100L);
    shop.buy("cy", item, "charge");
    return shop.apply(operator, unpick.plan("pricer-" + item), null, null);
  }

  @Test
  void whatTwoHaveAppliedTakesTwoToStop() {
    RepairView plan = shop.apply("ann", unpick.plan("bot"), 1L, null);
    shop.buy("cy", "tea", "charge");
    assertThat(shop.apply("bob", unpick.show(plan), null, null).state()).isEqualTo(NEEDS_APPROVAL);

    stop("ann", plan);
    stop("ann", plan);
    assertThat(unpick.get(shop.price, "tea")).isEqualTo(100);

    stop("cy", plan);
    assertThat(unpick.get(shop.price, "tea")).isEqualTo(10_000);
  }

  private void stop(String operator, RepairView repair) {
    unpick.order(new Control.Stop(new Control.Author(operator, "A mistake", ""), repair.id()));
    shop.runFor(10);
  }

  private void assertThatAwaitsAnother(String operator, String choice) {
    assertThatThrownBy(() -> shop.answer(operator, shop.onlyGroup(), choice))
        .hasMessageContaining("until another");
  }

  @Test
  void aPlanSaysThatItTakesTwo() {
    assertThat(unpick.plan("bot").secondApproval()).contains("EUR 99");
    assertThat(unpick.plan("idle").secondApproval()).isNull();
  }

  @Test
  void aRevokedOperatorsWordStaysVoidWhenItIsUnblocked() {
    sendWithNoMark();
    unpick.revoke("ann");
    unpick.unblock("ann");

    assertThatAwaitsAnother("bob", "send");
  }

  @Test
  void aLateCopyOfAFirstWordIsNoWordAboutTheNextQuestion() {
    unpick.receivers().behave(shop.transfer, _ -> Outcome.refused("No"));
    shop.buy("bob", "tea", "transfer");
    var word = DecisionOrder.ofGroup("leave", "Checked", shop.onlyGroup().id()).withKey("once");
    assertThatThrownBy(() -> shop.operator("ann").decide(word))
        .hasMessageContaining("until another");
    shop.answer("bob", shop.onlyGroup(), "leave");
    shop.buy("cy", "tea", "transfer");

    assertThatThrownBy(() -> shop.operator("ann").decide(word)).hasMessageContaining("use another");
    assertThatAwaitsAnother("bob", "leave");
  }

  @Test
  void aRevokedOperatorsStopStaysVoidWhenItIsUnblocked() {
    RepairView plan = shop.apply("ann", unpick.plan("bot"), 1L, null);
    shop.buy("cy", "tea", "charge");
    shop.apply("bob", unpick.show(plan), null, null);
    stop("dee", plan);
    unpick.revoke("dee");
    unpick.unblock("dee");

    stop("cy", plan);

    assertThat(unpick.show(plan).state()).isEqualTo(NEEDS_APPROVAL);
  }

  @Test
  void aLimitOutlastsItsApprovalsLapse() {
    RepairView plan = shop.apply("ann", unpick.plan("bot"), 6L, null);

    unpick.revoke("clerk");

    assertThat(unpick.await(plan, PLANNED).orders().getLast().reason()).contains("has changed it");
    assertThat(unpick.show(plan).outsideLimit()).isEqualTo(6);
  }

  @Test
  void theDefaultsOfAnEarlyApprovalAreTheLowerLimits() {
    RepairView plan = unpick.await(unpick.startRevoking("bot"), PLANNED);

    assertThat(shop.apply("bob", plan, 1000L, euros(50_000)).outsideLimit()).isEqualTo(21);
  }

  @Test
  void aStopTakesItsAuthorsApprovalBack_andIsNotLiftedUnseen() {
    RepairView plan = shop.apply("ann", unpick.plan("bot"), 1L, null);
    shop.buy("cy", "tea", "charge");
    RepairView read = shop.apply("ann", shop.apply("bob", unpick.show(plan), null, null), 9L, null);
    stop("ann", plan);

    assertThatThrownBy(() -> shop.apply("bob", read, 9L, null)).hasMessageContaining("has stopped");
    assertThat(shop.apply("bob", unpick.show(plan), 9L, null).state()).isEqualTo(NEEDS_APPROVAL);
  }

  @Test
  void aPlanThatWasReadInAnOutageMayNotGrowUnseen() {
    Group away = unpick.cluster().partitionOf("customs", "any");
    away.stop(0);
    var all = List.of(new Ruling.Revoke("bot", 0, Long.MAX_VALUE));
    RepairView plan = unpick.order(new Control.Revoke(unpick.author(), all, false));
    shop.runFor(10);
    RepairView read = unpick.show(plan);
    away.start();
    unpick.revoke("clerk");
    unpick.await(plan, PLANNED);

    assertThatThrownBy(() -> shop.apply("ann", read, null, null))
        .hasMessageContaining("Read it again");
  }
}
