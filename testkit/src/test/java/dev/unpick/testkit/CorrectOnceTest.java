package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.api.Control;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Tally;
import dev.unpick.model.history.Status;
import dev.unpick.model.view.EffectFilter;
import dev.unpick.model.view.OutsideCount;
import dev.unpick.model.view.OutsideEffect;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.ReleaseOrder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What a repair's outside effects wait for, so that nobody is corrected twice or told an untruth.
 */
final class CorrectOnceTest {
  private static final String ALL_RIGHT = "r1 is worth 1000, r2 is worth 1000, paid ";

  private final Refunds shop = new Refunds();
  private final TestCluster unpick = shop.unpick;

  private List<OutsideEffect> pending() {
    var filter = new EffectFilter(null, null, Status.PENDING, null, false);
    return Page.all(paging -> shop.operator.outside(1, filter, paging));
  }

  private void refuseAReversal() {
    shop.overcredit("ann");
    shop.overcredit("bob");
    unpick.as("cron").call(shop.nightly, new Refunds.Run("monday", List.of("ann", "bob")));
    shop.refuseDebitsOf("ann");
    unpick.revoke("bot");
  }

  @Test
  void aPaymentAndAllItsCustomersCorrectionsWaitForADecision_andSaySo() {
    shop.overpay("ann");
    shop.overcredit("bob");
    unpick.as("cron").call(shop.pay, new Refunds.Customer("bob"));

    assertThat(unpick.revoke("bot").settled()).isTrue();

    assertThat(shop.payments("ann")).containsExactly(20_000L);
    assertThat(shop.corrections("ann")).isEmpty();
    assertThat(shop.payments("bob")).containsExactly(9500L, -9500L, 500L);
    assertThat(shop.corrections("bob")).containsExactly("paid 500");
    String decision = unpick.decisions().getFirst().action().toString();
    assertThat(pending()).hasSize(4).allMatch(effect -> effect.note().contains(decision));
    assertThat(shop.operator.outsideCounts(1))
        .extracting(OutsideCount::waiting)
        .containsExactly(1L, 3L);
  }

  @ParameterizedTest
  @CsvSource({"undo, 1000", "keep, 11000", "rerun, 2000"})
  void theDecisionLeadsToOneReversalAndOneCorrection_alsoUnderNewLeaders(
      String choice, long cents) {
    shop.overpay("ann");
    unpick.revoke("bot");
    unpick.cluster().groups().forEach(Group::restart);
    unpick.advance(Duration.ofSeconds(5));

    shop.answer(choice);

    assertThat(shop.payments("ann")).containsExactly(20_000L, -20_000L, cents);
    assertThat(shop.corrections("ann")).containsExactly(ALL_RIGHT + cents);
    assertThat(shop.operator.outsideCounts(1)).allMatch(count -> count.waiting() == 0);
  }

  @Test
  void aDecisionReachesThroughALookUp() {
    unpick.as("bot").set(shop.price, "tea", 10_000L);
    Actor clerk = unpick.as("clerk");
    clerk.read(shop.price, "tea");
    clerk.set(shop.price, "tea", 10_001L);
    unpick.as("web").call(shop.open, new Refunds.Return("ann", "r1"));
    unpick.as("web").call(shop.approve, new Refunds.Return("ann", "r1"));
    shop.overcredit("ann");
    unpick.as("cron").call(shop.pay, new Refunds.Customer("ann"));

    unpick.revoke("bot");
    shop.answer("undo");

    assertThat(shop.payments("ann")).containsExactly(19_501L, -19_501L, 1500L);
  }

  @Test
  void revokedSetsArePassedOnceForAllTheWritesBeforeThem() {
    assertThat(readsOfARepair(400)).isLessThan(6 * readsOfARepair(100));
  }

  private static long readsOfARepair(int size) {
    var shop = new Refunds();
    shop.overpay("ann");
    for (int i = 0; i < size; i++) {
      Actor careful = shop.unpick.as("careful");
      careful.read(shop.amount, "ann/r1");
      careful.call(shop.credit, new Refunds.Amount("ann", 1));
    }
    for (long i = 0; i < size; i++) {
      shop.unpick.as("bot").set(shop.owed, "ann", i);
    }
    Group payments = shop.unpick.cluster().partitionOf("payments", "ann");
    long before = payments.storeReads();
    shop.unpick.revoke("bot");
    return payments.storeReads() - before;
  }

  @Test
  void whatWaitsForAForgottenDecisionNeverLeavesByItself() {
    shop.overpay("ann");
    unpick.revoke("bot");

    runDays(39);

    assertThat(shop.payments("ann")).containsExactly(20_000L);
    shop.answer("undo");
    assertThat(shop.payments("ann")).containsExactly(20_000L, -20_000L, 1000L);
  }

  @Test
  void aReleaseDoesNotCoverALaterRepairsChange() {
    unpick.as("temp").call(shop.credit, new Refunds.Amount("ann", 7));
    shop.overpay("ann");
    unpick.revoke("bot");
    RepairView later = unpick.plan("temp");
    shop.operator.release(1, new ReleaseOrder("urgent", null, null));

    unpick.apply(later);

    assertThat(shop.payments("ann")).containsExactly(20_007L);
  }

  private void runDays(int days) {
    for (int day = 0; day < days; day++) {
      unpick.cluster().timeline().jump(Duration.ofDays(1));
      unpick.as("clerk").upsert(shop.price.table(), "jam", Map.of(shop.price.name(), day));
      unpick.cluster().timeline().runFor(Duration.ofSeconds(2));
    }
  }

  @Test
  void anOutageWhereTheDecisionIsFreesNothing() {
    shop.overpay("ann");
    unpick.revoke("bot");

    unpick.cluster().partitionOf("returns", "ann").stop(0);
    unpick.cluster().coordinator().restart();
    unpick.cluster().timeline().runFor(Duration.ofSeconds(40));

    assertThat(shop.payments("ann")).containsExactly(20_000L);
  }

  @Test
  void anOperatorReleasesOneEffectOrAll() {
    shop.overpay("ann");
    unpick.revoke("bot");

    shop.operator.release(1, new ReleaseOrder("urgent", List.of(pending().getFirst().id()), null));
    unpick.settle();
    assertThat(shop.payments("ann")).containsExactly(20_000L, -20_000L, 11_000L);
    assertThat(shop.corrections("ann")).isEmpty();

    unpick.release();
    assertThat(shop.corrections("ann")).containsExactly(ALL_RIGHT + 11_000);
  }

  @ParameterizedTest
  @CsvSource({"false", "true"})
  void alsoThoseOfARepairThatTheCoordinatorHasLost(boolean numberIsTaken) {
    shop.overpay("ann");
    Group coordinator = unpick.cluster().coordinator();
    Group.Point point = coordinator.point();
    unpick.revoke("bot");
    coordinator.goBackTo(point);
    coordinator.start();
    if (numberIsTaken) {
      assertThat(unpick.startRevoking("nobody").id()).isEqualTo(1);
    }
    unpick.advance(Duration.ofSeconds(5));

    shop.operator.release(1, new ReleaseOrder("urgent", null, null));
    unpick.advance(Duration.ofSeconds(5));
    assertThat(shop.payments("ann")).containsExactly(20_000L);

    unpick.order(new Control.Apply(unpick.author(), 1, Control.Apply.NO_LIMIT));
    unpick.settle();
    assertThat(shop.payments("ann")).containsExactly(20_000L, -20_000L, 11_000L);
  }

  @Test
  void noCorrectionLeavesWhileThePaymentThatItTellsOfIsRefused() {
    refuseAReversal();
    unpick.release();

    assertThat(shop.corrections("ann")).isEmpty();
    assertThat(shop.corrections("bob")).containsExactly("paid 500");
    assertThat(pending().getFirst().note()).contains(":refund");

    shop.refuseDebitsOf("nobody");
    shop.answer("send");
    assertThat(shop.corrections("ann")).containsExactly("paid 500");
  }

  @Test
  void norOneFromElsewhereInTheSameRequest() {
    shop.overcredit("ann");
    unpick.as("closer").call(shop.close, new Refunds.Customer("ann"));
    shop.refuseDebitsOf("ann");

    unpick.revoke("closer");
    assertThat(shop.corrections("ann's bank")).isEmpty();

    shop.answer("happened");
    assertThat(shop.corrections("ann's bank")).containsExactly("not closed");
  }

  @Test
  void onceThePaymentIsLeftAPersonIsAskedAboutTheCorrection() {
    refuseAReversal();
    shop.answer("leave");
    shop.answer("leave");

    assertThat(shop.onlyGroup().id()).isEqualTo("tells-of-left:notify:mail");
    assertThat(shop.corrections("ann")).isEmpty();

    shop.answer("send");
    assertThat(shop.corrections("ann")).containsExactly("paid 500");
  }

  @ParameterizedTest
  @CsvSource({"send, '" + ALL_RIGHT + "2000'", "leave, 'r1 is worth 1000, r2 is worth 1000'"})
  void andTheCustomersOtherCorrectionsWaitForTheAnswer(String choice, String correction) {
    shop.overpay("ann");
    shop.refuseDebitsOf("ann");
    unpick.revoke("bot");
    List.of("rerun", "leave", "leave").forEach(shop::answer);
    assertThat(shop.onlyGroup().id()).isEqualTo("tells-of-left:notify:mail");
    unpick.cluster().groups().forEach(Group::restart);
    unpick.advance(Duration.ofSeconds(5));
    assertThat(shop.corrections("ann")).isEmpty();

    shop.answer(choice);

    assertThat(shop.corrections("ann")).containsExactly(correction);
  }

  @Test
  void aLateCopyOfAReleaseFreesNoLaterChange() {
    unpick.as("temp").call(shop.credit, new Refunds.Amount("ann", 7));
    shop.overpay("ann");
    unpick.revoke("bot");
    RepairView later = unpick.plan("temp");
    var order = new ReleaseOrder("urgent", null, null);
    var author = unpick.author();
    shop.operator.release(1, order, author);
    unpick.apply(later);

    shop.operator.release(1, order, author);
    unpick.settle();

    assertThat(shop.payments("ann")).containsExactly(20_007L);
  }

  @ParameterizedTest
  @CsvSource({"keep, 1", "rerun, 0", "undo, 0"})
  void whatIsKeptIsCountedApart(String choice, long kept) {
    shop.overpay("ann");
    unpick.revoke("bot");

    shop.answer(choice);

    Tally.Actions first = shop.operator.summary(1).actions();
    assertThat(first.kept()).isEqualTo(kept);
    assertThat(shop.operator.counts(1).actions()).isEqualTo(first);
    for (long repair = 1; repair <= 2; repair++) {
      Tally.Actions counts = shop.operator.summary(repair).actions();
      assertThat(listed(repair, Status.KEPT)).isEqualTo(counts.kept()).isEqualTo(kept);
      assertThat(listed(repair, Status.RE_EXECUTED)).isEqualTo(counts.reExecuted());
    }
  }

  private long listed(long repair, Status status) {
    var filter = new EffectFilter(null, null, status, null, false);
    return Page.all(paging -> shop.operator.effects(repair, filter, paging)).size();
  }

  @Test
  void nothingWaitsForADecisionThatAResumeBringsBackAfterItsHistoryHasExpired() {
    shop.overpay("ann");
    unpick.revoke("bot");
    List<Group> partitions = unpick.cluster().partitions();
    var points = partitions.stream().map(Group::point).toList().iterator();
    shop.answer("keep");
    runDays(39);

    partitions.forEach(partition -> partition.resumeFrom(points.next()));
    partitions.forEach(Group::start);
    unpick.cluster().timeline().runFor(Duration.ofSeconds(60));

    assertThat(unpick.questions()).anyMatch(it -> it.kind() == Question.Kind.LAPSED);
    assertThat(shop.operator.backlogs().partitions()).allMatch(it -> it.heldEffects() == 0);
  }

  @Test
  void theReleaseOfAnEarlierRepairFreesNoOtherSum() {
    unpick.as("temp").call(shop.credit, new Refunds.Amount("ann", 7));
    shop.overpay("ann");
    unpick.revoke("bot");
    unpick.apply(unpick.plan("temp"));

    shop.operator.release(1, new ReleaseOrder("urgent", null, null));
    unpick.settle();

    assertThat(shop.payments("ann")).containsExactly(20_007L);
  }

  @Test
  void aLowerLimitHoldsForWhatWaitsForADecision() {
    shop.overpay("ann");
    RepairView done = unpick.revoke("bot");

    unpick.order(
        new Control.Apply(unpick.author(), done.id(), null, null, null, Purchases.euros(5)));
    shop.operator.release(done.id(), new ReleaseOrder("Now", null, false));
    unpick.cluster().timeline().runFor(Duration.ofSeconds(10));

    assertThat(shop.payments("ann")).containsExactly(20_000L);
    assertThat(unpick.show(done).state()).isEqualTo(RepairView.State.NEEDS_APPROVAL);
  }
}
