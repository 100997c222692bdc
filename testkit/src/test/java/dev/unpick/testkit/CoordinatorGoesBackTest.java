package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.unpick.core.Settings;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.Position;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Problem;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.history.Ruling;
import dev.unpick.model.store.Archive;
import dev.unpick.model.store.Spaces;
import dev.unpick.model.view.Amendment;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A resume takes the coordinator back to before orders that the partitions have obeyed. */
final class CoordinatorGoesBackTest {
  private final TillAndLedger shop = new TillAndLedger();
  private final TestCluster unpick = shop.unpick;
  private Group.Point point;

  @BeforeEach
  void sellSome() {
    shop.sell("clerk", "a");
    shop.sell("first", "1");
    shop.sell("second", "2");
    shop.sell("clerk", "b");
    point = shop.coordinator.point();
  }

  @Test
  void aNewRevocationBlocksAndUndoes_andTheLostOneStandsAndIsListed() {
    unpick.revoke("first");
    resume();
    unpick.settle();

    unpick.revoke("second");

    assertBothHold("ab");
    assertBlocked("first", "second");
    assertThat(commands()).containsExactly("lost", "redo", "revoke");
  }

  @Test
  void alsoIfItIsOrderedBeforeAnyPartitionHasBeenHeard_andLeadersChangeMeanwhile() {
    unpick.revoke("first");
    unpick.cluster().partitions().forEach(partition -> partition.stop(0));
    resume();
    RepairView early = unpick.startRevoking("second");
    unpick.cluster().timeline().runFor(Duration.ofSeconds(1));
    shop.coordinator.restart();

    unpick.cluster().partitions().forEach(Group::start);
    unpick.finish(early);

    assertBothHold("ab");
    assertBlocked("first", "second");
    assertThat(commands()).containsExactly("revoke", "lost", "redo");
  }

  @Test
  void aWaitingCallThatALostRepairHadWithdrawnRunsAfterAll() {
    var catalog = new Catalog();
    var items = Table.of("depot", "items");
    var order = new Endpoint<>("shop", "order", TillAndLedger.Sale.class, "customer");
    var pack = new Endpoint<>("depot", "pack", TillAndLedger.Sale.class, "customer");
    Service caller =
        Service.named("shop")
            .handler(Handler.of(order, 1, (it, in) -> it.call("pack", pack, in)))
            .build();
    Service.Builder depot = Service.named("depot").tables(items);
    var test =
        TestCluster.of(catalog.add(caller, 1).add(depot.build(), 1), Settings.defaults("test"));
    MemoryCluster cluster = test.cluster();
    ActionId sale = test.as("ann").call(order, new TillAndLedger.Sale("ann", "x")).action();
    Group.Point orders = cluster.coordinator().point();
    Group.Point sales = cluster.group(1).point();
    test.decide(Ruling.Verdict.cancel(sale));

    cluster.coordinator().resumeWithoutPagesFrom(orders);
    cluster.group(1).resumeFrom(sales);
    cluster.groups().forEach(Group::start);
    test.advance(Duration.ofSeconds(5));
    test.deploy(
        caller,
        depot.handler(Handler.of(pack, 1, (it, _) -> it.row(items, "ann").insert())).build());
    test.advance(Duration.ofSeconds(5));

    assertThat(test.status(sale)).isEmpty();
    assertThat(test.exists(items, "ann")).isTrue();
  }

  @Test
  void aFollowUpThatItHadOnlyTakenIsAskedForAgain() {
    Group.Point sales = shop.till.point();
    shop.sell("clerk", "c");
    shop.till.goBackTo(sales);
    shop.till.start();
    var timeline = unpick.cluster().timeline();
    while (unpick.repairs().stream().noneMatch(it -> it.state() == RepairView.State.DONE)) {
      timeline.runFor(Duration.ofMillis(20));
    }
    shop.ledger.holdRepair(true);
    point = shop.coordinator.point();
    timeline.runFor(Duration.ofSeconds(2));
    assertThat(commands()).containsExactly("redo", "follow-up");

    resume();
    timeline.runFor(Duration.ofSeconds(2));
    shop.ledger.holdRepair(false);

    assertBothHold("a12b");
  }

  @Test
  void followUpsGoOnFromEachPartition_andNotOnlyFromTheFirstThatIsAhead() {
    loseASale("c");
    shop.ledger.stop(0);
    resume();
    unpick.advance(Duration.ofSeconds(2));
    shop.ledger.start();
    assertBothHold("a12b");

    loseASale("d");
  }

  private void loseASale(String item) {
    Group.Point sales = shop.till.point();
    shop.sell("clerk", item);
    shop.till.goBackTo(sales);
    shop.till.start();
    unpick.advance(Duration.ofSeconds(5));
    assertBothHold("a12b");
  }

  @Test
  void aPartitionThatIsStillEndingALostRepairDoesNotPassItOffAsItsNamesake() {
    unpick.settleAfterEachWrite(false);
    for (int customer = 0; customer < 2000; customer++) {
      shop.sell("first", "c" + customer, "1");
    }
    unpick.settle();
    var timeline = unpick.cluster().timeline();
    var halfPublished = new HashSet<Integer>();
    unpick
        .cluster()
        .onCommit(
            (group, batch) -> {
              if (batch.puts().stream().anyMatch(put -> put.space() == Spaces.ROWS)
                  && halfPublished.add(group)) {
                unpick.cluster().group(group).holdRepair(true);
              }
            });
    unpick.startRevoking("first");
    timeline.runUntil(() -> halfPublished.size() == 2, Duration.ofSeconds(9));
    unpick.cluster().partitions().forEach(partition -> partition.stop(0));
    resume();
    RepairView namesake = unpick.startRevoking("second");
    point = shop.coordinator.point();
    unpick.cluster().partitions().forEach(Group::start);
    timeline.runFor(Duration.ofSeconds(2));

    resume();
    timeline.runFor(Duration.ofSeconds(2));
    unpick.cluster().partitions().forEach(partition -> partition.holdRepair(false));
    unpick.finish(namesake);

    assertThat(shop.sold()).doesNotContain("2").isEqualTo(shop.posted());
  }

  @Test
  void alsoIfItHasGoneBackByManyTerms() {
    for (int election = 0; election < 5; election++) {
      shop.coordinator.restart();
      unpick.settle();
    }
    resume();

    unpick.revoke("second");

    assertBothHold("a1b");
    assertBlocked("second");
  }

  @Test
  void aLostPlanIsListedAsDiscarded_andItsAgentStaysBlockedUntilItIsOrderedAgain() {
    unpick.plan("first");
    resume();
    unpick.settle();

    assertThat(unpick.repairs())
        .extracting(RepairView::state)
        .containsExactly(RepairView.State.DISCARDED);
    assertBlocked("first");
    assertBothHold("a12b");

    unpick.revoke("first");
    assertBothHold("a2b");
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 20_000})
  void aPlanThatIsAppliedThoughItWasDiscardedInWhatIsLostStandsWholeOrNotAtAll(int millisAway) {
    var timeline = unpick.cluster().timeline();
    RepairView plan = unpick.plan("first");
    point = shop.coordinator.point();
    shop.till.stop(0);
    unpick.order(new Control.Stop(unpick.author(), plan.id()));
    timeline.runFor(Duration.ofSeconds(1));
    shop.ledger.stop(0);
    unpick.cluster().network().dropAll();
    resume();
    shop.till.start();
    unpick.order(new Control.Stop(unpick.author(), unpick.startRevoking("second").id()));
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    timeline.runFor(Duration.ofMillis(millisAway));

    shop.ledger.start();
    unpick.finish(plan);
    unpick.reinstate("first");

    assertBothHold("a12b");
  }

  @Test
  void aPlanWhoseApprovalWasLostIsNoPlanAnyMore() {
    ActionId sale =
        new ActionId(
            shop.till.number(), new Archive(shop.till.store()).actions(0, 1).getFirst().position());
    RepairView plan =
        unpick.order(
            new Control.Amend(unpick.author(), null, List.of(Ruling.Verdict.cancel(sale)), false));
    unpick.await(plan, RepairView.State.PLANNED);
    point = shop.coordinator.point();
    unpick.apply(plan);
    resume();
    assertBothHold("12b");

    assertThat(unpick.show(plan).state()).isEqualTo(RepairView.State.DONE);
    assertThat(unpick.show(plan).orders().getLast().command()).isEqualTo("lost");
    unpick.finish(unpick.order(new Control.Reopen(unpick.author(), plan.id())));
    assertBothHold("a12b");
  }

  @Test
  void aLostRevocationCanBeReinstated() {
    unpick.revoke("first");
    resume();
    unpick.settle();

    unpick.reinstate("first");
    shop.sell("first", "c");

    assertBothHold("a12bc");
  }

  @Test
  void aLostReinstatementStands() {
    unpick.revoke("first");
    point = shop.coordinator.point();
    unpick.reinstate("first");
    resume();
    unpick.settle();

    shop.sell("first", "c");
    unpick.revoke("second");

    assertBothHold("a1bc");
  }

  @Test
  void butNotOneOfASideThatWasResumedAndThenGivenUp() {
    unpick.revoke("first");

    onALosingSide(
        () -> {
          unpick.reinstate("first");
          shop.sell("first", "c");
          unpick.revoke("second");
          unpick.reinstate("second");
        });

    assertBlocked("first");
    shop.sell("second", "d");
    assertBothHold("a2bd");
    unpick.reinstate("first");
    assertBothHold("a12bcd");
  }

  @Test
  void norDoesItsUnblocking() {
    unpick.revoke("first");

    onALosingSide(() -> unpick.unblock("first"));

    assertBlocked("first");
    unpick.unblock("first");
    shop.sell("first", "c");
    assertBothHold("a2bc");
  }

  @Test
  void itDoesStandIfOnlyTheEndOfAResumedHistoryIsLost() {
    unpick.revoke("first");
    resumeFrom(shop.coordinator.point());
    point = shop.coordinator.point();
    unpick.reinstate("first");

    resumeFrom(point);

    shop.sell("first", "c");
    assertBothHold("a12bc");
  }

  private void onALosingSide(Runnable orders) {
    Group.Point fork = shop.coordinator.point();
    resumeFrom(fork);
    orders.run();
    shop.coordinator.chooseSideFrom(fork);
    shop.coordinator.start();
    unpick.advance(Duration.ofSeconds(5));
  }

  private void resumeFrom(Group.Point kept) {
    shop.coordinator.resumeFrom(kept);
    shop.coordinator.start();
    unpick.advance(Duration.ofSeconds(5));
  }

  @Test
  void aBlockThatOnlyOneAbsentPartitionRemembersReachesAllOnceItIsBack() {
    shop.till.stop(0);
    unpick.startRevoking("first");
    unpick.settle();
    shop.ledger.stop(0);
    resume();
    shop.till.start();
    RepairView later = unpick.startRevoking("second");
    unpick.settle();

    shop.ledger.start();
    unpick.finish(later);

    assertBlocked("first", "second");
    assertBothHold("a1b");
  }

  @Test
  void aRepairWhoseEndWasLostEndsAgain() {
    shop.ledger.holdRepair(true);
    RepairView repair = unpick.startRevoking("first");
    unpick.settle();
    point = shop.coordinator.point();
    shop.ledger.holdRepair(false);
    unpick.finish(repair);
    resume();

    unpick.finish(repair);
    unpick.revoke("second");

    assertBothHold("ab");
  }

  @Test
  void aRepairWhoseApprovalWasLostGoesOnWithholdingItsEffects() {
    shop.sell("first", "P");
    shop.ledger.holdRepair(true);
    RepairView repair =
        unpick.order(
            new Control.Revoke(
                unpick.author(), List.of(new Ruling.Revoke("first", 0, Long.MAX_VALUE)), false));
    point = shop.coordinator.point();
    unpick.order(new Control.Apply(unpick.author(), repair.id(), 0L));
    shop.ledger.holdRepair(false);
    unpick.await(repair, RepairView.State.NEEDS_APPROVAL);
    unpick.settle();
    resume();
    unpick.advance(Duration.ofSeconds(2));

    assertThat(unpick.receivers().standing(TillAndLedger.PAYMENT)).hasSize(1);
    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.NEEDS_APPROVAL);

    unpick.apply(repair);
    assertThat(unpick.receivers().standing(TillAndLedger.PAYMENT)).isEmpty();
    assertBothHold("a2b");
  }

  @Test
  void aLostRepairIsDoneAgainWhereAPartitionHasLostItToo() {
    Group.Point ledger = shop.ledger.point();
    unpick.revoke("first");
    shop.ledger.goBackTo(ledger);

    resume();
    shop.ledger.start();

    unpick.advance(Duration.ofSeconds(2));
    assertBothHold("a2b");
  }

  @Test
  void alsoWhereItHadBegun() {
    Group.Point till = shop.till.point();
    unpick.revoke("first");
    shop.till.goBackTo(till);

    resume();
    shop.till.start();

    unpick.advance(Duration.ofSeconds(2));
    assertBothHold("a2b");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRevocationWhoseStopWasLostIsStopped_andCanBeOrderedAgain(boolean byANewLeader) {
    RepairView repair = withholdARevocation();
    if (byANewLeader) {
      shop.coordinator.restart();
    }
    unpick.await(
        unpick.order(new Control.Stop(unpick.author(), repair.id())), RepairView.State.STOPPED);
    unpick.settle();
    resume();
    unpick.advance(Duration.ofSeconds(2));

    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.STOPPED);
    assertThat(unpick.show(repair).orders().getLast().command()).isEqualTo("lost");
    assertBothHold("a12bP");
    unpick.revoke("first");
    assertBothHold("a2b");
  }

  @Test
  void oneWhoseLastApprovalWasLostIsNot() {
    RepairView repair = withholdARevocation();
    unpick.apply(repair);
    unpick.revoke("second");
    resume();
    unpick.advance(Duration.ofSeconds(2));

    assertThat(unpick.apply(repair).state()).isEqualTo(RepairView.State.DONE);
    assertThat(unpick.receivers().standing(TillAndLedger.PAYMENT)).isEmpty();
    assertBothHold("ab");
  }

  private RepairView withholdARevocation() {
    shop.sell("first", "P");
    shop.ledger.holdRepair(true);
    var all = List.of(new Ruling.Revoke("first", 0, Long.MAX_VALUE));
    RepairView repair = unpick.order(new Control.Revoke(unpick.author(), all, false));
    unpick.order(new Control.Apply(unpick.author(), repair.id(), 0L));
    shop.ledger.holdRepair(false);
    unpick.await(repair, RepairView.State.NEEDS_APPROVAL);
    unpick.settle();
    point = shop.coordinator.point();
    return repair;
  }

  @Test
  void aRevocationAsksAboutTheRepairsWhoseAuthorsAreLost() {
    Position sale = new Archive(shop.till.store()).actions(0, 1).getFirst().position();
    unpick.amend(Amendment.undo(new ActionId(shop.till.number(), sale)));
    resume();
    unpick.advance(Duration.ofSeconds(2));

    assertThat(unpick.revoke("deputy").questions())
        .map(it -> it.kind() + " " + it.count())
        .containsExactly("unknown-author 1");
  }

  @Test
  void alsoIfAnotherOrderHasTakenTheLostRepairsNumber() {
    Position sale = new Archive(shop.till.store()).actions(0, 1).getFirst().position();
    unpick.amend(Amendment.undo(new ActionId(shop.till.number(), sale)));
    unpick.cluster().partitions().forEach(partition -> partition.stop(0));
    unpick.cluster().network().dropAll();
    resume();
    RepairView namesake = unpick.startRevoking("second");
    unpick.cluster().partitions().forEach(Group::start);
    unpick.finish(namesake);

    assertThat(unpick.revoke("deputy").questions())
        .map(it -> it.kind().toString())
        .containsExactly("unknown-author");
  }

  private void resume() {
    shop.coordinator.goBackTo(point);
    shop.coordinator.start();
  }

  private List<String> commands() {
    return unpick.repairs().stream().map(repair -> repair.orders().getFirst().command()).toList();
  }

  private void assertBlocked(String... principals) {
    for (String principal : principals) {
      assertThatExceptionOfType(RefusedException.class)
          .isThrownBy(() -> shop.sell(principal, "!"))
          .matches(refusal -> refusal.problem() == Problem.REVOKED);
    }
  }

  private void assertBothHold(String items) {
    unpick.settle();
    assertThat(shop.sold()).isEqualTo(items);
    assertThat(shop.posted()).isEqualTo(items);
  }
}
