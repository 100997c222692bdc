package dev.unpick.testkit.orders;

import static java.util.Objects.requireNonNullElse;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.knownbugs.KnownBug;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.testkit.Decision;
import dev.unpick.testkit.TestCluster;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fix by hand gives the right value or a question, which stays until somebody answers it. */
final class FixByHandTest {
  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;

  private ActionId spoilAndFix() {
    depot.charge("owner", 100);
    depot.charge("bot", -30);
    return depot.charge("clerk", 30);
  }

  private void assertAsked() {
    assertThat(depot.asked()).containsExactly("fixed-by-hand");
  }

  @Test
  void itIsAskedAboutThoughItsNoteWasAmended() {
    unpick.amend(Depot.change(spoilAndFix(), "note", "second"));

    unpick.revoke("bot");

    assertAsked();
  }

  @Test
  void itIsAskedAboutAgainWhenItComesBack() {
    spoilAndFix();
    unpick.revoke("bot");

    depot.reopen(depot.decide("undo"));
    assertAsked();
    unpick.stop(depot.withhold(() -> depot.revocation("clerk")));
    assertAsked();
    unpick.revoke("clerk");
    unpick.reinstate("clerk");
    assertAsked();
    depot.reopen(
        unpick.amend(
            Depot.change(ActionId.parse(depot.questions(null).getFirst().id()), "amount", 1)));
    assertAsked();
  }

  @Test
  void itsQuestionStaysWhileOtherRepairsMoveTheCounter_untilItsCauseIsBack() {
    depot.charge("supplier", 30);
    spoilAndFix();
    unpick.revoke("bot");

    unpick.revoke("supplier");
    assertAsked();
    unpick.reinstate("supplier");
    assertAsked();
    unpick.reinstate("bot");
    assertThat(depot.asked()).isEmpty();
  }

  private void assertAskedAbout(ActionId... actions) {
    assertThat(unpick.decisions()).extracting(Decision::action).containsExactly(actions);
  }

  @Test
  void oneInTwoPartsIsAskedAboutUntilBothAreUndone() {
    depot.charge("owner", 100);
    depot.charge("bot", -30);
    ActionId first = depot.charge("clerk", 20);
    ActionId second = depot.charge("clerk", 10);
    depot.charge("supplier", 7);

    unpick.revoke("bot");

    assertAskedAbout(first);
    depot.decide("undo");
    assertAskedAbout(second);
    depot.decide("undo");
    assertAskedAbout();
    depot.assertOwed(107);
  }

  @Test
  void undoingOneThatWasWholeLeadsToTheFixOfALaterAdd() {
    depot.charge("bot", 30);
    depot.charge("clerk", -32);
    depot.charge("till", -1);
    depot.charge("bot", 40);
    ActionId second = depot.charge("clerk", -45);
    depot.charge("till", -1);
    unpick.revoke("bot");

    depot.decide("undo");

    assertAskedAbout(second);
    depot.decide("undo");
    assertAskedAbout();
  }

  @Test
  void anAddThatWasKeptForAnotherReasonHidesNone() {
    depot.price("other", 1);
    depot.charge("bot", 30);
    depot.citingCharge("till", -50);
    ActionId fix = depot.charge("clerk", -20);
    unpick.revoke("other");
    depot.decide("keep");

    unpick.revoke("bot");

    assertAskedAbout(fix);
  }

  @Test
  void aSecondRevocationAsksAsTheFirstDid() {
    depot.charge("bot", 30);
    depot.charge("bot", -30);
    ActionId first = depot.charge("till", -5);
    depot.charge("bot", 40);
    depot.charge("clerk", -20);
    unpick.revoke("bot");
    unpick.reinstate("bot");

    unpick.revoke("bot");

    assertAskedAbout(first);
  }

  @Test
  void aCounterWhoseAmountsMatchNothingIsAskedAboutOnce() {
    IntStream.range(0, 20).forEach(_ -> depot.charge("bot", -30));
    ActionId first = depot.charge("supplier", 7);
    for (int day = 0; day < 20; day++) {
      depot.charge("bot", -30);
      depot.charge("supplier", 7);
    }

    unpick.revoke("bot");

    assertAskedAbout(first);
    depot.decide("keep");
    assertAskedAbout();
  }

  @Test
  void thatQuestionPassesOnIfItsActionIsRevoked() {
    depot.charge("bot", -30);
    depot.charge("supplier", 7);
    ActionId fix = depot.charge("clerk", 32);
    unpick.revoke("bot");

    unpick.revoke("supplier");

    assertAskedAbout(fix);
  }

  @Test
  void andItEndsIfTheAgentIsReinstated() {
    depot.charge("bot", -30);
    depot.charge("clerk", 32);
    unpick.revoke("bot");
    assertAsked();

    unpick.reinstate("bot");

    assertAskedAbout();
  }

  @Test
  void anExactFixOfOneAddDoesNotHideAnotherOfTheRest() {
    depot.charge("bot", -10);
    depot.charge("bot", -20);
    ActionId exact = depot.charge("clerk", 10);
    ActionId other = depot.charge("clerk", 12);

    unpick.revoke("bot");

    assertAskedAbout(exact, other);
  }

  @Test
  void aStocktakeDoesNotUseUpTheQuestion() {
    depot.charge("bot", -30);
    unpick.as("owner").set(Depot.OWED, "ann", 0L);
    depot.charge("supplier", 7);
    depot.charge("bot", -30);
    ActionId fix = depot.charge("clerk", 20);

    unpick.revoke("bot");

    assertAskedAbout(fix);
  }

  @Test
  void oneOfACounterThatTheAgentHadSetIsAskedAbout() {
    depot.charge("owner", 100);
    unpick.as("bot").set(Depot.OWED, "ann", 70L);
    ActionId fix = depot.charge("clerk", 30);

    unpick.revoke("bot");

    assertAskedAbout(fix);
  }

  @Test
  void soIsOneOfAStocktakeThatIsAmended() {
    ActionId stocktake = unpick.as("owner").set(Depot.OWED, "ann", 10L).action();
    ActionId fix = depot.charge("clerk", 90);

    unpick.amend(Depot.change(stocktake, "fields", Map.of("owed", 100)));

    assertAskedAbout(fix);
  }

  @Test
  void andOneOfAnAddThatIsAmendedUpwards() {
    ActionId typo = depot.charge("till", 10);
    ActionId fix = depot.charge("clerk", 90);

    unpick.amend(Depot.change(typo, "amount", 100));

    assertAskedAbout(fix);
  }

  @Test
  void soIsTheRefundOfAChargeThatItsPriceHadMadeTooHigh() {
    depot.price("bot", 7000);
    depot.place();
    depot.place();
    ActionId refund = depot.charge("clerk", -6930);

    unpick.revoke("bot");

    assertAskedAbout(refund);
  }

  @Test
  void oneOfAnotherAmountIsAskedAboutThoughItCameWhileThePlanWasOpen() {
    depot.charge("bot", -30);
    RepairView plan = unpick.plan("bot");
    ActionId fix = depot.charge("clerk", 20);
    depot.charge("clerk", 10);
    unpick.cluster().partitionOf("bill", "ann").restart();

    unpick.apply(plan);

    assertAskedAbout(fix);
  }

  @Test
  void aCancelledAddOfTheSameAmountDoesNotHideIt() {
    depot.charge("bot", 5);
    depot.charge("other", -5);
    unpick.revoke("other");
    ActionId fix = depot.charge("clerk", -5);

    unpick.revoke("bot");

    assertAskedAbout(fix);
    assertThat(unpick.decisions().getFirst().doubt().detail()).contains("If so, undo it");
    depot.assertOwed(-5);
  }

  @Test
  void nothingIsAskedOnceTheAddThatItMatchedIsBackToo() {
    depot.charge("other", 3);
    depot.charge("bot", 5);
    depot.charge("bot", -5);
    unpick.revoke("bot");
    unpick.revoke("other");

    unpick.reinstate("bot");

    assertAskedAbout();
    depot.assertOwed(0);
  }

  @Test
  void oneThatWasCancelledBeforeItsCauseIsAskedAboutWhenItComesBack() {
    spoilAndFix();
    unpick.revoke("clerk");
    unpick.revoke("bot");
    assertThat(depot.asked()).isEmpty();

    unpick.reinstate("clerk");

    assertAsked();
  }

  @Test
  void itIsAskedAboutThoughTwoRevocationsLeaveItsCounterAsItWasFound() {
    depot.charge("supplier", 30);
    ActionId fix = spoilAndFix();

    RepairView repair =
        depot.withhold(
            () ->
                unpick.order(
                    new Control.Revoke(
                        unpick.author(), List.of(always("supplier"), always("bot")), false)));

    assertAskedAbout(fix);
    unpick.stop(repair);
    assertAskedAbout();
  }

  private static Ruling.Revoke always(String principal) {
    return new Ruling.Revoke(principal, 0, Long.MAX_VALUE);
  }

  @Test
  void soIsTheTopUpOfAChargeThatItsPriceHadMadeTooLow() {
    depot.price("bot", 7);
    depot.place();
    depot.charge("till", 20);
    ActionId topUp = depot.charge("clerk", 63);

    unpick.revoke("bot");

    assertAskedAbout(topUp);
    depot.decide("undo");
    assertAskedAbout();
    depot.assertOwed(90);
  }

  @Test
  void soIsATopUpOfAnotherAmount() {
    depot.price("bot", 7);
    depot.place();
    depot.charge("clerk", 60);

    unpick.revoke("bot");

    KnownBug.stillBreaks(this::assertAsked);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsTheRefundOfAnOverchargeThatAnAmendmentHadMade(boolean reopened) {
    ActionId fee = depot.charge("till", 10);
    RepairView typo = unpick.amend(Depot.change(fee, "amount", 100));
    ActionId refund = depot.charge("clerk", -90);

    var _ = reopened ? depot.reopen(typo) : unpick.amend(Depot.change(fee, "amount", 10));

    assertAskedAbout(refund);
  }

  @Test
  void butNotARefundFromBeforeThatAmendment() {
    ActionId fee = depot.charge("till", 10);
    depot.charge("clerk", -90);

    depot.reopen(unpick.amend(Depot.change(fee, "amount", 100)));

    assertAskedAbout();
  }

  @Test
  void soIsTheRefundOfAChargeThatOnlyADecisionHadLetSucceed() {
    depot.price("owner", Depot.UNLUCKY);
    depot.place();
    depot.deploy(Depot.ledger(2));
    depot.decide("run");
    ActionId refund = depot.charge("clerk", -Depot.UNLUCKY);

    unpick.revoke("till");

    assertAskedAbout(refund);
  }

  @Test
  void whyLeadsToTheRulingThatHasPassedAQuestionOn() {
    depot.price("pricer", 999);
    depot.charge("bot", -30);
    depot.citingCharge("till", 5);
    ActionId next = depot.charge("clerk", 6);
    unpick.revoke("bot");

    RepairView repair = unpick.revoke("pricer");

    assertThat(depot.asked()).containsExactlyInAnyOrder("cited-read-changed", "fixed-by-hand");
    assertThat(depot.operator.why(next, repair.id()).ruling()).contains("revoked pricer");
  }

  @ParameterizedTest
  @CsvSource({"0, -99, 0", "0, -50, 0", "30, -30, 0", "0, -99, 7"})
  void soIsOneOfAnAddThatHadCreatedTheRow(long more, long refund, long sound) {
    unpick.as("bot").call(Depot.FEE, new Depot.Payment("new", 99));
    unpick.as("bot").call(Depot.FEE, new Depot.Payment("new", more));
    unpick.as("till").call(Depot.FEE, new Depot.Payment(sound == 0 ? "other" : "new", sound));
    ActionId fix = unpick.as("clerk").call(Depot.FEE, new Depot.Payment("new", refund)).action();

    unpick.revoke("bot");
    assertAskedAbout(fix);

    RepairView undo = depot.decide("undo");
    assertThat(requireNonNullElse(unpick.get(Depot.OWED, "new"), 0L)).isEqualTo(sound);
    depot.reopen(undo);
    assertAskedAbout(fix);
    unpick.reinstate("bot");
    assertAskedAbout();
  }

  @Test
  void aStopEndsItsQuestionThoughAnEarlierRepairHasMovedTheCounter() {
    depot.charge("first", 50);
    depot.charge("clerk", -5);
    depot.charge("second", 30);
    ActionId credit = depot.charge("clerk", -7);
    unpick.revoke("first");
    depot.decide("keep");
    RepairView mistake = depot.withhold(() -> depot.revocation("second"));
    assertAskedAbout(credit);

    unpick.stop(mistake);

    assertAskedAbout();
  }

  @Test
  void soDoesAReopeningOfAnAmendmentThatMadeAnAddLarger() {
    ActionId fee = depot.charge("till", 10);
    ActionId next = depot.charge("till", 3);
    RepairView typo = unpick.amend(Depot.change(fee, "amount", 100));
    assertAskedAbout(next);

    depot.reopen(typo);

    assertAskedAbout();
  }

  @Test
  void orOfAnUndoThatHadPassedTheQuestionOn() {
    depot.charge("bot", 50);
    ActionId first = depot.charge("clerk", -5);
    ActionId second = depot.charge("clerk", -7);
    unpick.revoke("bot");
    RepairView undo = depot.decide("undo");
    assertAskedAbout(second);

    depot.reopen(undo);

    assertAskedAbout(first);
  }

  @Test
  void theTopUpOfASaleThatWasFreeIsAskedAbout_untilThatRepairIsStopped() {
    depot.price("bot", 0);
    unpick.as("till").call(Depot.PLACE, new Depot.Order("ann"));
    ActionId topUp = depot.charge("clerk", 70);

    RepairView repair = depot.withhold(() -> depot.revocation("bot"));
    assertAskedAbout(topUp);

    unpick.stop(repair);
    assertAskedAbout();
  }

  @Test
  void aTopUpsQuestionStaysWhileOtherAgentsComeAndGo() {
    depot.price("bot", 7);
    depot.place();
    depot.charge("x", 300);
    depot.charge("y", 4);
    ActionId topUp = depot.charge("clerk", 63);
    unpick.revoke("bot");
    unpick.revoke("x", "y");

    unpick.reinstate("y");

    assertAskedAbout(topUp);
  }

  @Test
  void salesAtHalfPriceDoNotUseUpEachOthersDebts() {
    depot.price("bot", 35);
    for (int sale = 0; sale < 3; sale++) {
      unpick.as("till").call(Depot.BUY, new Depot.Purchase("ann", 1));
    }
    ActionId[] topUps = {
      depot.charge("clerk", 35), depot.charge("clerk", 35), depot.charge("clerk", 35)
    };

    unpick.revoke("bot");

    assertAskedAbout(topUps);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRefundOfAnOverchargeIsAskedAboutOnceADecisionMendsThat(boolean undone) {
    depot.price("bot", 99);
    depot.citingCharge("till", 99);
    ActionId refund = depot.charge("clerk", undone ? -99 : -89);
    unpick.revoke("bot");

    RepairView decision = undone ? depot.decide("undo") : depot.replace("amount", 10);

    assertAskedAbout(refund);
    if (undone) {
      depot.reopen(decision);
      assertThat(depot.asked()).containsExactly("cited-read-changed");
    }
  }

  @Test
  void anAddThatWasEnteredAgainIsAskedAboutWhenTheFirstComesBack() {
    depot.charge("agent", 30);
    unpick.revoke("agent");
    depot.charge("clerk", 30);

    unpick.reinstate("agent");

    KnownBug.stillBreaks(this::assertAsked);
  }
}
