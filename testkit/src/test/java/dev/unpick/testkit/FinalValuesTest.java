package dev.unpick.testkit;

import static dev.unpick.testkit.CrmAndSales.CARDS;
import static dev.unpick.testkit.CrmAndSales.CASH;
import static dev.unpick.testkit.CrmAndSales.COLLECT;
import static dev.unpick.testkit.CrmAndSales.CREDIT;
import static dev.unpick.testkit.CrmAndSales.CUSTOMERS;
import static dev.unpick.testkit.CrmAndSales.NUMBER;
import static dev.unpick.testkit.CrmAndSales.PHONE;
import static dev.unpick.testkit.CrmAndSales.QUOTE;
import static dev.unpick.testkit.CrmAndSales.SALES;
import static dev.unpick.testkit.CrmAndSales.SELL;
import static dev.unpick.testkit.CrmAndSales.SET_PHONE;
import static dev.unpick.testkit.CrmAndSales.TERMS;
import static dev.unpick.testkit.CrmAndSales.WITHDRAW;
import static dev.unpick.testkit.CrmAndSales.assertWaits;
import static dev.unpick.testkit.CrmAndSales.customer;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.testkit.CrmAndSales.In;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** During a repair, a client sees the recorded value or the repaired one, and no third. */
final class FinalValuesTest {
  private final TestCluster unpick = CrmAndSales.withCalls();
  private final MemoryCluster cluster = unpick.cluster();

  private void frontierStopsHere() {
    unpick.as("bot").insert(TERMS, "odd", Map.of("days", 1));
  }

  private RepairView revokeWhileSalesAreSlow() {
    cluster.setConditions(
        new Conditions() {
          @Override
          public long backlogDelay(int group) {
            return group == SALES ? 20_000_000 : 0;
          }
        });
    unpick.settleAfterEachWrite(false);
    RepairView repair = unpick.startRevoking("bot");
    run(1000);
    return repair;
  }

  private void run(long millis) {
    cluster.timeline().runFor(Duration.ofMillis(millis));
  }

  private void finish(RepairView repair) {
    cluster.setConditions(Conditions.CALM);
    run(20_000);
    unpick.finish(repair);
  }

  @Test
  void aRowThatAReplayElsewhereCreatesAgainNeverVanishes() {
    unpick.as("bot").insert(CUSTOMERS, "c", Map.of("credit", 30));
    frontierStopsHere();
    unpick.as("ann").call(SELL, new In("c", 0));

    RepairView repair = revokeWhileSalesAreSlow();

    assertThat(unpick.get(CREDIT, "c")).isEqualTo(30);
    finish(repair);
    assertThat(unpick.get(CREDIT, "c")).isEqualTo(30);
  }

  @Test
  void aWaitingRequestCannotSpendWhatAReplayElsewhereCollects() {
    unpick.as("ann").insert(CUSTOMERS, "c", Map.of("cash", 100));
    unpick.as("bot").call(WITHDRAW, new In("c", 100));
    frontierStopsHere();
    unpick.as("ann").call(COLLECT, new In("c", 80));
    RepairView repair = revokeWhileSalesAreSlow();

    for (int attempt = 0; attempt < 3; attempt++) {
      assertWaits(() -> unpick.as("owner").call(WITHDRAW, new In("c", 90)));
      run(300);
    }

    finish(repair);
    assertThat(unpick.get(CASH, "c")).isEqualTo(20);
  }

  /** The balances that are seen if sales collect after the approval, and replay that late. */
  private Set<Long> balancesAroundALateCollection(long lateMillis) {
    unpick.as("ann").insert(CUSTOMERS, "c", Map.of("cash", 100));
    unpick.as("bot").call(WITHDRAW, new In("c", 100));
    frontierStopsHere();
    RepairView plan = unpick.plan("bot");
    unpick.settleAfterEachWrite(false);
    cluster.partitions().forEach(each -> each.holdRepair(true));
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    while (unpick.show(plan).frontierMicros() == 0) {
      run(1);
    }
    Network.Hold seal =
        cluster.network().hold((from, to) -> from == Catalog.COORDINATOR && to == SALES);
    run(50);
    run(50);
    unpick.as("ann").call(COLLECT, new In("c", 80));
    run(lateMillis);
    seal.drop();

    var seen = new TreeSet<Long>();
    for (Group partition : cluster.partitions()) {
      seen.add(unpick.get(CASH, "c"));
      partition.holdRepair(false);
      run(500);
    }
    unpick.finish(plan);
    seen.add(unpick.get(CASH, "c"));
    return seen;
  }

  @Test
  void norIsThatSeenWhileLiveWorkWaitsToBeReplayed() {
    assertThat(balancesAroundALateCollection(1000)).containsExactly(0L, 20L);
  }

  @Test
  void evenIfThatWorkCameJustBeforeTheSwitch() {
    assertThat(balancesAroundALateCollection(1)).containsExactly(0L, 20L);
  }

  @Test
  void oneThatComesOnceKeysSwitchWaitsForTheFinalValue_alsoUnderANewLeader() {
    unpick.as("ann").insert(CUSTOMERS, "c", Map.of("cash", 100));
    unpick.as("bot").call(WITHDRAW, new In("c", 100));
    frontierStopsHere();
    RepairView plan = unpick.plan("bot");
    unpick.settleAfterEachWrite(false);
    cluster.partitions().forEach(each -> each.holdRepair(true));
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    run(300);
    cluster.groups().forEach(Group::restart);
    run(1000);

    assertWaits(() -> unpick.as("ann").call(COLLECT, new In("c", 80)));

    cluster.partitions().forEach(each -> each.holdRepair(false));
    unpick.finish(plan);
    assertThat(unpick.get(CASH, "c")).isEqualTo(100);
  }

  @Test
  void aWaitingRequestSwitchesNoRowThatAWaitingReplayHasRead() {
    unpick.as("bot").insert(CUSTOMERS, "c", Map.of("credit", 30));
    unpick.as("bot").insert(CARDS, "c", Map.of(NUMBER.name(), 1));
    frontierStopsHere();
    unpick.as("ann").call(SET_PHONE, new In("c", 555));
    RepairView repair = revokeWhileSalesAreSlow();

    assertWaits(() -> unpick.as("till").insert(CARDS, "c", Map.of(NUMBER.name(), 2)));
    run(300);

    assertThat(unpick.get(PHONE, "c")).isEqualTo(555);
    finish(repair);
    assertThat(unpick.get(PHONE, "c")).isEqualTo(555);
  }

  @Test
  void soDoesOneThatAnOvertakerHadLeftAVisitBelowTheFrontier() {
    frontierStopsHere();
    RepairView repair = revokeWhileSalesAreSlow();

    cluster.setConditions(Conditions.CALM);
    HaltedStores.withVisitsBelowTheFrontier(cluster.group(SALES));

    finish(repair);
    assertThat(unpick.exists(TERMS, "odd")).isFalse();
  }

  @Test
  void aRepairThatIsStoppedSwitchesNoMoreKeys() {
    ActionId card = unpick.as("bot").insert(CARDS, "c", Map.of(NUMBER.name(), 1)).action();
    frontierStopsHere();
    RepairView repair = revokeWhileSalesAreSlow();
    assertThat(unpick.exists(CARDS, "c")).isTrue();

    cluster.setConditions(Conditions.CALM);
    unpick.stop(repair);

    assertThat(unpick.exists(CARDS, "c")).isTrue();
    assertThat(unpick.revised()).doesNotContainKey(card);
  }

  @Test
  void norDoesOneThatHasBegunToSwitchThem() {
    ActionId card = unpick.as("bot").insert(CARDS, "c", Map.of(NUMBER.name(), 1)).action();
    frontierStopsHere();
    RepairView plan = unpick.plan("bot");
    cluster.group(1).holdRepair(true);
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    run(300);

    unpick.order(new Control.Stop(unpick.author(), plan.id()));
    run(300);
    cluster.group(1).holdRepair(false);
    unpick.await(plan, RepairView.State.STOPPED);

    KnownBug.stillBreaks(() -> assertThat(unpick.revised()).doesNotContainKey(card));
  }

  @Test
  void aHandlerWithHiddenStateReplaysAsItRan() {
    var fee = new AtomicLong(1);
    var hidden =
        TestCluster.of(
            Service.named("crm")
                .tables(CUSTOMERS)
                .handler(
                    Handler.of(
                        QUOTE,
                        1,
                        (it, _) ->
                            customer(it)
                                .set(
                                    PHONE,
                                    customer(it).get(CREDIT)
                                        + (customer(it).get(CREDIT) < 99 ? fee.get() : 0))))
                .build());
    hidden.as("ann").insert(CUSTOMERS, "c", Map.of("credit", 30));
    hidden.as("bot").set(CREDIT, "c", 999L);
    hidden.as("ann").call(QUOTE, new In("c", 0));
    fee.set(2);

    hidden.revoke("bot");

    long quoted = hidden.get(PHONE, "c");
    KnownBug.stillBreaks(() -> assertThat(quoted).isEqualTo(31));
  }
}
