package dev.unpick.testkit;

import static dev.unpick.model.api.RepairView.State.DONE;
import static dev.unpick.model.api.RepairView.State.NEEDS_APPROVAL;
import static dev.unpick.model.api.RepairView.State.PLANNED;
import static dev.unpick.testkit.Purchases.euros;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.NextSteps.Verb;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.Page;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All that an approval causes to leave stays within it, and a plan's holds last. */
final class PermitsTest {
  private final Purchases shop = new Purchases();
  private final TestCluster unpick = shop.unpick;

  private void overcharge(String kind) {
    shop.item("tea", "EUR", 100);
    unpick.as("bot").set(shop.price, "tea", 200L);
    shop.buy("ann", "tea", kind);
  }

  private void bookALabelWhoseRebookingCostsMore() {
    unpick
        .receivers()
        .behave(
            shop.label,
            it ->
                Outcome.done(
                    "{\"fee\":%d}".formatted(it.payload().contains("200") ? 1 : 9_000_001)));
    overcharge("label");
  }

  private RepairView revocation(String principal, boolean apply) {
    return unpick.order(
        new Control.Revoke(
            unpick.author(), List.of(new Ruling.Revoke(principal, 0, Long.MAX_VALUE)), apply));
  }

  @Test
  void aFollowUpIsChargedToTheApprovalThatCausedIt() {
    bookALabelWhoseRebookingCostsMore();

    RepairView repair = shop.apply("olga", unpick.plan("bot"), null, euros(10));
    unpick.cluster().groups().forEach(Group::restart);
    shop.runFor(10);

    assertThat(shop.cents(shop.transfer)).containsExactly(1L);
    assertThat(unpick.show(repair).state()).isEqualTo(NEEDS_APPROVAL);
    assertThatThrownBy(() -> shop.apply("olga", repair, null, null))
        .hasMessageContaining("EUR 90001.00 gross");
    assertThat(shop.apply("olga", repair, null, euros(90_001)).settled()).isTrue();
    assertThat(shop.cents(shop.transfer)).containsExactly(1L, -1L, 9_000_001L);
  }

  @Test
  void soIsWhatAPostingsHandlerPays() {
    overcharge("posting");

    RepairView repair = shop.apply("olga", unpick.plan("bot"), 1L, null);

    assertThat(shop.cents(shop.transfer)).containsExactly(200L);
    assertThat(shop.apply("olga", repair, 3L, null).state()).isEqualTo(DONE);
    assertThat(shop.cents(shop.transfer)).containsExactly(200L, -200L, 100L);
  }

  @Test
  void andWhatACallPaysThatWasChangedOnItsWay() {
    shop.item("tea", "EUR", 10_000_000);
    unpick.as("bot").set(shop.price, "tea", 1L);
    unpick.settleAfterEachWrite(false);
    Group customs = unpick.cluster().partitionOf("customs", "foreigner");
    customs.stop(0);
    shop.buy("foreigner", "tea", "transfer");

    RepairView repair = shop.apply("olga", revocation("bot", false), null, euros(5));
    customs.start();
    shop.runFor(10);

    assertThat(shop.cents(shop.transfer)).isEmpty();
    shop.apply("olga", unpick.show(repair), null, euros(100_000));
    assertThat(shop.cents(shop.transfer)).containsExactly(10_000_000L);
  }

  @Test
  void aNewCoordinatorForgetsNothingThatWasGranted() {
    shop.item("tea", "EUR", 10_000);
    unpick.as("bot").set(shop.price, "tea", 10_100L);
    unpick.receivers().behave(shop.label, _ -> Outcome.done("{\"fee\":1}"));
    shop.buy("foreigner", "tea", "label");
    Group bank = unpick.cluster().partitionOf("bank", "foreigner");
    assertThat(unpick.cluster().partitionOf("bank", "bob")).isSameAs(bank);
    shop.buy("bob", "tea", "posting");
    unpick.settleAfterEachWrite(false);
    Group customs = unpick.cluster().partitionOf("customs", "foreigner");
    var lookUps =
        unpick
            .cluster()
            .network()
            .hold((from, to) -> from == bank.number() && to == customs.number());
    shop.buy("foreigner", "tea", "transfer");
    unpick.receivers().behave(shop.label, _ -> Outcome.notSent("Busy", 1_000_000));
    RepairView repair = shop.apply("olga", revocation("bot", false), null, euros(5));
    // In any repair the coordinator stores the bank's report, which now claims EUR 202.
    revocation("nobody", true);
    shop.runFor(10);
    shop.apply("olga", unpick.show(repair), null, euros(320));
    lookUps.release();
    shop.runFor(10);
    assertThat(shop.cents(shop.transfer)).endsWith(-10_100L, 10_000L, 10_000L);

    unpick.cluster().coordinator().restart();
    shop.runFor(10);
    unpick.receivers().behave(shop.label, _ -> Outcome.done("{\"fee\":5001}"));
    shop.runFor(120);

    assertThat(shop.cents(shop.transfer)).doesNotContain(5001L);
    assertThat(unpick.show(repair).state()).isEqualTo(NEEDS_APPROVAL);
  }

  @Test
  void aNewCoordinatorStillShowsThatAnAbsentPartitionAwaitsAnApproval() {
    overcharge("posting");
    RepairView repair = shop.apply("olga", unpick.plan("bot"), 1L, null);
    Group bank = unpick.cluster().partitionOf("bank", "ann");
    bank.stop(0);
    unpick.cluster().partitionOf("customs", "ann").stop(0);

    unpick.cluster().coordinator().restart();
    shop.runFor(10);

    assertThat(unpick.show(repair).state()).isEqualTo(NEEDS_APPROVAL);
    bank.start();
    assertThat(shop.apply("olga", unpick.show(repair), 3L, null).state()).isEqualTo(DONE);
    assertThat(shop.cents(shop.transfer)).containsExactly(200L, -200L, 100L);
  }

  @Test
  void whatALostRepairHasYetToSendCanBeApproved_whicheverPartitionTellsOfItFirst() {
    overcharge("posting");
    Group coordinator = unpick.cluster().coordinator();
    Group customs = unpick.cluster().partitionOf("customs", "ann");
    Group.Point beforeThePlan = coordinator.point();
    RepairView plan = unpick.plan("bot");
    Group.Point underThePlan = customs.point();
    shop.apply("olga", plan, 1L, null);

    var others = unpick.cluster().network().hold((from, to) -> to == 0 && from != customs.number());
    coordinator.resumeFrom(beforeThePlan);
    customs.resumeFrom(underThePlan);
    coordinator.start();
    customs.start();
    shop.runFor(3);
    others.drop();
    shop.runFor(10);

    assertThat(unpick.show(plan).state()).isEqualTo(NEEDS_APPROVAL);
    assertThat(shop.cents(shop.transfer)).containsExactly(200L);
    shop.apply("olga", unpick.show(plan), 3L, null);
    assertThat(shop.cents(shop.transfer)).containsExactly(200L, -200L, 100L);
  }

  @Test
  void aStopSendsNothingThatWasWithheld() {
    shop.item("tea", "EUR", 100);
    unpick.as("bot", "model=v7").set(shop.price, "tea", 200L);
    shop.buy("ann", "tea", "transfer");
    RepairView withheld = shop.apply("olga", revocation("bot", false), 0L, null);
    shop.apply("olga", revocation("model=v7", false), 0L, null);

    unpick.order(new Control.Stop(unpick.author(), withheld.id()));
    shop.runFor(10);

    assertThat(shop.cents(shop.transfer)).containsExactly(200L);
    RepairView takeBack = unpick.order(new Control.Show(3));
    assertThat(takeBack.state()).isEqualTo(NEEDS_APPROVAL);
    assertThat(withheld.next().orders()).containsExactly(Verb.APPLY, Verb.STOP);
    assertThat(takeBack.next().orders()).containsExactly(Verb.APPLY);
    shop.apply("olga", takeBack, 1L, null);
    assertThat(shop.cents(shop.transfer)).containsExactly(200L, -200L, 100L);
  }

  @Test
  void aPlanHoldsUnsentPaymentsWhileItHasNoDraft() {
    unpick.receivers().behave(shop.transfer, _ -> Outcome.notSent("Later", 20_000_000));
    overcharge("transfer");
    unpick.await(revocation("bot", false), PLANNED);
    unpick.receivers().behave(shop.transfer, _ -> Outcome.done(""));

    for (int i = 0; i < 8; i++) {
      revocation("idle" + i, false);
    }
    shop.runFor(40);

    assertThat(shop.cents(shop.transfer)).isEmpty();
  }

  @Test
  void aPlanStillHoldsAPaymentThatOtherRepairsDropAndBringBack() {
    unpick.receivers().behave(shop.transfer, _ -> Outcome.notSent("Later", 20_000_000));
    overcharge("transfer");
    RepairView plan = unpick.await(revocation("bot", false), PLANNED);
    unpick.receivers().behave(shop.transfer, _ -> Outcome.done(""));
    unpick.revoke("web");
    for (int i = 0; i < 8; i++) {
      revocation("idle" + i, false);
    }

    unpick.await(unpick.order(new Control.Reinstate(unpick.author(), "web", true)), DONE);
    shop.runFor(40);

    assertThat(shop.cents(shop.transfer)).isEmpty();
    unpick.discard(plan);
    shop.runFor(10);
    assertThat(shop.cents(shop.transfer)).containsExactly(200L);
  }

  private RepairView planWithTwoTransfersInDoubt() {
    unpick.receivers().behave(shop.transfer, _ -> Outcome.unknown("No answer"));
    overcharge("transfer");
    shop.buy("ann", "tea", "transfer");
    RepairView plan = unpick.plan("bot");
    unpick.receivers().behave(shop.transfer, _ -> Outcome.done(""));
    return plan;
  }

  @Test
  void aLimitCountsEffectsWhoseDoubtWasSettledAfterTheDraft() {
    RepairView plan = planWithTwoTransfersInDoubt();
    shop.answer("happened");

    assertThatThrownBy(() -> shop.apply("olga", plan, 1L, null))
        .hasMessageContaining("2 outside effects, past the limit of 1");
    assertThat(shop.cents(shop.transfer)).doesNotContain(-200L);
  }

  @Test
  void aLimitCountsEffectsWhoseDoubtWasSettledAfterTheApproval() {
    RepairView plan = planWithTwoTransfersInDoubt();
    shop.apply("olga", plan, 1L, null);

    shop.answer("happened");

    assertThat(unpick.show(plan).state()).isEqualTo(NEEDS_APPROVAL);
    assertThat(shop.cents(shop.transfer).stream().filter(it -> it < 0)).hasSizeLessThan(2);
  }

  @Test
  void anApprovalThatNamesNoLimitHasOneInProportionToItsPlan_whichAnotherRenews() {
    bookALabelWhoseRebookingCostsMore();

    RepairView repair = applyWithDefaults(unpick.plan("bot"));

    assertThat(repair.state()).isEqualTo(NEEDS_APPROVAL);
    assertThat(repair.outsideLimit()).isEqualTo(21);
    assertThat(repair.moneyLimit().get("EUR")).isEqualByComparingTo("21");
    assertThat(shop.cents(shop.transfer)).containsExactly(1L);
    assertThat(applyWithDefaults(repair).settled()).isTrue();
    assertThat(shop.cents(shop.transfer)).containsExactly(1L, -1L, 9_000_001L);
  }

  private RepairView applyWithDefaults(RepairView plan) {
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null, null, null, null, true));
    shop.runFor(10);
    return unpick.show(plan);
  }

  @Test
  void aMoveThatAQuestionInterruptsIsChargedOnce() {
    overcharge("transfer");
    unpick.receivers().behave(shop.transfer, _ -> Outcome.unknown("No answer"));
    shop.apply("olga", unpick.plan("bot"), 1L, euros(1));
    unpick.receivers().behave(shop.transfer, _ -> Outcome.done(""));

    shop.answer("lost");

    assertThat(shop.cents(shop.transfer)).containsExactly(200L, -200L, 100L);
  }

  @Test
  void soIsOneThatIsRefusedAndSentAgain() {
    overcharge("transfer");
    unpick.receivers().behave(shop.transfer, _ -> Outcome.refused("Closed"));
    shop.apply("olga", unpick.plan("bot"), 1L, euros(1));
    unpick.receivers().behave(shop.transfer, _ -> Outcome.done(""));

    shop.answer("send");

    assertThat(shop.cents(shop.transfer)).containsExactly(200L, -200L, 100L);
  }

  @Test
  void moneyThatAPersonSaysToSendCountsTowardsTheLimit() {
    shop.item("cake", "EUR", 400);
    unpick.as("bot").set(shop.price, "cake", 500L);
    unpick.as("clerk").set(shop.price, "cake", 600L);
    shop.buy("bob", "cake", "transfer");
    unpick.receivers().behave(shop.transfer, _ -> Outcome.refused("Closed"));
    shop.apply("olga", unpick.plan("clerk"), null, null);
    unpick.receivers().behave(shop.transfer, _ -> Outcome.done(""));
    bookALabelWhoseRebookingCostsMore();
    RepairView repair = shop.apply("olga", unpick.plan("bot"), null, euros(10));
    shop.apply("olga", repair, null, euros(90_001));

    shop.answer("send");

    assertThat(shop.cents(shop.transfer)).containsExactly(600L, 1L, -1L, 9_000_001L);
    assertThat(unpick.show(repair).state()).isEqualTo(NEEDS_APPROVAL);
    assertThat(shop.apply("olga", unpick.show(repair), null, euros(90_003)).settled()).isTrue();
    assertThat(shop.cents(shop.transfer)).endsWith(-600L, 400L);
  }

  @Test
  void aRepairNamesItsFollowUps() {
    bookALabelWhoseRebookingCostsMore();

    assertThat(unpick.revoke("bot").followUps()).containsExactly(2L);
  }

  @Test
  void aFeeThatALaterRepairMendsNeedsNoApprovalOfTheWrongOne() {
    unpick.receivers().behave(shop.label, _ -> Outcome.done("{\"fee\":1}"));
    shop.item("tea", "EUR", 100);
    unpick.as("clerk").set(shop.price, "tea", 150L);
    unpick.as("bot").set(shop.price, "tea", 200L);
    shop.buy("ann", "tea", "label");
    unpick.receivers().behave(shop.label, _ -> Outcome.done("{\"fee\":9000001}"));
    RepairView first = shop.apply("olga", unpick.plan("bot"), null, euros(10));
    unpick.receivers().behave(shop.label, _ -> Outcome.done("{\"fee\":2}"));

    shop.apply("olga", unpick.plan("clerk"), null, null);

    assertThat(shop.cents(shop.transfer)).containsExactly(1L, -1L, 2L);
    assertThat(unpick.show(first).state()).isEqualTo(DONE);
  }

  @Test
  void aStopHoldsUpNothingThatAnEarlierRepairWasAllowed() {
    shop.item("tea", "EUR", 50);
    unpick.as("clerk").set(shop.price, "tea", 100L);
    unpick.as("bot").set(shop.price, "tea", 900L);
    shop.buy("ann", "tea", "charge");
    unpick.receivers().behave(shop.charge, _ -> Outcome.notSent("Busy", 1_000_000));
    shop.apply("olga", unpick.plan("bot"), 1L, null);
    RepairView second = shop.apply("olga", revocation("clerk", false), 0L, null);

    unpick.order(new Control.Stop(unpick.author(), second.id()));
    unpick.receivers().behave(shop.charge, _ -> Outcome.done(""));
    shop.runFor(20);

    assertThat(shop.cents(shop.charge)).containsExactly(900L, -800L);
  }

  /** The first repair has reversed 900, and has yet to send 100. The stopped one drops that. */
  @Test
  void aTakeBackDoesNotCountWhatAnEarlierRepairHasYetToSend() {
    shop.item("tea", "EUR", 0);
    unpick.as("clerk").set(shop.price, "tea", 100L);
    unpick.as("bot").set(shop.price, "tea", 900L);
    shop.buy("ann", "tea", "transfer");
    unpick
        .receivers()
        .behave(
            shop.transfer,
            it ->
                it.payload().contains("-900")
                    ? Outcome.done("")
                    : Outcome.notSent("Busy", 1_000_000));
    RepairView first = shop.apply("olga", unpick.plan("bot"), 1L, euros(8));
    shop.item("cake", "EUR", 100);
    unpick.as("clerk").set(shop.price, "cake", 200L);
    shop.buy("bob", "cake", "charge");
    RepairView second = shop.apply("olga", revocation("clerk", false), 0L, euros(0));

    unpick.order(new Control.Stop(unpick.author(), second.id()));
    shop.runFor(10);
    unpick.receivers().behave(shop.transfer, _ -> Outcome.done(""));
    shop.runFor(120);

    assertThat(shop.cents(shop.transfer)).containsExactly(900L, -900L, 100L);
    assertThat(shop.cents(shop.charge)).containsExactly(200L);
    assertThat(unpick.show(first).money().get("EUR").gross()).isEqualByComparingTo("8");
    RepairView takeBack = unpick.order(new Control.Show(3));
    assertThat(takeBack.settled()).isTrue();
    assertThat(takeBack.next().toApprove()).isEqualTo(RepairView.Total.NONE);
    assertThat(shop.operator("olga").cost(3).kinds()).isEmpty();
  }

  @Test
  void whatWaitsForARaisedLimitIsListed() {
    var other = new Purchases();
    other.item("tea", "EUR", 100);
    other.unpick.as("bot").set(other.price, "tea", 200L);
    other.buy("ann", "tea", "posting");
    RepairView repair = other.unpick.startRevoking("bot");
    other.runFor(10);
    var ann = other.operator("ann");
    assertThat(other.unpick.show(repair).needed().money()).containsKey("EUR");

    assertThat(ann.outsideCounts(repair.id()))
        .anyMatch(it -> it.kind().equals("transfer") && it.count(Status.PENDING) == 2);
    assertThat(Page.all(paging -> ann.outside(repair.id(), EffectFilter.ALL, paging)))
        .filteredOn(it -> it.status() == Status.PENDING)
        .map(it -> it.right().path("cents").asLong())
        .containsExactly(-200L, 100L);

    other.apply("ann", other.unpick.show(repair), 10L, euros(3));
    assertThat(other.cents(other.transfer)).containsExactlyInAnyOrder(200L, -200L, 100L);
    assertThat(ann.outsideCounts(repair.id())).allMatch(it -> it.count(Status.PENDING) == 0);
  }
}
