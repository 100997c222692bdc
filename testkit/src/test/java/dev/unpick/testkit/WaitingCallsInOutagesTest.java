package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

/** A call with the bot's price has yet to run when the price is repaired. The post stays down. */
final class WaitingCallsInOutagesTest {
  record Sale(String key, long price) {}

  private static final Table ITEMS = Table.of("shop", "items");
  private static final Field<Long> PRICE = ITEMS.integer("price");
  private static final Table RATES = Table.of("tax", "rates");
  private static final Table TABS = Table.of("billing", "tabs");
  private static final Field<Long> OWED = TABS.counter("owed");
  private static final Endpoint<Sale> BUY = new Endpoint<>("shop", "buy", Sale.class, "key");
  private static final Endpoint<Sale> BILL = new Endpoint<>("billing", "bill", Sale.class, "key");
  private static final EffectKind<Sale> CHARGE = EffectKind.through("bank", "charge", Sale.class);
  private static final int BILLING = 2;
  private static final int TAX = 3;
  private static final int POST = 4;

  private final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(
                  Service.named("shop")
                      .tables(ITEMS)
                      .handler(Handler.of(BUY, 1, WaitingCallsInOutagesTest::buy).calls(BILL))
                      .build(),
                  1)
              .add(
                  Service.named("billing")
                      .tables(TABS)
                      .effect(CHARGE)
                      .handler(Handler.of(BILL, 1, WaitingCallsInOutagesTest::bill).writes(OWED))
                      .build(),
                  1)
              .add(Service.named("tax").tables(RATES).build(), 1)
              .add(Service.named("post").build(), 1),
          Settings.defaults("test"));
  private final MemoryCluster cluster = unpick.cluster();

  private static void buy(Context context, Sale in) {
    context.call("bill", BILL, new Sale(in.key, context.row(ITEMS, in.key).get(PRICE)));
  }

  private static void bill(Context context, Sale in) {
    if (!context.lookUp(RATES, "exempt").exists()) {
      context.row(TABS, in.key).add(OWED, in.price);
      context.effect("charge", CHARGE, in.key, in);
    }
  }

  private void run(long seconds) {
    cluster.timeline().runFor(Duration.ofSeconds(seconds));
  }

  private RepairView revokeWithoutTheTax() {
    unpick.as("ann").insert(ITEMS, "tea", Map.of("price", 1000));
    unpick.as("ann").insert(TABS, "tea", Map.of());
    unpick.as("bot").set(PRICE, "tea", 1L);
    unpick.settleAfterEachWrite(false);
    cluster.group(TAX).stop(0);
    cluster.group(POST).stop(0);
    unpick.as("ann").call(BUY, new Sale("tea", 0));
    return unpick.startRevoking("bot");
  }

  private void assertIsChargedOnlyAtTheEndOf(RepairView repair) {
    assertThat(unpick.receivers().sent(CHARGE)).isEmpty();
    cluster.group(POST).start();
    unpick.finish(repair);
    run(5);
    assertThat(unpick.receivers().sent(CHARGE)).containsExactly(new Sale("tea", 1000));
  }

  @Test
  void ifItWaitsForAnAbsentServiceItsChargeIsHeldAndListed() {
    RepairView repair = revokeWithoutTheTax();
    run(3);
    assertThat(unpick.get(PRICE, "tea")).isEqualTo(1000);

    cluster.group(TAX).start();
    run(5);

    assertIsChargedOnlyAtTheEndOf(repair);
    assertThat(unpick.show(repair).total().outside()).isEqualTo(1);
  }

  @Test
  void ifItWaitsForTheSealItRunsAsAmended_andItsChargeIsHeldToo() {
    RepairView repair = revokeWithoutTheTax();
    cluster.timeline().runFor(Duration.ofMillis(300));
    cluster.group(BILLING).holdRepair(true);
    run(3);
    cluster.group(TAX).start();
    run(3);

    var seen = new TreeSet<>(List.of(unpick.get(OWED, "tea")));
    cluster.group(BILLING).holdRepair(false);
    for (int millis = 0; millis < 1000; millis++) {
      cluster.timeline().runFor(Duration.ofMillis(1));
      seen.add(unpick.get(OWED, "tea"));
    }
    run(5);

    assertThat(seen).containsExactly(0L, 1000L);
    assertIsChargedOnlyAtTheEndOf(repair);
  }

  @Test
  void butNotIfItHadBeenWaitingSinceBeforeAnEarlierSeal() {
    unpick.as("ann").insert(RATES, "usual", Map.of());
    unpick.as("bot").delete(RATES, "usual");
    RepairView repair = revokeWithoutTheTax();
    run(3);
    cluster.group(BILLING).holdRepair(true);
    Network.Hold lookUps = cluster.network().hold((from, to) -> from == TAX && to == BILLING);
    cluster.group(TAX).start();
    run(3);
    assertThat(unpick.exists(RATES, "usual")).as("a second seal has come").isTrue();

    lookUps.release();
    run(2);
    cluster.group(BILLING).holdRepair(false);
    run(5);

    assertIsChargedOnlyAtTheEndOf(repair);
    assertThat(unpick.show(repair).total().outside()).isEqualTo(1);
  }
}
