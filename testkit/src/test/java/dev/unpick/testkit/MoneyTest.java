package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.model.Json;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Holdings;
import dev.unpick.model.api.Outcome;
import dev.unpick.model.api.Query;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.SearchStep;
import dev.unpick.model.api.Sum;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.RepairCost;
import dev.unpick.sdk.Money;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a repair is worth, limits in money, adjustments, and telling a service of a debt. */
final class MoneyTest {
  private final Refunds shop = new Refunds();
  private final TestCluster unpick = shop.unpick;

  private static Sum sum(String net, String gross) {
    return new Sum(new BigDecimal(net), new BigDecimal(gross));
  }

  private RepairCost.OfKind refunds() {
    return shop.operator.cost(1).kinds().getFirst();
  }

  private void overpayByCredit(String customer) {
    shop.overcredit(customer);
    unpick.as("cron").call(shop.pay, new Refunds.Customer(customer));
  }

  private RepairView approve(String currency, String most) {
    return unpick.order(
        new Control.Apply(
            unpick.author(), 1, null, null, null, Map.of(currency, new BigDecimal(most))));
  }

  @Test
  void aPlanShowsItsSums_andWhatItsDecisionsHide() {
    shop.overpay("ann");
    unpick.as("clerk").call(shop.credit, new Refunds.Amount("bob", 700));
    unpick.as("bot").call(shop.credit, new Refunds.Amount("bob", -200));
    unpick.as("cron").call(shop.pay, new Refunds.Customer("bob"));
    RepairView plan = unpick.plan("bot");

    RepairCost cost = shop.operator.cost(1);
    assertThat(refunds().changed())
        .isEqualTo(sum("-88.00", "92.00"))
        .isEqualTo(plan.money().get("EUR"));
    assertThat(refunds().undecided().gross()).isEqualByComparingTo("110");
    assertThat(cost.largest()).extracting(RepairCost.Item::reference).containsExactly("ann", "bob");
    assertThat(cost.counters()).containsEntry("payments.account.paid", sum("-8800", "9200"));

    unpick.apply(plan);
    assertThat(refunds().unfinished().net()).isEqualByComparingTo("-90");

    shop.answer("rerun");
    assertThat(refunds().unfinished().isZero()).isTrue();
    assertThat(refunds().undecided().isZero()).isTrue();
  }

  @Test
  void aPlanNeedsNoRoomForAnErasedCustomer_whetherItWasDraftedBeforeOrAfter() {
    overpayByCredit("ann");
    overpayByCredit("bob");
    RepairView before = unpick.plan("bot");
    assertShows(before, "-180.00", "180.00");

    unpick.erase(List.of("returns", "payments", "notify"), "ann");
    unpick.advance(Duration.ofSeconds(2));
    assertLeavesOneOfTwo(before);
    unpick.discard(before);
    RepairView after = unpick.plan("bot");
    assertLeavesOneOfTwo(after);

    unpick.finish(applyExactly(after));
    assertLeavesOneOfTwo(after);
    assertThat(shop.payments("ann")).hasSize(1);
    assertThat(shop.payments("bob")).hasSize(3);
  }

  private void assertLeavesOneOfTwo(RepairView repair) {
    assertShows(repair, "-90.00", "90.00");
    assertThat(shop.operator.cost(repair.id()).kinds().getFirst().left())
        .isEqualTo(sum("-90.00", "90.00"));
  }

  /** The first repair's correction of 200.00 to 110.00 waits, and the answer makes that 20.00. */
  @Test
  void aDecisionsPlanCountsFromWhatTheReceiverHolds() {
    shop.overpay("ann");
    unpick.revoke("bot");
    RepairView plan = planDecision(it -> Ruling.Verdict.rerun(it.action()));

    assertThat(plan.money()).containsEntry("EUR", sum("-180.00", "180.00"));
    assertShows(plan, "-180.00", "180.00");
    assertThat(shop.operator.cost(plan.id()).largest().getFirst().before())
        .isEqualByComparingTo("200");
    assertThat(shop.operator.cost(plan.id()).freed().money()).isEmpty();

    unpick.finish(applyExactly(plan));
    unpick.cluster().groups().forEach(Group::restart);
    unpick.settle();

    assertThat(shop.payments("ann")).containsExactly(20_000L, -20_000L, 2000L);
    assertShows(plan, "-180.00", "180.00");
  }

  @Test
  void aPlanShowsTheWaitingCorrectionsThatItOnlyFrees() {
    shop.overpay("ann");
    unpick.revoke("bot");
    assertThat(shop.operator.cost(1).waiting()).containsEntry("EUR", sum("-90.00", "90.00"));
    RepairView plan = planDecision(Decision::keep);

    RepairCost cost = shop.operator.cost(plan.id());
    assertThat(cost.kinds()).isEmpty();
    assertThat(cost.freed().money()).containsEntry("EUR", sum("-90.00", "90.00"));

    unpick.finish(applyExactly(plan));
    assertThat(shop.payments("ann")).containsExactly(20_000L, -20_000L, 11_000L);
    assertThat(shop.operator.cost(1).waiting()).isEmpty();
  }

  @Test
  void aPlanCountsFromWhatTheReceiverHolds_whileAnEarlierRepairIsWithheld() {
    unpick.as("other").call(shop.credit, new Refunds.Amount("ann", 1000));
    overpayByCredit("ann");
    RepairView first =
        unpick.order(
            new Control.Revoke(
                unpick.author(), List.of(new Ruling.Revoke("bot", 0, Long.MAX_VALUE)), false));
    approve("EUR", "1");
    unpick.await(first, RepairView.State.NEEDS_APPROVAL);

    assertShows(unpick.plan("other"), "-100.00", "100.00");
  }

  @Test
  void aPaymentThatHasNotLeftCountsInFull() {
    unpick.receivers().behave(shop.refund, _ -> Outcome.notSent("refused connection", 0));
    overpayByCredit("ann");
    unpick.advance(Duration.ofSeconds(1));
    RepairView plan = unpick.plan("bot");
    unpick.receivers().behave(shop.refund, _ -> Outcome.done(""));

    assertShows(plan, "5.00", "5.00");
    unpick.finish(applyExactly(plan));
    assertShows(plan, "5.00", "5.00");
  }

  @Test
  void aPaymentThatFailsAfterItWasDraftedCountsInFull() {
    answerSlowly(Outcome.notSent("no connection", 0));
    overpayByCredit("ann");
    RepairView plan = unpick.plan("bot");
    assertShows(plan, "-90.00", "90.00");

    unpick.cluster().timeline().runFor(Duration.ofSeconds(10));

    assertShows(plan, "5.00", "5.00");
  }

  /** The first repair takes 105.00 to 15.00, and the plan takes that to 5.00. */
  @Test
  void aPlanCountsAReversalThatIsRefusedAfterItWasDrafted() {
    unpick.as("other").call(shop.credit, new Refunds.Amount("ann", 1000));
    overpayByCredit("ann");
    answerSlowly(Outcome.refused("no mandate"));
    unpick.order(
        new Control.Revoke(
            unpick.author(), List.of(new Ruling.Revoke("bot", 0, Long.MAX_VALUE)), true));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(2));
    RepairView plan = unpick.plan("other");
    assertShows(plan, "5.00", "5.00");

    unpick.cluster().timeline().runFor(Duration.ofSeconds(10));

    assertShows(plan, "-100.00", "100.00");
  }

  @ParameterizedTest
  @CsvSource({"happened, -90.00, 90.00", "lost, 5.00, 5.00"})
  void aPlanFollowsAnAnswerAboutAPaymentInDoubt(String answer, String net, String gross) {
    unpick.receivers().behave(shop.refund, _ -> Outcome.unknown("no answer"));
    overpayByCredit("ann");
    RepairView plan = unpick.plan("bot");
    long known = unpick.show(plan).total().outside();
    unpick.receivers().behave(shop.refund, _ -> Outcome.done(""));

    shop.answer(answer);
    unpick.cluster().groups().forEach(Group::restart);
    unpick.advance(Duration.ofSeconds(3));

    assertShows(plan, net, gross);
    assertThat(unpick.show(plan).total().outside()).isEqualTo(known + 1);
    assertThat(unpick.finish(applyExactly(unpick.show(plan))).settled()).isTrue();
    assertThat(shop.payments("ann")).last().isEqualTo(500L);
  }

  /** More effects than one batch counts again. */
  @Test
  void aPlanFollowsAStatementOfWhatAReceiverHolds() {
    IntStream.range(0, 600).forEach(number -> overpayByCredit("ann" + number));
    for (Group partition : unpick.cluster().partitions()) {
      partition.resumeFrom(partition.point());
      partition.start();
    }
    unpick.advance(Duration.ofSeconds(5));
    RepairView plan = unpick.plan("bot");
    assertShows(plan, "-54000.00", "54000.00");

    shop.operator.decide(
        DecisionOrder.ofGroup("holds", "Their export", "maybe-sent:payments:refund")
            .withInput(Json.MAPPER.valueToTree(new Holdings(List.of(), Holdings.Others.EMPTY))));
    unpick.advance(Duration.ofSeconds(3));

    assertShows(plan, "3000.00", "3000.00");
  }

  private void answerSlowly(Outcome outcome) {
    unpick.settleAfterEachWrite(false);
    unpick.receivers().behave(shop.refund, _ -> outcome);
    unpick
        .cluster()
        .setConditions(
            new Conditions() {
              @Override
              public long receiverDelay(int group) {
                return 4_000_000;
              }
            });
  }

  private RepairView planDecision(Function<Decision, Ruling.Verdict> answer) {
    var verdicts = unpick.decisions().stream().map(answer).toList();
    RepairView plan = unpick.plan("nobody");
    unpick.order(new Control.Decide(unpick.author(), plan.id(), verdicts));
    return unpick.await(plan, RepairView.State.PLANNED);
  }

  private RepairView applyExactly(RepairView plan) {
    RepairView.Total shown = plan.total();
    return unpick.order(
        new Control.Apply(
            unpick.author(),
            plan.id(),
            shown.outside(),
            null,
            null,
            shown.scaledTo(shown.outside())));
  }

  private void assertShows(RepairView repair, String net, String gross) {
    assertThat(shop.operator.cost(repair.id()).kinds().getFirst().changed())
        .isEqualTo(sum(net, gross))
        .isEqualTo(unpick.show(repair).money().get("EUR"));
  }

  @Test
  void anApprovalIsRefusedPastItsLimit_orInAnotherCurrency() {
    overpayByCredit("ann");
    unpick.plan("bot");

    assertThatThrownBy(() -> approve("EUR", "89.99"))
        .hasMessageContaining("EUR 90.00 gross, past the limit of EUR 89.99");
    assertThatThrownBy(() -> approve("USD", "1000")).hasMessageContaining("EUR 90.00");
    unpick.finish(approve("EUR", "90"));
  }

  @Test
  void aRepairThatOutgrowsItsLimitSendsNothingUntilThatIsRaised() {
    overpayByCredit("ann");
    RepairView plan =
        unpick.order(
            new Control.Revoke(
                unpick.author(), List.of(new Ruling.Revoke("bot", 0, Long.MAX_VALUE)), false));
    approve("EUR", "50");

    unpick.await(plan, RepairView.State.NEEDS_APPROVAL);
    unpick.cluster().groups().forEach(Group::restart);
    unpick.advance(Duration.ofSeconds(3));
    assertThat(shop.payments("ann")).containsExactly(9500L);
    assertThat(unpick.show(plan).next().need())
        .contains("EUR 90.00 gross, past its limit of EUR 50");
    assertThatThrownBy(() -> unpick.order(new Control.Apply(unpick.author(), 1, null)))
        .hasMessageContaining("name a higher one (--max");

    unpick.finish(approve("EUR", "90"));
    assertThat(shop.payments("ann")).containsExactly(9500L, -9500L, 500L);
  }

  @Test
  void anAmountThatCannotBeWorkedOutPassesNoLimit() {
    shop.refund.worth(it -> new Money("euros", it.cents()));
    overpayByCredit("ann");
    unpick.plan("bot");

    assertThat(refunds().currency()).isEqualTo("XXX");
    assertThatThrownBy(() -> approve("EUR", "1000")).hasMessageContaining("XXX 1");
  }

  @Test
  void aPaymentIsAdjustedOnceByItsDifference() {
    shop.refund.adjustedBy(
        (sent, right) -> new Refunds.Amount(sent.customer(), right.cents() - sent.cents()));
    shop.overpay("ann");
    unpick.revoke("bot");

    shop.answer("rerun");

    assertThat(shop.payments("ann")).containsExactly(20_000L, -18_000L);
    assertThat(shop.corrections("ann")).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"leave, 9000", "send, 9500"})
  void aServiceBooksWhatIsLeftStanding(String aboutTheRightPayment, long debt) {
    overpayByCredit("ann");
    shop.refuseDebitsOf("ann");
    unpick.revoke("bot");

    shop.answer("leave");
    shop.answer(aboutTheRightPayment);

    assertThat(shop.debts()).isEqualTo(debt);
    assertThat(refunds().left().net()).isEqualByComparingTo(BigDecimal.valueOf(-debt, 2));
  }

  @Test
  void andIsToldWhenThatHasBecomeRight() {
    aServiceBooksWhatIsLeftStanding("leave", 9000);

    unpick.reinstate("bot");

    assertThat(shop.debts()).isZero();
  }

  @Test
  void whatWasLeftStillCountsWhileALaterRepairAsksAboutIt() {
    shop.refund.adjustedBy(
        (sent, right) -> new Refunds.Amount(sent.customer(), right.cents() - sent.cents()));
    unpick.as("other").call(shop.credit, new Refunds.Amount("ann", 1000));
    overpayByCredit("ann");
    shop.refuseDebitsOf("ann");
    unpick.revoke("bot");
    shop.answer("leave");

    RepairView later = unpick.revoke("other");

    assertThat(shop.payments("ann")).containsExactly(10_500L);
    assertThat(shop.operator.cost(later.id()).kinds().getFirst().unfinished().net())
        .isEqualByComparingTo("-10");
    assertThat(refunds().left().net()).isEqualByComparingTo("-90");
  }

  @Test
  void aCounterMovesAsFarAsItsValueDoes_alsoIfItWasSetOrDeleted() {
    for (String customer : List.of("added", "set", "deleted", "overwritten")) {
      unpick.as("clerk").call(shop.credit, new Refunds.Amount(customer, 5000));
    }
    unpick.as("bot").call(shop.credit, new Refunds.Amount("added", 100));
    unpick.as("bot").set(shop.owed, "set", 4000L);
    unpick.as("bot").delete(shop.owed.table(), "deleted");
    unpick.as("bot").call(shop.credit, new Refunds.Amount("overwritten", 7));
    unpick.as("clerk").set(shop.owed, "overwritten", 1L);

    RepairView plan = unpick.plan("bot");

    var moves = Map.of("payments.account.owed", sum("5900", "6100"));
    assertThat(shop.operator.cost(plan.id()).counters()).isEqualTo(moves);
    unpick.apply(plan);
    assertThat(shop.operator.cost(plan.id()).counters()).isEqualTo(moves);
  }

  @Test
  void sumsThatHaveBegunAreNotEndedForLaterAskers_unlessTheirOwnHaveGone() {
    shop.overpay("ann");
    unpick.revoke("bot");
    List<Long> begun = Stream.generate(() -> search(0, 0).search()).limit(4).toList();

    assertThatThrownBy(() -> shop.operator.cost(1)).hasMessageContaining("sums for others");

    assertThat(begun).allMatch(id -> search(id, 1).result().state() != SearchStep.State.LOST);
    unpick.advance(Duration.ofMinutes(1));
    assertThat(refunds().undecided().gross()).isEqualByComparingTo("110");
  }

  private Query.Dependents search(long id, int step) {
    var query =
        new Query.SumDependents(
            new Query.Repair(1, false),
            Query.SumDependents.From.OPEN_DECISIONS,
            id,
            new SearchStep(step, List.of()));
    MemoryCluster cluster = unpick.cluster();
    return (Query.Dependents) cluster.call(cluster.partitionOf("returns", "ann"), query);
  }
}
