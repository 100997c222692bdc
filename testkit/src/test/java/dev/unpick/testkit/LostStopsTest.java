package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A repair is discarded in only one of the coordinator's histories, and no pages lead from one to
 * the other. Its state must be true.
 */
final class LostStopsTest {
  private final TillAndLedger shop = new TillAndLedger();
  private final TestCluster unpick = shop.unpick;
  private ActionId sale;

  @BeforeEach
  void sellSome() {
    sale = unpick.as("clerk").call(TillAndLedger.SELL, new TillAndLedger.Sale("ann", "a")).action();
    shop.sell("bot", "1");
    shop.sell("clerk", "b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevocationThatWasStoppedBeforeItPublishedIsNotShownAsDone(boolean behindAnother) {
    shop.ledger.holdRepair(true);
    if (behindAnother) {
      unpick.startRevoking("idler");
    }
    RepairView repair = unpick.startRevoking("bot");
    unpick.settle();
    Group.Point point = shop.coordinator.point();
    stop(repair);
    shop.ledger.holdRepair(false);

    resumeFrom(point);

    assertIs(repair, RepairView.State.DISCARDED, "a1b");
    unpick.revoke("bot");
    assertBothHold("ab");
  }

  @Test
  void norIsAReinstatementThatWasStoppedBehindItsRevocation() {
    shop.ledger.holdRepair(true);
    unpick.startRevoking("bot");
    RepairView repair = unpick.order(new Control.Reinstate(unpick.author(), List.of("bot"), true));
    unpick.settle();
    Group.Point point = shop.coordinator.point();
    stop(repair);

    resumeFrom(point);
    shop.ledger.holdRepair(false);

    assertIs(repair, RepairView.State.DISCARDED, "ab");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void norARepairThatChangesNoRevocation_thoughAnotherWasDoneAfterIt(boolean applied) {
    RepairView plan = planCancelling();
    shop.ledger.holdRepair(true);
    Network.Hold reports = unpick.cluster().network().hold((_, to) -> to == Catalog.COORDINATOR);
    if (applied) {
      apply(plan);
    }
    Group.Point point = shop.coordinator.point();
    stop(plan);
    reports.drop();
    shop.ledger.holdRepair(false);
    unpick.revoke("bot");

    resumeFrom(point);

    assertIs(plan, RepairView.State.DISCARDED, "ab");
  }

  @Test
  void norOneWhoseWholeRecordIsLost() {
    Group.Point point = shop.coordinator.point();
    RepairView plan = unpick.plan("bot");
    stop(plan);

    resumeFrom(point);

    assertIs(plan, RepairView.State.DISCARDED, "a1b");
  }

  @Test
  void aPlanThatIsAppliedAfterItsDiscardingWasLostIsDoneWhole() {
    RepairView plan = unpick.plan("bot");
    Group.Point point = shop.coordinator.point();
    stop(plan);

    resumeUnheardFrom(point);
    apply(plan);
    unpick.cluster().partitions().forEach(Group::start);

    assertIs(plan, RepairView.State.DONE, "ab");
  }

  @Test
  void oneThatIsDiscardedAfterItsEndWasLostIsShownAsDone() {
    RepairView plan = unpick.plan("bot");
    Group.Point point = shop.coordinator.point();
    unpick.apply(plan);

    resumeUnheardFrom(point);
    unpick.order(new Control.Stop(unpick.author(), plan.id()));
    unpick.cluster().partitions().forEach(Group::start);

    assertIs(plan, RepairView.State.DONE, "ab");
  }

  @Test
  void alsoIfItChangesNoRevocation_andNothingIsReopenedThatIsNotOnRecord() {
    RepairView plan = planCancelling();
    Group.Point point = shop.coordinator.point();
    unpick.apply(plan);

    resumeUnheardFrom(point);
    unpick.order(new Control.Stop(unpick.author(), plan.id()));
    unpick.cluster().partitions().forEach(Group::start);

    assertIs(plan, RepairView.State.DONE, "1b");
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> unpick.order(new Control.Reopen(unpick.author(), plan.id())));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void butNotIfBothHistoriesHaveDiscardedIt(boolean beforeTheyParted) {
    RepairView plan = planCancelling();
    Group.Point point = shop.coordinator.point();
    stop(plan);
    point = beforeTheyParted ? shop.coordinator.point() : point;
    unpick.revoke("bot");

    resumeUnheardFrom(point);
    stop(plan);
    unpick.cluster().partitions().forEach(Group::start);
    unpick.advance(Duration.ofSeconds(5));

    assertThat(unpick.show(plan).state()).isEqualTo(RepairView.State.DISCARDED);
    assertBothHold("ab");
  }

  @Test
  void aKeptPlanThatWasDoneIsDoneAgainWhereAPartitionHasLostItToo() {
    RepairView plan = planCancelling();
    Group.Point point = shop.coordinator.point();
    Group.Point sales = shop.till.point();
    unpick.apply(plan);

    resumeUnheardFrom(point);
    shop.till.resumeFrom(sales);
    unpick.cluster().partitions().forEach(Group::start);

    assertIs(plan, RepairView.State.DONE, "1b");
  }

  @Test
  void aPersonIsToldWhoStaysRevokedThoughASideThatWasGivenUpHadReinstatedThem() {
    unpick.revoke("bot");
    RepairView plan = unpick.order(new Control.Reinstate(unpick.author(), List.of("bot"), false));
    Group.Point fork = shop.coordinator.point();
    resumeFrom(fork);
    unpick.apply(plan);

    chooseSideFrom(fork);

    assertBothHold("ab");
    assertThat(unpick.questions())
        .flatMap(unpick::listed)
        .anyMatch(it -> it.note().startsWith("bot stays blocked or revoked"));
  }

  @Test
  void nothingJoinsAPlanThatMayBeDone() {
    RepairView plan = unpick.plan("bot");
    RepairView other = unpick.plan("idler");
    Group.Point point = shop.coordinator.point();
    unpick.apply(plan);
    var cancel = List.of(Ruling.Verdict.cancel(sale));

    unpick.cluster().partitions().forEach(partition -> partition.stop(0));
    resumeFrom(point);
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> unpick.order(new Control.Decide(unpick.author(), plan.id(), cancel)))
        .withMessageContaining("resume");
    unpick.cluster().partitions().forEach(Group::start);
    assertIs(plan, RepairView.State.DONE, "ab");

    unpick.apply(unpick.order(new Control.Decide(unpick.author(), other.id(), cancel)));
    assertBothHold("b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPlanOfDecisionsThatWasPartlyPublishedIsDone_andAPersonIsTold(boolean discarded) {
    RepairView plan = planCancelling();
    Group.Point point = shop.coordinator.point();
    apply(plan);
    unpick.cluster().timeline().runUntil(this::isCancelled, Duration.ofSeconds(9));

    resumeUnheardFrom(point);
    if (discarded) {
      stop(plan);
    }
    unpick.cluster().partitions().forEach(Group::start);
    unpick.advance(Duration.ofSeconds(5));

    assertThat(unpick.show(plan).questions())
        .extracting(Question::kind)
        .containsExactly(Question.Kind.HISTORY_LOST);
    assertThat(unpick.show(plan).state()).isEqualTo(RepairView.State.DONE);
    assertBothHold("1b");
  }

  private boolean isCancelled() {
    return new Archive(shop.till.store()).revised(sale.position()) != null;
  }

  @Test
  void aStopOnASideThatWasGivenUpLetsNobodyOff() {
    shop.ledger.holdRepair(true);
    RepairView repair = unpick.startRevoking("bot");
    unpick.settle();
    Group.Point fork = shop.coordinator.point();
    resumeFrom(fork);
    stop(repair);

    chooseSideFrom(fork);
    shop.ledger.holdRepair(false);

    assertIs(repair, RepairView.State.DONE, "ab");
  }

  private RepairView planCancelling() {
    var order =
        new Control.Amend(unpick.author(), null, List.of(Ruling.Verdict.cancel(sale)), false);
    return unpick.await(unpick.order(order), RepairView.State.PLANNED);
  }

  private void apply(RepairView plan) {
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
  }

  private void stop(RepairView repair) {
    unpick.order(new Control.Stop(unpick.author(), repair.id()));
    unpick.advance(Duration.ofSeconds(1));
    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.DISCARDED);
  }

  private void resumeFrom(Group.Point point) {
    shop.coordinator.resumeWithoutPagesFrom(point);
    shop.coordinator.start();
    unpick.advance(Duration.ofSeconds(2));
  }

  private void chooseSideFrom(Group.Point fork) {
    shop.coordinator.chooseSideFrom(fork);
    shop.coordinator.start();
    unpick.advance(Duration.ofSeconds(2));
  }

  /** Nobody announces the loss, so the coordinator takes orders before it has heard anybody. */
  private void resumeUnheardFrom(Group.Point point) {
    unpick.cluster().partitions().forEach(partition -> partition.stop(0));
    shop.coordinator.goBackTo(point);
    shop.coordinator.start();
    unpick.advance(Duration.ofSeconds(2));
  }

  private void assertIs(RepairView repair, RepairView.State state, String items) {
    unpick.advance(Duration.ofSeconds(5));
    assertThat(unpick.show(repair).state()).isEqualTo(state);
    assertThat(unpick.show(repair).orders().getLast().command()).isEqualTo("lost");
    assertBothHold(items);
  }

  private void assertBothHold(String items) {
    unpick.settle();
    assertThat(shop.sold()).isEqualTo(items).isEqualTo(shop.posted());
  }
}
