package dev.unpick.testkit.orders;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.replay.FixSearch;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.Group;
import dev.unpick.testsupport.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * No fix by hand counts twice unless the repair lists it, and no action's status rests on a guess.
 */
final class FixByHandTest extends FixLists {
  @Test
  void theExactMatchComesFirst_andUndoingItLeavesTheRightValue() {
    depot.charge("supplier", 30);
    depot.charge("bot", -30);
    ActionId delivery = depot.charge("supplier", 7);
    depot.charge("till", -5);
    ActionId fix = depot.charge("clerk", 30);

    RepairView repair = unpick.revoke("bot");

    assertLists(repair, fix, delivery);
    assertMatches(repair, fix);
    assertThat(unpick.status(fix)).isEmpty();
    assertThat(repair.questions().getFirst().id()).isEqualTo("1:fixed-by-hand:bill.account.owed");
    assertLists(undo(fix));
    assertLists(repair, delivery);
    depot.assertOwed(32);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anAmendedFixIsListed(boolean amount) {
    ActionId fix = spoilAndFix();
    unpick.amend(amount ? Depot.change(fix, "amount", 25) : Depot.change(fix, "note", "second"));

    assertLists(unpick.revoke("bot"), fix);
  }

  @Test
  void aFactIsListedWhateverItsAmount() {
    depot.charge("bot", 30);
    ActionId part = unpick.as("bank").call(Depot.RECEIVE, new Depot.Payment("ann", 7)).action();
    ActionId match = unpick.as("bank").call(Depot.RECEIVE, new Depot.Payment("ann", 30)).action();

    RepairView repair = unpick.revoke("bot");

    assertLists(repair, match, part);
    assertMatches(repair, match);
  }

  @Test
  void anAddThatComesBackWasMissedFromWhenARevokedSetWipedIt() {
    depot.charge("till", 30);
    unpick.as("bot").set(Depot.OWED, "ann", 0L);
    ActionId again = depot.charge("clerk", 30);
    unpick.revoke("till", "bot");

    assertThat(items(unpick.reinstate("till"))).extracting(QuestionItem::action).contains(again);
  }

  @Test
  void aSetThatHadStoodInForAnInsertIsNoAddThatComesBack() {
    unpick.as("bot").insert(Depot.ACCOUNTS, "bob", Map.of("cap", 99, "owed", 5));
    ActionId set =
        unpick.as("till").upsert(Depot.ACCOUNTS, "bob", Map.of("cap", 99, "owed", 30)).action();
    ActionId fix =
        unpick
            .as("clerk")
            .call(Depot.CHARGE, new Depot.Charge("bob", -20, "fix", List.of()))
            .action();
    unpick.revoke("bot");
    unpick.reinstate("bot");

    assertLists(unpick.amend(Depot.change(set, "fields", Map.of("owed", 10))), fix);
  }

  @Test
  void norIsARowMadeAnewThatIsAmendedAndThenUndone() {
    depot.charge("till", 30);
    ActionId wipe = unpick.as("bot").call(Depot.RENEW, new Depot.Payment("ann", 0)).action();
    ActionId again = depot.charge("clerk", 30);
    unpick.amend(Depot.change(wipe, "amount", 4));

    assertThat(items(unpick.revoke("bot"))).extracting(QuestionItem::action).contains(again);
  }

  @Test
  void eachRepairThatBringsAFixBackListsIt() {
    ActionId fix = spoilAndFix();
    unpick.revoke("bot");

    assertLists(depot.reopen(undo(fix)), fix);
    unpick.stop(depot.withhold(() -> depot.revocation("clerk")));
    assertLists(unpick.repairs().getLast(), fix);
    unpick.revoke("clerk");
    assertLists(unpick.reinstate("clerk"), fix);
    assertLists(depot.reopen(unpick.amend(Depot.change(fix, "amount", 1))), fix);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void alsoIfItWasCancelledBeforeItsCauseOrWithIt(boolean together) {
    ActionId fix = spoilAndFix();
    if (!together) {
      unpick.revoke("clerk");
    }
    assertLists(unpick.revoke("clerk", "bot"));

    assertLists(unpick.reinstate("clerk"), fix);
  }

  @Test
  void alsoIfItComesBackAmended() {
    ActionId fix = spoilAndFix();
    unpick.amend(Depot.change(fix, "amount", 25));
    unpick.revoke("clerk");
    unpick.revoke("bot");

    assertLists(unpick.reinstate("clerk"), fix);
  }

  @Test
  void theQuestionStaysWhileOtherRepairsMoveTheCounter() {
    depot.charge("supplier", 30);
    ActionId fix = spoilAndFix();
    RepairView repair = unpick.revoke("bot");

    unpick.revoke("supplier");
    unpick.reinstate("supplier");

    assertLists(repair, fix);
  }

  @Test
  void bothPartsOfAFixAreListed() {
    depot.charge("owner", 100);
    depot.charge("bot", -30);
    ActionId first = depot.charge("clerk", 20);
    ActionId second = depot.charge("clerk", 10);
    ActionId delivery = depot.charge("supplier", 7);

    assertLists(unpick.revoke("bot"), first, second, delivery);
    undo(first, second);
    depot.assertOwed(107);
  }

  @Test
  void eachDirectionIsListedFromItsFirstWrongAdd() {
    depot.charge("bot", 30);
    depot.charge("supplier", 4);
    ActionId down = depot.charge("clerk", -32);
    depot.charge("bot", -50);
    ActionId up = depot.charge("clerk", 45);

    assertLists(unpick.revoke("bot"), down, up);
    unpick.reinstate("bot");
    assertLists(unpick.revoke("bot"), down, up);
  }

  @Test
  void aFixIsListedThoughTwoRevocationsLeaveItsCounterAsItWas() {
    depot.charge("supplier", 30);
    ActionId fix = spoilAndFix();

    assertMatches(unpick.revoke("supplier", "bot"), fix);
  }

  @Test
  void anAddThatWasKeptForAnotherReasonIsListedToo() {
    depot.price("other", 1);
    depot.charge("bot", 30);
    ActionId kept = depot.citingCharge("till", -50);
    ActionId fix = depot.charge("clerk", -20);
    unpick.revoke("other");
    depot.decide("keep");

    assertLists(unpick.revoke("bot"), kept, fix);
  }

  @Test
  void aFixThatCitedItsCounterIsADecisionInstead() {
    depot.charge("bot", -30);
    Actor clerk = unpick.as("clerk");
    clerk.read(Depot.OWED, "ann");
    clerk.call(Depot.FEE, new Depot.Payment("ann", 30));

    assertLists(unpick.revoke("bot"));
    assertThat(depot.asked()).containsExactly("cited-read-changed");
  }

  @Test
  void eachWrongAddMatchesOneLaterRequest_andSoDoesTheirTotal() {
    depot.charge("bot", -30);
    depot.charge("bot", -30);
    ActionId nearMiss = depot.charge("clerk", 29);
    ActionId first = depot.charge("clerk", 30);
    ActionId second = depot.charge("clerk", 30);
    ActionId third = depot.charge("clerk", 30);
    ActionId total = depot.charge("clerk", 60);

    RepairView repair = unpick.revoke("bot");

    assertLists(repair, first, second, total, nearMiss, third);
    assertMatches(repair, first, second, total);
  }

  @Test
  void aSaleOfTheSameSizeDoesNotHideAMatch() {
    unpick.as("bot").call(Depot.BUY, new Depot.Purchase("ann", 2));
    unpick.as("till").call(Depot.BUY, new Depot.Purchase("ann", 9));
    ActionId sale = unpick.as("till").call(Depot.RETURN, new Depot.Purchase("ann", 2)).action();
    ActionId fix = unpick.as("clerk").call(Depot.BUY, new Depot.Purchase("ann", -2)).action();

    RepairView repair = unpick.revoke("bot");

    assertThat(repair.questions())
        .extracting(Question::subject)
        .containsExactly("bill.account.bought", "bill.account.owed");
    assertMatches(repair, sale, fix);
    assertThat(unpick.listed(repair.questions().getLast()))
        .extracting(QuestionItem::action)
        .contains(fix);
  }

  @Test
  void aSaleWhoseAmountNobodyChoseIsListed_butNotAsLikely() {
    depot.price("bot", 35);
    depot.place();
    depot.price("owner", 35);
    depot.place();

    RepairView repair = unpick.revoke("bot");

    assertThat(items(repair)).hasSize(1);
    assertMatches(repair);
  }

  @Test
  void norDoesACancelledAdd() {
    depot.charge("bot", 5);
    depot.charge("other", -5);
    unpick.revoke("other");
    ActionId fix = depot.charge("clerk", -5);

    assertMatches(unpick.revoke("bot"), fix);
  }

  @Test
  void nothingIsListedThatFoundTheRightValue() {
    depot.charge("bot", -30);
    unpick.as("owner").set(Depot.OWED, "ann", 0L);
    depot.charge("supplier", 30);
    assertLists(unpick.revoke("bot"));

    depot.charge("second", -7);
    ActionId fix = depot.charge("clerk", 6);
    RepairView repair = unpick.revoke("second");
    depot.charge("supplier", 7);
    assertLists(repair, fix);
  }

  @Test
  void aFixBeforeAStocktakeIsListed_sinceThatMayBeRevokedToo() {
    ActionId fix = spoilAndFix();
    unpick.as("counter").set(Depot.OWED, "ann", 0L);

    assertLists(unpick.revoke("bot"), fix);
  }

  @Test
  void aFixOfACounterThatTheAgentHadSetIsListed() {
    depot.charge("owner", 100);
    unpick.as("bot").set(Depot.OWED, "ann", 70L);
    ActionId fix = depot.charge("clerk", 30);

    assertMatches(unpick.revoke("bot"), fix);
  }

  @Test
  void soIsOneOfAStocktakeThatIsAmended() {
    ActionId stocktake = unpick.as("owner").set(Depot.OWED, "ann", 10L).action();
    ActionId fix = depot.charge("clerk", 90);

    assertMatches(unpick.amend(Depot.change(stocktake, "fields", Map.of("owed", 100))), fix);
  }

  @Test
  void andOneOfAnAddThatIsAmendedUpwards_butNotByTheReopening() {
    ActionId typo = depot.charge("till", 10);
    ActionId fix = depot.charge("clerk", 90);
    depot.charge("clerk", -90);

    RepairView amendment = unpick.amend(Depot.change(typo, "amount", 100));

    assertLists(amendment, fix);
    assertLists(depot.reopen(amendment));
  }

  @ParameterizedTest
  @CsvSource({
    "7000, -6930, true",
    "7, 63, true",
    "7, 126, true",
    "7, 60, false",
    "0, 70, true",
    "35, 35, true"
  })
  void theRefundOrTopUpOfChargesAtAWrongPriceIsListed(long price, long amount, boolean exact) {
    depot.price("bot", price);
    depot.place();
    depot.place();
    ActionId fix = depot.charge("clerk", amount);

    RepairView repair = unpick.revoke("bot");

    assertLists(repair, fix);
    assertThat(items(repair).getFirst().likely()).isEqualTo(exact);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsTheRefundOfAnOverchargeThatAnAmendmentHadMade(boolean reopened) {
    ActionId fee = depot.charge("till", 10);
    RepairView typo = unpick.amend(Depot.change(fee, "amount", 100));
    ActionId refund = depot.charge("clerk", -90);

    assertMatches(
        reopened ? depot.reopen(typo) : unpick.amend(Depot.change(fee, "amount", 10)), refund);
  }

  @Test
  void soIsTheRefundOfAChargeThatOnlyADecisionHadLetSucceed() {
    depot.price("owner", Depot.UNLUCKY);
    depot.place();
    depot.deploy(Depot.ledger(2));
    depot.decide("run");
    ActionId refund = depot.charge("clerk", -Depot.UNLUCKY);

    assertMatches(unpick.revoke("till"), refund);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsTheRefundOfAnOverchargeThatADecisionMends(boolean undone) {
    depot.price("bot", 99);
    depot.citingCharge("till", 99);
    ActionId refund = depot.charge("clerk", undone ? -99 : -89);
    assertLists(unpick.revoke("bot"));

    assertMatches(undone ? depot.decide("undo") : depot.replace("amount", 10), refund);
  }

  @ParameterizedTest
  @CsvSource({"0, -99, 0", "0, -50, 0", "30, -30, 0", "0, -99, 7"})
  void soIsAFixOfAnAddThatHadCreatedTheRow(long more, long refund, long sound) {
    unpick.as("bot").call(Depot.FEE, new Depot.Payment("new", 99));
    unpick.as("bot").call(Depot.FEE, new Depot.Payment("new", more));
    unpick.as("till").call(Depot.FEE, new Depot.Payment(sound == 0 ? "other" : "new", sound));
    ActionId fix = unpick.as("clerk").call(Depot.FEE, new Depot.Payment("new", refund)).action();

    assertLists(unpick.revoke("bot"), fix);
    undo(fix);
    assertThat(Objects.requireNonNullElse(unpick.get(Depot.OWED, "new"), 0L)).isEqualTo(sound);
  }

  @Test
  void anAddThatWasEnteredAgainIsListedWhenTheFirstComesBack() {
    depot.charge("agent", 30);
    depot.charge("supplier", 30);
    unpick.revoke("agent");
    ActionId again = depot.charge("clerk", 30);

    RepairView reinstatement = unpick.reinstate("agent");

    assertLists(reinstatement, again);
    assertMatches(reinstatement, again);
  }

  @Test
  void aStopEndsItsQuestionAndAsksNoOther() {
    depot.charge("first", 50);
    depot.charge("clerk", -5);
    depot.charge("second", 30);
    depot.charge("till", 4);
    ActionId credit = depot.charge("clerk", -7);
    unpick.close(unpick.revoke("first").questions().getFirst());
    RepairView mistake = depot.withhold(() -> depot.revocation("second"));
    assertLists(mistake, credit);

    unpick.stop(mistake);

    assertThat(unpick.questions()).isEmpty();
  }

  private ActionId fee(String principal, long amount) {
    return unpick.as(principal).call(Depot.FEE, new Depot.Payment("ann", amount)).action();
  }

  @Test
  void aBusyCountersAddsAreNotReadUntilSomebodyAsks() {
    unpick.settleAfterEachWrite(false);
    fee("bot", -30);
    var adds = new ArrayList<ActionId>();
    for (int day = 0; day < 1500; day++) {
      adds.add(fee("supplier", 7));
      fee("till", -1);
    }
    adds.addFirst(fee("clerk", 30));
    Group bill = unpick.cluster().partitionOf("bill", "ann");
    bill.restart();
    long before = bill.storeReads();

    RepairView repair = unpick.revoke("bot");

    assertThat(bill.storeReads() - before).isLessThan(500);
    assertLists(repair, adds.toArray(ActionId[]::new));
  }

  @Test
  void aFixIsListedPastTheChangesThatAreSearched() {
    unpick.settleAfterEachWrite(false);
    IntStream.range(0, 2 * FixSearch.MOST_CHANGES).forEach(_ -> fee("bot", 1));
    fee("bot", -8);
    ActionId last = fee("clerk", 5);
    ActionId all = fee("clerk", 8 - 2 * FixSearch.MOST_CHANGES);

    assertLists(unpick.revoke("bot"), all, last);
  }

  /** A purchase that is rung up only to recover the shortfall leaves the same record. */
  @Test
  void aPlainSaleRaisesNoQuestion() {
    depot.charge("bot", -70);
    depot.place();

    RepairView repair = unpick.revoke("bot");

    KnownBug.stillBreaks(() -> assertThat(repair.questions()).isEmpty());
  }
}
