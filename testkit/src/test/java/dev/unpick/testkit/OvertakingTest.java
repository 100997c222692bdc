package dev.unpick.testkit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.api.Turn;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.Amendment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class OvertakingTest extends SlowRepair {
  @Test
  void aSmallRepairEndsFirst_andOnlyItsOwnCompensationsLeave() {
    unpick.as("large").set(PRICE, "tea", 100L);
    unpick.as("small").set(PRICE, "jam", 50L);
    unpick.as("ann").call(BUY, new In("tea", 0));
    unpick.as("ann").call(BUY, new In("jam", 0));
    frontierStopsHere();
    RepairView large = startLarge();

    assertOvertakes(unpick.startRevoking("small"), large);

    assertThat(unpick.get(OWED, "jam")).isEqualTo(6);
    assertThat(unpick.receivers().sent(LABEL)).endsWith(new In("jam", 150), new In("jam", 6));
    finishAll();
    assertThat(unpick.receivers().sent(LABEL)).hasSize(4).endsWith(new In("tea", 6));
  }

  @Test
  void theyMayShareARow_andACounterThatNothingChecks() {
    unpick.as("large").set(PRICE, "tea", 100L);
    unpick.as("small").set(COUNT, "tea", 50L);
    unpick.as("large").call(MOVE, new In("jam", 100));
    unpick.as("small").call(MOVE, new In("jam", 5));
    frontierStopsHere();
    RepairView large = startLarge();

    assertOvertakes(unpick.startRevoking("small"), large);

    assertThat(unpick.get(COUNT, "tea")).isEqualTo(3);

    finishAll();
    assertThat(unpick.get(PRICE, "tea")).isEqualTo(2);
    assertThat(unpick.get(STOCK, "jam")).isEqualTo(10);
  }

  @Test
  void butNotOneWithAGuardThatOnlyBothTogetherFlip() {
    unpick.as("ann").call(MOVE, new In("tea", 1000));
    unpick.as("large").call(MOVE, new In("tea", 1000));
    unpick.as("small").call(MOVE, new In("tea", 2));
    unpick.as("ann").call(CHECK, new In("tea", 1011));
    frontierStopsHere();
    unpick.as("large").set(PRICE, "tea", 100L);
    RepairView large = startLarge();

    assertWaits(unpick.startRevoking("small"), large, Turn.Reason.SHARED_VALUE);

    finishAll();
    assertThat(unpick.get(ENOUGH, "tea")).isZero();
  }

  @Test
  void alsoIfThatGuardIsAllThatTheyShare() {
    unpick.as("large").call(MOVE, new In("tea", 5));
    unpick.as("small").call(MOVE, new In("tea", 5));
    unpick.as("ann").call(CHECK, new In("tea", 12));
    frontierStopsHere();
    RepairView large = startLarge();

    RepairView small = after(unpick.startRevoking("small"));

    finishAll();
    assertThat(unpick.get(ENOUGH, "tea")).isZero();
    assertThat(small.turn()).isEqualTo(Turn.of(large.id(), Turn.Reason.SHARED_VALUE));
  }

  private void spoilOnePurchase() {
    unpick.as("large").set(PRICE, "tea", 100L);
    unpick.as("small").set(COUNT, "tea", 5L);
    unpick.as("ann").call(BUY, new In("tea", 0));
  }

  @Test
  void itWaitsIfTheLargeOnesFrontierHasPassedAnActionThatBothChange() {
    spoilOnePurchase();
    frontierStopsHere();
    RepairView large = startLarge();

    assertWaits(unpick.startRevoking("small"), large, Turn.Reason.SHARED_VALUE);

    assertThat(unpick.get(OWED, "tea")).isEqualTo(500);
    finishAll();
    assertThat(unpick.get(OWED, "tea")).isEqualTo(6);
  }

  /** A partition gets a new leader on the way, unless its number is -1. */
  @ParameterizedTest
  @CsvSource({"-1, 0", "1, 6", "1, 12", "1, 18", "1, 24", "2, 9", "2, 15", "2, 21", "2, 27"})
  void andIfTheLargeOneHasOnlyDraftedIt(int restarted, int millis) {
    frontierStopsHere();
    spoilOnePurchase();
    RepairView large = startLarge();

    RepairView small = unpick.startRevoking("small");
    if (restarted >= 0) {
      cluster.timeline().runFor(Duration.ofMillis(millis));
      cluster.group(restarted).restart();
    }

    assertWaits(small, large, Turn.Reason.SHARED_VALUE);
    assertThat(unpick.get(OWED, "tea")).isEqualTo(500);
    finishAll();
    assertThat(unpick.get(TOTAL, "tea")).isEqualTo(6);
    assertThat(unpick.get(OWED, "tea")).isEqualTo(6);
  }

  @Test
  void orForACallThatOnlyTheSmallOneHadChanged() {
    unpick.as("ann").set(PRICE, "tea", 0L);
    frontierStopsHere();
    unpick.as("large").set(PRICE, "tea", 100L);
    unpick.as("small").set(COUNT, "tea", 0L);
    unpick.as("ann").call(BUY, new In("tea", 0));
    RepairView large = startLarge();

    assertWaits(unpick.startRevoking("small"), large, Turn.Reason.SHARED_VALUE);

    assertThat(unpick.get(OWED, "tea")).isZero();
    finishAll();
    assertThat(unpick.get(OWED, "tea")).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orALookUpThatOnlyTheSmallOneMakes(boolean settled) {
    if (!settled) {
      frontierStopsHere();
    }
    unpick.as("large").set(PRICE, "tea", 100L);
    unpick.as("large").call(MOVE, new In("tea", 1));
    ActionId copy = unpick.as("ann").call(COPY, new In("tea", 0)).action();
    frontierStopsHere();
    RepairView large = startLarge();

    RepairView small =
        startAmending(Amendment.replace(copy, Json.MAPPER.createObjectNode().put("number", 1)));

    assertWaits(small, large, Turn.Reason.SHARED_VALUE);
    finishAll();
    assertThat(unpick.get(OWED, "tea")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void orACallThatOnlyTheLargeOneMakes(boolean settled) {
    if (!settled) {
      frontierStopsHere();
    }
    unpick.as("small").set(PRICE, "jam", 50L);
    unpick.as("large").set(COUNT, "tea", 0L);
    unpick.as("ann").call(OFFER, new In("tea", 1));
    unpick.as("ann").set(PRICE, "jam", 9L);
    frontierStopsHere();
    RepairView large = startLarge();

    assertWaits(unpick.startRevoking("small"), large, Turn.Reason.SHARED_VALUE);

    finishAll();
    assertThat(unpick.get(OWED, "jam")).isEqualTo(2);
  }

  @Test
  void alsoIfThatCallReadsTheValueInItsOwnKey() {
    frontierStopsHere();
    unpick.as("small").set(PRICE, "jam", 50L);
    unpick.as("large").set(COUNT, "tea", 0L);
    unpick.as("ann").call(ADD_JAM, new In("tea", 0));
    RepairView large = startLarge();

    RepairView small = after(unpick.startRevoking("small"));

    finishAll();
    assertThat(unpick.get(OWED, "jam")).isEqualTo(6);
    assertThat(small.turn()).isEqualTo(Turn.of(large.id(), Turn.Reason.SHARED_VALUE));
  }

  @Test
  void orAnAnswerThatOnlyTheLargeOneCites() {
    frontierStopsHere();
    Reply.Done quote = unpick.as("small").call(QUOTE, new In("tea", 0));
    unpick.as("large").cite(requireNonNull(quote.receipt())).call(BILL, new In("tea", 2));
    unpick.revoke("large");
    holdUpTheSlowService();
    RepairView large = after(unpick.order(new Control.Reinstate(unpick.author(), "large", true)));

    assertWaits(unpick.startRevoking("small"), large, Turn.Reason.SHARED_VALUE);

    finishAll();
    assertThat(unpick.decisions()).hasSize(1);
  }

  @Test
  void anOrderAboutSuchACallWaits() {
    unpick.as("large").set(COUNT, "tea", 0L);
    unpick.as("ann").call(OFFER, new In("tea", 1));
    frontierStopsHere();
    RepairView large = startLarge();
    ActionId call = callInTheBank(large);

    var undo = List.of(new Ruling.Verdict(call, Ruling.Choice.UNDO, "", 0));
    assertWaits(
        unpick.order(new Control.Decide(unpick.author(), null, undo)),
        large,
        Turn.Reason.SHARED_VALUE);

    finishAll();
    assertThat(unpick.exists(BILLS, "jam")).isFalse();
  }

  @Test
  void asDoesAnOldChangeOfAValueThatTheLargeOneHasAskedFor() {
    unpick.as("small").set(PRICE, "jam", 50L);
    frontierStopsHere();
    unpick.as("large").set(COUNT, "tea", 0L);
    unpick.as("ann").call(OFFER, new In("tea", 1));
    RepairView large = startLarge();

    RepairView small = after(unpick.startRevoking("small"));

    finishAll();
    assertThat(unpick.get(OWED, "jam")).isEqualTo(2);
    assertThat(small.turn()).isEqualTo(Turn.of(large.id(), Turn.Reason.SHARED_VALUE));
  }

  @Test
  void aFollowUpOvertakesToo() {
    unpick
        .receivers()
        .behave(LABEL, attempt -> Outcome.done(Json.write(Map.of("code", attempt.key()))));
    unpick.as("small").set(PRICE, "jam", 50L);
    unpick.as("ann").call(BUY, new In("jam", 0));
    frontierStopsHere();
    RepairView large = startLarge();

    unpick.startRevoking("small");
    cluster.timeline().runFor(Duration.ofSeconds(8));

    assertThat(unpick.get(CODE, "jam")).isEqualTo(unpick.receivers().log().getLast().key());
    assertThat(unpick.receivers().sent(LABEL)).hasSize(2);
    assertThat(unpick.show(large).state()).isEqualTo(RepairView.State.APPLYING);
  }

  @Test
  void aPartitionThatARepairHasNotTouchedSaysAndHearsLittle() {
    frontierStopsHere();
    startLarge();
    var messages = new AtomicInteger();
    cluster
        .network()
        .setTap(
            (from, to, _) ->
                messages.addAndGet(
                    Set.of(BANK, Catalog.COORDINATOR).containsAll(List.of(from, to)) ? 1 : 0));

    cluster.timeline().runFor(Duration.ofSeconds(10));

    assertThat(messages).hasValueBetween(20, 55);
  }

  @Test
  void aSetThatItUndoesNoLongerHidesTheLargeOnesValue() {
    frontierStopsHere();
    unpick.as("large").set(PRICE, "tea", 100L);
    unpick.as("small").set(PRICE, "tea", 100L);
    unpick.as("ann").call(BUY, new In("tea", 0));
    RepairView large = startLarge();

    assertWaits(unpick.startRevoking("small"), large, Turn.Reason.SHARED_VALUE);

    finishAll();
    assertThat(unpick.get(OWED, "tea")).isEqualTo(6);
  }

  @Test
  void itWaitsUnderANewCoordinatorToo() {
    frontierStopsHere();
    spoilOnePurchase();
    RepairView large = startLarge();
    cluster.coordinator().restart();

    assertWaits(unpick.startRevoking("small"), large, Turn.Reason.SHARED_VALUE);
  }

  @Test
  void theRepairAheadLeavesTheNewWorkOfAnAgentThatWasReinstatedMeanwhile() {
    unpick.as("small").set(COUNT, "jam", 5L);
    unpick.revoke("small");
    unpick.as("large").set(PRICE, "tea", 100L);
    frontierStopsHere();
    RepairView large = startLarge();
    assertOvertakes(unpick.order(new Control.Reinstate(unpick.author(), "small", true)), large);

    unpick.as("small").call(BUY, new In("tea", 0));
    finishAll();

    assertThat(unpick.get(OWED, "tea")).isEqualTo(6);
  }

  @Test
  void inAnOutageAnAmendmentEnds_andARevocationWaitsForTheService() {
    unpick.as("large").set(PRICE, "tea", 100L);
    unpick.as("small").set(COUNT, "jam", 50L);
    ActionId slip = unpick.as("ann").set(PRICE, "jam", 7L).action();
    cluster.group(SLOW).stop(0);
    RepairView large = startLarge();

    assertWaits(unpick.startRevoking("small"), large, Turn.Reason.ABSENT_SERVICE);
    assertOvertakes(startAmending(Amendment.undo(slip)), large);

    assertThat(unpick.get(PRICE, "jam")).isEqualTo(2);
    cluster.group(SLOW).start();
    finishAll();
    assertThat(unpick.get(COUNT, "jam")).isEqualTo(3);
  }

  @Test
  void anAmendmentWaitsForAPartitionThatReadsItsWrongValue_thoughItNamesNothingThere() {
    ActionId slip = unpick.as("ann").set(PRICE, "jam", 7L).action();
    var directives =
        cluster.network().hold((from, to) -> from == Catalog.COORDINATOR && to == BANK);
    var reports = cluster.network().hold((_, to) -> to == Catalog.COORDINATOR);
    RepairView repair = after(startAmending(Amendment.undo(slip)));
    unpick.settleAfterEachWrite(false);
    unpick.as("ann").call(COPY, new In("jam", 1));
    reports.drop();

    assertThat(after(repair).state()).isEqualTo(RepairView.State.APPLYING);
    directives.drop();
    unpick.finish(repair);
    assertThat(unpick.get(OWED, "jam")).isEqualTo(2);
  }

  @Test
  void alsoIfThatPartitionReadItUnderThePlan_andHasYetToAskForTheRightOne() {
    long plan = planAmending(Amendment.undo(unpick.as("ann").set(PRICE, "jam", 7L).action()));
    cluster.timeline().runFor(Duration.ofSeconds(1));
    unpick.settleAfterEachWrite(false);
    cluster.group(BANK).holdRepair(true);
    unpick.as("ann").call(COPY, new In("jam", 1));

    RepairView repair = after(unpick.order(new Control.Apply(unpick.author(), plan, null)));

    cluster.group(BANK).holdRepair(false);
    unpick.finish(repair);
    assertThat(unpick.get(OWED, "jam")).isEqualTo(2);
    assertThat(repair.state()).isEqualTo(RepairView.State.APPLYING);
  }

  @Test
  void ordersAboutOnePrincipalOrOneActionStayInSequence() {
    ActionId slip = unpick.as("ann").set(PRICE, "tea", 7L).action();
    unpick.as("large").set(PRICE, "tea", 100L);
    frontierStopsHere();
    RepairView large = startLarge();

    RepairView first = startAmending(Amendment.undo(slip));
    assertWaits(first, large, Turn.Reason.SHARED_VALUE);
    assertWaits(startAmending(Amendment.undo(slip)), first, Turn.Reason.RELATED_ORDER);
    assertWaits(
        unpick.order(new Control.Reinstate(unpick.author(), List.of("large"), true)),
        large,
        Turn.Reason.RELATED_ORDER);
  }
}
