package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.KnownBug;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A replay adds a call behind one that runs only after the repair has been sealed. */
final class LateDraftTest {
  record In(String key, long number) {}

  private static final Table ACCOUNTS = Table.of("bank", "accounts");
  private static final Field<Long> BALANCE = ACCOUNTS.counter("balance");
  private static final Field<Long> INTEREST = ACCOUNTS.integer("interest");
  private static final Table OFFERS = Table.of("shop", "offers");
  private static final Field<Long> BONUS = OFFERS.integer("bonus");
  private static final Table RATES = Table.of("fund", "rates");
  private static final Field<Long> RATE = RATES.integer("rate");
  private static final Endpoint<In> OPEN = new Endpoint<>("bank", "open", In.class, "key");
  private static final Endpoint<In> PAY = new Endpoint<>("bank", "pay", In.class, "key");
  private static final Endpoint<In> CLAIM = new Endpoint<>("bank", "claim", In.class, "key");
  private static final Endpoint<In> JOIN = new Endpoint<>("shop", "join", In.class, "key");
  private static final Endpoint<In> MATCH = new Endpoint<>("fund", "match", In.class, "key");
  private static final Endpoint<In> TICK = new Endpoint<>("bank", "tick", In.class, "key");
  private static final int BANK = 1;
  private static final int SHOP = 2;
  private static final int FUND = 3;
  private static final int ARCHIVE = 4;

  private final TestCluster unpick =
      TestCluster.of(
          new Catalog().add(bank(), 1).add(shop(), 1).add(fund(), 1).add(archive(), 1),
          Settings.defaults("test"));
  private final MemoryCluster cluster = unpick.cluster();

  private static Service bank() {
    return Service.named("bank")
        .tables(ACCOUNTS)
        .handler(Handler.of(OPEN, 1, LateDraftTest::open).writes(INTEREST))
        .handler(
            Handler.of(PAY, 1, (it, in) -> account(it).add(BALANCE, in.number)).writes(BALANCE))
        .handler(Handler.of(CLAIM, 1, LateDraftTest::claim).calls(MATCH))
        .handler(Handler.of(TICK, 1, LateDraftTest::tick).calls(TICK, PAY))
        .build();
  }

  private static Service shop() {
    return Service.named("shop")
        .tables(OFFERS)
        .handler(Handler.of(JOIN, 1, LateDraftTest::join).calls(OPEN, PAY))
        .build();
  }

  private static Service fund() {
    return Service.named("fund")
        .tables(RATES)
        .handler(Handler.of(MATCH, 1, (it, in) -> pay(it, in.number)).calls(PAY))
        .build();
  }

  private static Service archive() {
    Table files = Table.of("archive", "files");
    files.integer("size");
    return Service.named("archive").tables(files).build();
  }

  private static void tick(Context context, In in) {
    context.call("next", TICK, in);
    pay(context, account(context).get(INTEREST));
  }

  private static Row account(Context context) {
    return context.row(ACCOUNTS, context.key());
  }

  private static void open(Context context, In in) {
    account(context).set(INTEREST, context.lookUp(RATES, in.key).get(RATE));
  }

  private static void claim(Context context, In in) {
    context.call("match", MATCH, new In(in.key, account(context).get(BALANCE)));
  }

  private static void join(Context context, In in) {
    context.call("open", OPEN, in);
    if (context.lookUp(ACCOUNTS, in.key).get(BALANCE) == 0) {
      pay(context, context.row(OFFERS, in.key).get(BONUS));
    }
  }

  private static void pay(Context context, long amount) {
    if (amount > 0) {
      context.call("pay", PAY, new In(context.key(), amount));
    }
  }

  private void letTimePass() {
    cluster.timeline().runFor(Duration.ofSeconds(10));
  }

  /** Ann's bonus is paid only in the replay, behind a call that waits for what this holds. */
  private Network.Hold joinWithNoBonus() {
    Actor ann = unpick.as("ann");
    ann.insert(ACCOUNTS, "a", Map.of("balance", 0));
    ann.insert(OFFERS, "a", Map.of("bonus", 5));
    ann.insert(RATES, "a", Map.of("rate", 2));
    unpick.as("bot").set(BONUS, "a", 0L);
    unpick.settleAfterEachWrite(false);
    Network.Hold lookUps = cluster.network().hold((from, to) -> from == BANK && to == FUND);
    ann.call(JOIN, new In("a", 0));
    return lookUps;
  }

  /** What the balance shows, step by step, once the call that has waited can run. */
  private List<Long> balancesIfTheCallWaits(Duration wait) {
    Network.Hold lookUps = joinWithNoBonus();
    unpick.as("bot").call(PAY, new In("a", 30));
    RepairView repair = unpick.startRevoking("bot");
    cluster.timeline().runFor(wait);
    var seen = new LinkedHashSet<Long>();
    lookUps.release();
    for (int step = 0; step < 20_000; step++) {
      cluster.timeline().runFor(Duration.ofNanos(50_000));
      seen.add(unpick.get(BALANCE, "a"));
    }
    unpick.finish(repair);
    return List.copyOf(seen);
  }

  @Test
  void aCellGoesStraightToItsFinalValue_thoughTheReplayAddsToItBehindAWaitingCall() {
    assertThat(balancesIfTheCallWaits(Duration.ofSeconds(1))).containsExactly(30L, 5L);
  }

  @Test
  void alsoIfThatCallWaitsForLong() {
    assertThat(balancesIfTheCallWaits(Duration.ofSeconds(10))).containsExactly(30L, 5L);
  }

  @Test
  void alsoIfAnotherServiceIsDownMeanwhile() {
    letTimePass();
    cluster.group(ARCHIVE).stop(0);
    joinWithNoBonus();
    unpick.as("bot").call(PAY, new In("a", 30));

    unpick.startRevoking("bot");
    letTimePass();

    assertThat(unpick.get(BONUS, "a")).isEqualTo(5);
    assertThat(unpick.get(BALANCE, "a")).isEqualTo(30);
  }

  @Test
  void whatTheAddedCallCannotReachIsPublishedMeanwhile() {
    joinWithNoBonus();
    unpick.as("bot").call(PAY, new In("a", 30));

    RepairView repair = unpick.startRevoking("bot");
    letTimePass();

    assertThat(unpick.get(BONUS, "a")).isEqualTo(5);
    assertThat(unpick.get(BALANCE, "a")).isEqualTo(30);
    assertThat(unpick.show(repair).holdingUp())
        .extracting(RepairView.Holdup::partition)
        .containsExactly("bank/0");
  }

  @Test
  void aRepairEndsThoughItAddsACallInEachRoundOfAnEndlessLoop() {
    unpick.as("ann").insert(ACCOUNTS, "a", Map.of("balance", 0, "interest", 2));
    unpick.as("bot").set(INTEREST, "a", 0L);
    unpick.settleAfterEachWrite(false);
    unpick.as("ann").call(TICK, new In("a", 0));

    RepairView repair = unpick.startRevoking("bot");
    letTimePass();

    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.DONE);
  }

  private RepairView draftTheBonusWhileTheShopIsDown() {
    Network.Hold lookUps = joinWithNoBonus();
    RepairView repair = unpick.startRevoking("bot");
    letTimePass();
    assertThat(unpick.get(BONUS, "a")).isEqualTo(5);

    cluster.group(SHOP).stop(0);
    lookUps.release();
    letTimePass();
    assertThat(unpick.get(INTEREST, "a")).isEqualTo(2);
    return repair;
  }

  private boolean isAClaimSaved() {
    try {
      unpick.as("ann").call(CLAIM, new In("a", 0));
      return true;
    } catch (RefusedException e) {
      assertThat(e).hasMessageContaining("UNDER_REPAIR");
      return false;
    }
  }

  @Test
  void itsCellIsOpenWhileItWaitsForAnAbsentService() {
    draftTheBonusWhileTheShopIsDown();

    boolean saved = isAClaimSaved();

    KnownBug.stillBreaks(() -> assertThat(saved).isTrue());
  }

  @Test
  void itsCellGoesStraightToItsFinalValueAfterThatOutage() {
    RepairView repair = draftTheBonusWhileTheShopIsDown();
    Network.Hold matches = cluster.network().hold((from, to) -> from == FUND && to == BANK);
    long right = isAClaimSaved() ? 10 : 5;

    cluster.group(SHOP).start();
    letTimePass();
    assertThat(unpick.get(BALANCE, "a")).isIn(0L, right);

    matches.release();
    unpick.finish(repair);
    assertThat(unpick.get(BALANCE, "a")).isEqualTo(right);
  }
}
