package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.unpick.core.Settings;
import dev.unpick.model.ActionId;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** During a repair, a client sees the recorded value or the repaired one, and no third. */
final class FinalValuesTest {
  record In(String key, long number) {}

  private static final Table CUSTOMERS = Table.of("crm", "customers");
  private static final Field<Long> PHONE = CUSTOMERS.integer("phone");
  private static final Field<Long> CREDIT = CUSTOMERS.integer("credit");
  private static final Field<Long> CASH = CUSTOMERS.counter("cash");
  private static final Table CARDS = Table.of("crm", "cards");
  private static final Field<Long> NUMBER = CARDS.integer("number");
  private static final Table TERMS = Table.of("sales", "terms");
  private static final Field<Long> DAYS = TERMS.integer("days");
  private static final Endpoint<In> CREATE = new Endpoint<>("crm", "create", In.class, "key");
  private static final Endpoint<In> WITHDRAW = new Endpoint<>("crm", "withdraw", In.class, "key");
  private static final Endpoint<In> SET_PHONE = new Endpoint<>("crm", "setPhone", In.class, "key");
  private static final Endpoint<In> QUOTE = new Endpoint<>("crm", "quote", In.class, "key");
  private static final Endpoint<In> SELL = new Endpoint<>("sales", "sell", In.class, "key");
  private static final Endpoint<In> COLLECT = new Endpoint<>("sales", "collect", In.class, "key");
  private static final int SALES = 2;
  private static final int POST = 3;

  private final TestCluster unpick =
      TestCluster.of(
          new Catalog().add(crm(), 1).add(sales(), 1).add(Service.named("post").build(), 1),
          Settings.defaults("test"));
  private final MemoryCluster cluster = unpick.cluster();

  private static Service crm() {
    return Service.named("crm")
        .tables(CUSTOMERS, CARDS)
        .handler(
            Handler.of(CREATE, 1, (it, _) -> customer(it).insert().set(CREDIT, 30L))
                .writes(CUSTOMERS))
        .handler(Handler.of(WITHDRAW, 1, FinalValuesTest::withdraw).writes(CASH))
        .handler(Handler.of(SET_PHONE, 1, FinalValuesTest::setPhone).writes(CUSTOMERS))
        .handler(Handler.of(QUOTE, 1, FinalValuesTest::quote).writes(PHONE))
        .build();
  }

  private static Service sales() {
    return Service.named("sales")
        .tables(TERMS)
        .handler(Handler.of(SELL, 1, FinalValuesTest::sell).calls(CREATE))
        .handler(Handler.of(COLLECT, 1, FinalValuesTest::collect).calls(WITHDRAW))
        .build();
  }

  private static Row customer(Context context) {
    return context.row(CUSTOMERS, context.key());
  }

  private static void withdraw(Context context, In in) {
    if (!customer(context).atLeast(CASH, in.number)) {
      throw new Rejection("Not enough cash");
    }
    customer(context).add(CASH, -in.number);
  }

  private static void setPhone(Context context, In in) {
    if (!customer(context).exists()) {
      customer(context).insert().set(CREDIT, context.lookUp(TERMS, "usual").get(DAYS));
    }
    customer(context).set(PHONE, in.number);
  }

  private static void quote(Context context, In in) {
    if (in.number == 0 || customer(context).get(CREDIT) < in.number) {
      customer(context).set(PHONE, context.lookUp(TERMS, "usual").get(DAYS));
    }
  }

  private static void sell(Context context, In in) {
    if (!context.lookUp(CUSTOMERS, in.key).exists()) {
      context.call("create", CREATE, in);
    }
  }

  private static void collect(Context context, In in) {
    if (context.lookUp(CUSTOMERS, in.key).get(CASH) >= in.number) {
      context.call("debit", WITHDRAW, in);
    }
  }

  @BeforeEach
  void setTerms() {
    unpick.as("ann").insert(TERMS, "usual", Map.of("days", 30));
  }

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

  private static void assertWaits(Runnable request) {
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(request::run)
        .withMessageContaining("UNDER_REPAIR");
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
  void norIsAThirdValueSeenInAnOutage() {
    unpick.as("ann").insert(CUSTOMERS, "c", Map.of("cash", 100));
    unpick.as("bot").call(WITHDRAW, new In("c", 100));
    frontierStopsHere();
    RepairView plan = unpick.plan("bot");
    unpick.settleAfterEachWrite(false);
    cluster.group(POST).stop(0);
    cluster.partitions().forEach(each -> each.holdRepair(true));
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    run(3000);
    unpick.as("ann").call(COLLECT, new In("c", 80));
    cluster.group(1).holdRepair(false);
    run(500);

    long balance = unpick.get(CASH, "c");
    KnownBug.stillBreaks(() -> assertThat(balance).isIn(0L, 20L));
  }

  @Test
  void aReplayThatWaitsInAnOutageHoldsNothingThatItOnlyReads() {
    TestCluster quiet = withoutCalls();
    quiet.as("ann").insert(CUSTOMERS, "c", Map.of("credit", 30));
    quiet.as("bot").set(CREDIT, "c", 999L);
    quiet.as("ann").call(QUOTE, new In("c", 100));
    quiet.cluster().group(SALES).stop(0);

    quiet.startRevoking("bot");
    quiet.cluster().timeline().runFor(Duration.ofSeconds(4));

    assertThat(quiet.get(CREDIT, "c")).isEqualTo(30);
  }

  /** The key's first switch corrects what a write found that lies within its second draft. */
  @Test
  void aStaleReceiptIsRefusedWhileItsKeyIsDraftedASecondTime() {
    TestCluster quiet = withoutCalls();
    quiet.as("ann").insert(CUSTOMERS, "c", Map.of("credit", 30));
    quiet.as("bot").set(CREDIT, "c", 999L);
    var stale = quiet.as("reader").readRow(CUSTOMERS, "c", "credit").receipt();
    quiet.as("bot").set(DAYS, "usual", 1L);
    quiet.as("ann").call(QUOTE, new In("c", 0));
    quiet.as("ann").set(CREDIT, "c", 4L);
    quiet.settleAfterEachWrite(false);
    quiet.cluster().group(SALES).stop(0);
    RepairView repair = quiet.startRevoking("bot");
    quiet.cluster().timeline().runFor(Duration.ofSeconds(4));
    assertThat(quiet.revised().keySet()).anyMatch(id -> id.partition() == 1);
    Network.Hold frontier = quiet.cluster().network().hold((from, to) -> from == 0 && to == 1);
    quiet.cluster().group(SALES).start();
    quiet.cluster().timeline().runFor(Duration.ofSeconds(2));
    assertThat(quiet.get(PHONE, "c")).as("the row has yet to switch again").isEqualTo(1);

    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(() -> quiet.as("ann").cite(stale).insert(TERMS, "odd", Map.of("days", 2)))
        .withMessageContaining("STALE_RECEIPT");

    frontier.release();
    quiet.finish(repair);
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

  /** Sales then cannot call, so their outage holds only what has read them. */
  private static TestCluster withoutCalls() {
    Service sales = Service.named("sales").tables(TERMS).build();
    var quiet =
        TestCluster.of(new Catalog().add(crm(), 1).add(sales, 1), Settings.defaults("test"));
    quiet.as("ann").insert(TERMS, "usual", Map.of("days", 30));
    return quiet;
  }

  private static RepairView reinstateInAnOutage(TestCluster quiet) {
    quiet.cluster().group(SALES).stop(0);
    RepairView repair = quiet.order(new Control.Reinstate(quiet.author(), "clerk", true));
    quiet.cluster().timeline().runFor(Duration.ofSeconds(4));
    return repair;
  }

  @Test
  void aRowThatIsSavedAfterTheOrderStaysThroughAnOutage() {
    TestCluster quiet = withoutCalls();
    quiet.as("bot").insert(CUSTOMERS, "c", Map.of("credit", 30));
    quiet.as("bot").insert(CARDS, "c", Map.of(NUMBER.name(), 1));
    quiet.cluster().group(SALES).stop(0);
    quiet.settleAfterEachWrite(false);
    quiet
        .cluster()
        .setConditions(
            new Conditions() {
              @Override
              public long backlogDelay(int group) {
                return 3_000_000;
              }
            });
    RepairView repair = quiet.startRevoking("bot");
    quiet.cluster().timeline().runFor(Duration.ofMillis(2500));

    quiet.as("ann").call(SET_PHONE, new In("c", 555));
    quiet.cluster().setConditions(Conditions.CALM);
    quiet.cluster().timeline().runFor(Duration.ofSeconds(5));

    assertThat(quiet.exists(CARDS, "c")).isFalse();
    assertThat(quiet.get(PHONE, "c")).isEqualTo(555);
    quiet.cluster().group(SALES).start();
    quiet.finish(repair);
    assertThat(quiet.get(PHONE, "c")).isEqualTo(555);
  }

  private static TestCluster withARevokedSaveOfNothing() {
    TestCluster quiet = withoutCalls();
    quiet.as("ann").insert(CARDS, "c", Map.of(NUMBER.name(), 1));
    Actor clerk = quiet.as("clerk");
    clerk.insert(CARDS, "d", Map.of(NUMBER.name(), 2));
    clerk
        .cite(clerk.readRow(CARDS, "c").receipt())
        .cite(clerk.readRow(TERMS, "usual").receipt())
        .save(CARDS, "c", Map.of(NUMBER.name(), 1));
    quiet.revoke("clerk");
    return quiet;
  }

  @Test
  void aSaveThatChangedNothingWaitsForTheServiceThatItCited() {
    TestCluster quiet = withARevokedSaveOfNothing();

    RepairView repair = reinstateInAnOutage(quiet);

    assertThat(quiet.get(NUMBER, "d")).isEqualTo(2);
    quiet.cluster().group(SALES).start();
    quiet.finish(repair);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUpsertThatWaitsHoldsTheRowThatItMayCreate(boolean empty) {
    TestCluster quiet = withoutCalls();
    quiet.as("bot").insert(CUSTOMERS, "c", Map.of("credit", 1));
    Actor clerk = quiet.as("clerk");
    clerk
        .cite(clerk.readRow(TERMS, "usual").receipt())
        .upsert(CUSTOMERS, "c", empty ? Map.of() : Map.of("credit", 30));
    ActionId set = quiet.as("clerk").set(PHONE, "c", 555L).action();
    quiet.revoke("clerk");
    quiet.revoke("bot");

    RepairView repair = reinstateInAnOutage(quiet);
    quiet.cluster().group(SALES).start();
    quiet.finish(repair);

    assertThat(Objects.requireNonNull(quiet.revised().get(set)).revisions())
        .filteredOn(it -> it.repair() == repair.id())
        .hasSize(1);
    assertThat(quiet.get(PHONE, "c")).isEqualTo(555);
  }

  @Test
  void aPartitionThatSuchASaveHadHaltedServesAgain() {
    TestCluster quiet = withARevokedSaveOfNothing();
    RepairView repair = reinstateInAnOutage(quiet);

    HaltedStores.withNoReadsLearned(quiet.cluster().group(1));
    quiet.cluster().timeline().runFor(Duration.ofSeconds(4));

    assertThat(quiet.get(NUMBER, "c")).isEqualTo(1);
    quiet.cluster().group(SALES).start();
    quiet.finish(repair);
    assertThat(quiet.get(NUMBER, "d")).isEqualTo(2);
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
  void aRelapseThatShowsOnlyAfterAnOutageIsNotPublished() {
    TestCluster quiet = withoutCalls();
    quiet.as("first").set(DAYS, "usual", 999L);
    quiet.as("second").insert(TERMS, "odd", Map.of("days", 1));
    Actor clerk = quiet.as("clerk");
    clerk.cite(clerk.readRow(TERMS, "odd").receipt()).call(SET_PHONE, new In("c", 555));
    quiet.revoke("first");
    quiet.cluster().group(1).stop(0);
    quiet.startRevoking("second");
    quiet.cluster().timeline().runFor(Duration.ofSeconds(4));
    assertThat(quiet.exists(TERMS, "odd")).isFalse();

    quiet.cluster().group(1).start();
    quiet.advance(Duration.ofSeconds(4));

    assertThat(quiet.get(CREDIT, "c")).isEqualTo(30);
    assertThat(quiet.decisions()).hasSize(1);
  }

  @Test
  void aSecondRevocationPublishesInAnOutage() {
    TestCluster quiet = withoutCalls();
    quiet.as("first").insert(CARDS, "c", Map.of(NUMBER.name(), 1));
    quiet.as("second").insert(CARDS, "d", Map.of(NUMBER.name(), 2));
    quiet.cluster().group(SALES).stop(0);

    quiet.startRevoking("first");
    quiet.startRevoking("second");
    quiet.cluster().timeline().runFor(Duration.ofSeconds(20));

    assertThat(quiet.exists(CARDS, "c")).isFalse();
    boolean stands = quiet.exists(CARDS, "d");
    KnownBug.stillBreaks(() -> assertThat(stands).isFalse());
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
