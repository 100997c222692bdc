package dev.unpick.testkit.orders;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.history.Selector;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.model.view.PatchOrder;
import dev.unpick.model.view.TimeRange;
import dev.unpick.testkit.TestCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An order that is taken back leaves what there would have been without it. */
final class TakenBackOrdersTest {
  private final Depot depot = new Depot();
  private final TestCluster unpick = depot.unpick;

  @Test
  void reopeningAnAmendmentBringsNoRevokedPriceBack() {
    depot.cap("owner", 5);
    depot.cap("lax", 5000);
    depot.price("bot", 999);
    RepairView amendment = unpick.amend(Depot.change(depot.place(), "note", "second"));
    unpick.revoke("bot");
    unpick.revoke("lax");

    depot.reopen(amendment);

    assertThat(depot.card()).containsExactly(999L, -999L, 70L);
  }

  @Test
  void aFactThatIsInQuestionStaysSo() {
    depot.deploy(Depot.ledger(2).fact());
    depot.price("bot", 999);
    ActionId call = depot.place();
    RepairView first = unpick.amend(Depot.change(call, "note", "second"));
    unpick.amend(Depot.change(call, "note", "third"));
    unpick.revoke("bot");

    depot.reopen(first);

    depot.assertOwed(999);
    assertThat(depot.asked()).containsExactly("fact-changed");
  }

  @Test
  void aFactThatComesBackWithAnotherInputIsAskedAbout() {
    depot.deploy(Depot.ledger(2).fact());
    depot.price("bot", 999);
    depot.place();
    unpick.revoke("till");
    unpick.revoke("bot");

    depot.approve(depot.approve(depot.reinstatement("till")));

    assertThat(depot.card()).doesNotContain(70L);
    assertThat(depot.asked()).containsExactly("fact-changed");
  }

  @Test
  void aPatchOutlastsTheStopOfAnEarlierRepair() {
    depot.price("bot", 999);
    depot.place();
    RepairView revocation = depot.withhold(() -> depot.revocation("bot"));
    depot.deploy(Depot.ledger(3));
    unpick.patch(Depot.CHARGE, 1, 3);

    depot.stopAndApprove(revocation);

    depot.assertOwed(1002);
  }

  @Test
  void aFilterThatMissesADecisionLeavesItsRuns() {
    depot.cap("owner", 5);
    depot.cap("clerk", 5000);
    ActionId mistake = unpick.as("clerk").set(Depot.PRICE, "ann", 999L).action();
    depot.place();
    var undo = new AmendmentOrder(List.of(Amendment.undo(mistake)), "a test", null, null);
    unpick.apply(depot.operator.amend(new Control.Author("clerk", "a test", ""), undo));

    var billing =
        new Ruling.Revoke("clerk", 0, Long.MAX_VALUE).narrowedTo(new Selector("bill", null, null));
    unpick.finish(unpick.order(new Control.Revoke(unpick.author(), List.of(billing), true)));

    assertThat(depot.card()).containsExactly(999L, -999L, 70L);
  }

  @Test
  void anAuthorsRunsCountAgainOnceItsRevocationEnds() {
    depot.cap("owner", 5);
    depot.cap("lax", 5000);
    var raise =
        new AmendmentOrder(
            List.of(Depot.change(depot.charge("till", 30), "amount", 300)), "a test", null, null);
    unpick.apply(depot.operator.amend(new Control.Author("deputy", "a test", ""), raise));
    unpick.revoke("lax");

    unpick.stop(depot.withhold(() -> depot.revocation("deputy")));
    assertThat(depot.card()).containsExactly(30L, -30L, 300L);
    unpick.revoke("deputy");
    depot.assertOwed(30);
    unpick.reinstate("deputy");
    depot.assertOwed(300);
  }

  @Test
  void aStoppedAmendmentIsNotInTheResultsThatAQuestionKeeps() {
    depot.cap("owner", 5);
    depot.cap("lax", 5000);
    ActionId charge = depot.charge("till", 100);
    RepairView mistake =
        depot.withhold(() -> depot.plan(null, Depot.change(charge, "amount", 200)));
    unpick.amend(Depot.change(charge, "note", "second"));
    unpick.revoke("lax");

    unpick.stop(mistake);

    assertThat(depot.asked()).containsExactly("now-rejected");
    depot.assertOwed(100);
    assertThat(depot.note()).isEqualTo("second");

    unpick.amend(Depot.change(charge, "note", "third"));
    depot.assertOwed(100);
  }

  @Test
  void norIsThePriceOfAStoppedRevocation() {
    depot.cap("owner", 5);
    depot.cap("lax", 5000);
    depot.price("buyer", 300);
    ActionId call = depot.place();
    RepairView mistake = depot.withhold(() -> depot.revocation("buyer"));
    unpick.amend(Depot.change(call, "note", "second"));
    unpick.revoke("lax");

    unpick.stop(mistake);

    depot.assertOwed(300);
    assertThat(depot.note()).isEqualTo("second");
  }

  @Test
  void norOnceAnActionThatWasCancelledAtTheStopComesBack() {
    depot.cap("owner", 5);
    depot.cap("lax", 5000);
    depot.price("buyer", 300);
    ActionId call = depot.place();
    RepairView mistake = depot.withhold(() -> depot.revocation("buyer"));
    RepairView undo = unpick.amend(Amendment.undo(call));
    unpick.revoke("lax");
    unpick.stop(mistake);

    depot.reopen(undo);

    depot.assertOwed(300);
  }

  @Test
  void aStoppedRepairsRunEnds_thoughTheStopChangesNothingThatItRead() {
    depot.cap("owner", 5);
    depot.cap("lax", 5000);
    depot.cap("strict", 5);
    depot.place();
    RepairView mistake = depot.withhold(() -> depot.revocation("strict"));
    assertThat(depot.owed()).isEqualTo(70);
    unpick.revoke("lax");

    unpick.stop(mistake);

    depot.assertOwed(0);
    assertThat(depot.asked()).isEmpty();
  }

  @Test
  void aFactThatIsOfferedItsOwnInputAgainIsBack() {
    depot.deploy(Depot.ledger(2).fact());
    depot.price("bot", 999);
    depot.place();
    unpick.revoke("bot");
    unpick.revoke("till");
    unpick.reinstate("bot");

    unpick.reinstate("till");

    depot.assertOwed(999);
    assertThat(depot.asked()).isEmpty();
  }

  @Test
  void aPatchedFactThatComesBackAsItWasIsNotAskedAbout() {
    depot.deploy(Depot.ledger(2).fact());
    depot.place();
    depot.deploy(Depot.ledger(3).fact());
    unpick.patch(Depot.CHARGE, 2, 3);
    unpick.revoke("till");

    unpick.reinstate("till");

    depot.assertOwed(73);
    assertThat(depot.asked()).isEmpty();
  }

  @Test
  void amendmentsThatAreReopenedLastFirstLeaveNothing() {
    depot.deploy(Depot.ledger(2).fact());
    ActionId charge = depot.charge("till", 999);
    RepairView first = unpick.amend(Depot.change(charge, "amount", 45_000));
    depot.reopen(unpick.amend(Depot.change(charge, "amount", 450)));

    depot.reopen(first);

    depot.assertOwed(999);
    assertThat(depot.asked()).isEmpty();
  }

  @Test
  void aRunThatOnlyReadAStoppedRepairsValueEndsToo() {
    depot.cap("owner", 5);
    depot.cap("lax", 5000);
    depot.cap("strict", 5);
    depot.price("bot", Depot.UNLUCKY);
    depot.place();

    depot.charge("strict", 1);
    RepairView mistake = depot.withhold(() -> depot.revocation("strict"));
    unpick.revoke("bot");
    assertThat(depot.owed()).isEqualTo(70);

    depot.stopAndApprove(mistake);

    depot.assertOwed(1);
  }

  @Test
  void revokingAnAmendersAuthorEndsTheRunsThatItCausedElsewhere() {
    ActionId price = unpick.as("clerk").set(Depot.PRICE, "ann", Depot.UNLUCKY).action();
    depot.place();
    var raise = Amendment.replace(price, Depot.members("fields", Map.of("price", 998)));
    var order = new AmendmentOrder(List.of(raise), "a test", null, null);
    unpick.apply(depot.operator.amend(new Control.Author("rogue", "a test", ""), order));
    depot.assertOwed(998);

    unpick.revoke("rogue");

    depot.assertOwed(0);
    assertThat(depot.asked()).containsExactly("call-failed");
  }

  @Test
  void anAmendmentThatComesBackRunsNoFactOnOtherValues() {
    depot.deploy(Depot.ledger(2).fact());
    depot.price("bot", 999);
    var note = List.of(Depot.change(depot.place(), "note", "second"));
    var order = new AmendmentOrder(note, "a test", null, null);
    unpick.apply(depot.operator.amend(new Control.Author("colleague", "a test", ""), order));
    unpick.revoke("bot");
    unpick.revoke("colleague");

    unpick.reinstate("colleague");

    assertThat(depot.card()).containsExactly(999L);
    assertThat(depot.note()).isEqualTo("second");
    assertThat(depot.asked()).containsExactly("fact-changed");
  }

  @Test
  void aPatchRunsAFactThatIsInDoubtOnWhatItSaw() {
    depot.deploy(Depot.ledger(2).fact());
    depot.price("bot", 999);
    depot.place();
    unpick.revoke("bot");
    depot.decide("keep");
    depot.deploy(Depot.ledger(3).fact());

    unpick.patch(Depot.CHARGE, 2, 3);

    depot.assertOwed(1002);
    assertThat(depot.asked()).containsExactly("fact-changed");
  }

  @Test
  void aPatchOutlastsTheReopeningOfAnAmendment() {
    depot.price("bot", 999);
    ActionId charge = depot.citingCharge("till", 100);
    unpick.revoke("bot");
    RepairView amendment = unpick.amend(Depot.change(charge, "amount", 200));
    depot.deploy(Depot.ledger(3));
    unpick.patch(Depot.CHARGE, 1, 3);

    depot.reopen(amendment);

    depot.assertOwed(103);
  }

  @Test
  void aWithdrawalThatIsTakenBackMakesNoNewCallOfAFact() {
    depot.deploy(Depot.ledger(2).fact());
    depot.price("bot", 999);
    ActionId sale = unpick.as("till").call(Depot.PLACE, new Depot.Order("ann")).action();
    ActionId fact = depot.lastCall();
    RepairView withdrawal = unpick.amend(Amendment.undo(sale));
    depot.reopen(unpick.amend(Amendment.undo(fact)));
    unpick.revoke("bot");

    long reopening = requireNonNull(depot.operator.reopen(withdrawal.id(), "a test").repair());
    unpick.advance(Duration.ofSeconds(1));
    depot.approve(unpick.order(new Control.Show(reopening)));

    depot.assertOwed(999);
    assertThat(depot.asked()).containsExactly("fact-changed");
  }

  @Test
  void aFactThatALaterRepairOnlyFoundUnchangedIsNotRunOnOtherValues() {
    depot.deploy(Depot.ledger(2).fact());
    depot.price("first", 999);
    depot.price("second", 5);
    depot.price("third", 7);
    depot.price("fourth", 999);
    depot.place();
    depot.charge("third", 1);
    unpick.revoke("fourth");
    RepairView mistake = depot.withhold(() -> depot.revocation("third"));
    unpick.revoke("second");
    assertThat(depot.asked()).isEmpty();

    unpick.stop(mistake);

    depot.assertOwed(1000);
    assertThat(depot.asked()).containsExactly("fact-changed");
  }

  @Test
  void aFactIsNotRewrittenThoughALaterRepairOffersItWhatAStoppedAmendmentGave() {
    depot.deploy(Depot.ledger(2).fact());
    depot.price("bot", 999);
    ActionId call = depot.place();
    RepairView mistake = depot.withhold(() -> depot.plan(null, Depot.change(call, "amount", 70)));
    unpick.revoke("bot");

    unpick.stop(mistake);

    depot.assertOwed(999);
    assertThat(depot.asked()).containsExactly("fact-changed");
  }

  @Test
  void aLaterRepairsRunEndsWithTheRevokedDecisionThatGaveItItsCode() {
    depot.price("bot", 113);
    depot.price("bot2", 213);
    depot.place();
    depot.deploy(Depot.ledger(3));
    var rogue = unpick.cluster().inspector(Viewer.operator("rogue"));
    depot.finish(rogue.decide(depot.answer(null, "run")));
    unpick.revoke("bot2");
    depot.assertOwed(116);

    unpick.revoke("rogue");

    depot.assertOwed(0);
    assertThat(depot.asked()).containsExactly("call-failed");
  }

  @Test
  void aLaterRepairsRunEndsWithThePatchThatHadLetItSucceed() {
    depot.price("bot", 113);
    depot.price("bot2", 213);
    depot.place();
    depot.deploy(Depot.ledger(2));
    var order = new PatchOrder("bill", "charge", 1, 2, TimeRange.ALL);
    RepairView patch = depot.withhold(() -> depot.operator.patch(unpick.author(), order));
    unpick.revoke("bot2");
    assertThat(depot.owed()).isEqualTo(113);

    unpick.stop(patch);

    depot.assertOwed(0);
    assertThat(depot.asked()).containsExactly("call-failed");
  }

  @Test
  void aPatchedFactWhoseAmendmentsAreReopenedIsAsItWasRecorded() {
    depot.deploy(Depot.ledger(1).fact());
    depot.price("bot", 999);
    ActionId fact = depot.place();
    depot.deploy(Depot.ledger(2).fact());
    unpick.patch(Depot.CHARGE, 1, 2);
    unpick.revoke("bot");
    RepairView first = unpick.amend(Depot.change(fact, "note", "second"));
    RepairView second = unpick.amend(Depot.change(fact, "note", "third"));

    depot.reopen(first);
    depot.reopen(second);

    depot.assertOwed(999);
    assertThat(depot.asked()).containsExactly("fact-changed");
  }

  @Test
  void aCallThatIsWithdrawnDuringAReopeningComesBackWithoutItsRuns() {
    ActionId strict = unpick.as("owner").set(Depot.CAP, "ann", 5L).action();
    ActionId call = depot.place();
    RepairView mistake = unpick.amend(Amendment.undo(strict));
    unpick.amend(Depot.change(call, "amount", 80));
    unpick.revoke("till");
    depot.reopen(mistake);

    unpick.reinstate("till");

    depot.assertOwed(0);
    assertThat(depot.asked()).isEmpty();
  }

  @Test
  void alsoIfALaterRunHadCheckedTheCounterAgainstAnotherFloor() {
    unpick.as("till").call(Depot.BUY, new Depot.Purchase("ann", 4));
    ActionId first = unpick.as("till").call(Depot.COLLECT, new Depot.Purchase("ann", 3)).action();
    ActionId second = unpick.as("bot").call(Depot.COLLECT, new Depot.Purchase("ann", 3)).action();
    RepairView mistake = unpick.amend(Amendment.undo(first));
    unpick.amend(Depot.change(second, "count", 2));
    unpick.revoke("bot");
    depot.reopen(mistake);

    unpick.reinstate("bot");

    assertThat(unpick.get(Depot.BOUGHT, "ann")).isEqualTo(1);
    assertThat(depot.asked()).isEmpty();
  }

  @Test
  void aFactThatAReopenedAmendmentHadWithdrawnIsBack_thoughNoValueChanges() {
    depot.deploy(Depot.ledger(2).fact());
    ActionId price = depot.price("clerk", 10);
    depot.place();
    RepairView mistake = unpick.amend(Depot.change(price, "fields", Map.of("price", 0)));
    depot.approve(
        depot.approve(depot.plan(null, Depot.change(price, "fields", Map.of("price", 600)))));

    depot.reopen(mistake);

    assertThat(depot.asked()).containsExactly("fact-changed");
    depot.assertOwed(10);
  }

  @Test
  void aRunOnAReopenedAmendmentsValueEnds_thoughThatWasHiddenBeforeAndIsNow() {
    ActionId price = depot.price("clerk", 10);
    depot.price("bot", Depot.UNLUCKY);
    depot.place();
    RepairView mistake = unpick.amend(Depot.change(price, "fields", Map.of("price", 998)));
    unpick.revoke("bot");
    unpick.reinstate("bot");

    depot.reopen(mistake);

    assertThat(depot.asked()).containsExactly("call-failed");
    depot.assertOwed(0);
  }
}
