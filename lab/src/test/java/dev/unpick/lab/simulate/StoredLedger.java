package dev.unpick.lab.simulate;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Control;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * A history with fixes by hand and failed calls, about which 0.3.0 asked nothing. Stored histories
 * ran these handlers, so they never change.
 */
final class StoredLedger {
  /** The note makes each request recognisable. */
  record Entry(String key, long amount, String note) {}

  private static final Table ITEM = Table.of("shop", "item");
  static final Field<Long> STOCK = ITEM.counter("stock");
  private static final Field<Long> PRICE = ITEM.integer("price");
  private static final Table ACCOUNT = Table.of("billing", "account");
  static final Field<Long> OWED = ACCOUNT.counter("owed");

  private static final Endpoint<Entry> MOVE = endpoint("shop", "move");
  private static final Endpoint<Entry> SELL = endpoint("shop", "sell");
  private static final Endpoint<Entry> CHARGE = endpoint("billing", "charge");
  private static final Endpoint<Entry> REFUND = endpoint("billing", "refund");

  private StoredLedger() {}

  /** Writes the file that is its argument, with the release that it is compiled against. */
  public static void main(String[] args) throws IOException {
    TestCluster unpick = start(64);
    var logs = StoredRepair.logsOf(unpick.cluster());
    for (String key : List.of("tea", "ann", "bob", "cy", "di")) {
      unpick.as("staff").insert(ITEM, key, Map.of("stock", 100, "price", 13));
      unpick.as("staff").insert(ACCOUNT, key, Map.of());
    }
    move(unpick, "staff", 30, "too early");
    move(unpick, "agent", -30, "");
    move(unpick, "agent", -5, "");
    move(unpick, "agent", -30, "");
    move(unpick, "planned", -7, "");
    move(unpick, "staff", 30, "first fix");
    unpick.settleAfterEachWrite(false);
    for (int other = 0; other < 300; other++) {
      move(unpick, "staff", other % 2 == 0 ? 1 : -1, "");
    }
    unpick.settleAfterEachWrite(true);
    move(unpick, "staff", 7, "fix for the plan");
    move(unpick, "staff", 30, "second fix");
    move(unpick, "staff", 30, "a delivery");

    sell(unpick, "ann", "fails");
    sell(unpick, "bob", "refund");
    unpick.as("repaired").set(PRICE, "cy", 26L);
    sell(unpick, "cy", "fails again");
    unpick.revoke("repaired");
    unpick.as("drafted").set(PRICE, "di", 26L);
    sell(unpick, "di", "fails in a draft");
    unpick.plan("planned");
    var plan = unpick.plan("drafted");
    // Billing hears of the approval, and stops before it has published anything.
    unpick.cluster().group(1).stop(0);
    unpick.order(new Control.Apply(unpick.author(), plan.id(), null));
    unpick.cluster().timeline().runFor(Duration.ofMillis(200));
    StoredRepair.write(unpick.cluster(), logs, Path.of(args[0]));
  }

  static TestCluster start(int sliceSteps) {
    Settings usual = Settings.defaults("ledger");
    return TestCluster.of(
        new Catalog().add(shop(), 1).add(billing(false), 1),
        new Settings(
            usual.cluster(), usual.retention(), usual.cacheEntries(), sliceSteps, () -> {}));
  }

  static Service shop() {
    return Service.named("shop")
        .tables(ITEM)
        .handler(Handler.of(MOVE, 1, StoredLedger::addToStock))
        .handler(Handler.of(SELL, 1, StoredLedger::callBilling))
        .build();
  }

  /** Until it is mended, it has no refunds, and cannot charge a multiple of 13. */
  static Service billing(boolean mended) {
    Service.Builder billing = Service.named("billing").tables(ACCOUNT);
    if (mended) {
      billing.handler(Handler.of(CHARGE, 2, (context, in) -> owe(context, in.amount())));
      billing.handler(Handler.of(REFUND, 1, (context, in) -> owe(context, -in.amount())));
    }
    return billing.handler(Handler.of(CHARGE, 1, StoredLedger::charge)).build();
  }

  static void move(TestCluster unpick, String principal, long amount, String note) {
    unpick.as(principal).call(MOVE, new Entry("tea", amount, note));
  }

  private static void sell(TestCluster unpick, String customer, String note) {
    unpick.as("staff").call(SELL, new Entry(customer, 0, note));
  }

  private static void addToStock(Context context, Entry in) {
    context.row(ITEM, in.key()).add(STOCK, in.amount());
  }

  private static void callBilling(Context context, Entry in) {
    var entry = new Entry(in.key(), context.row(ITEM, in.key()).get(PRICE), in.note());
    context.call("bill", in.note().equals("refund") ? REFUND : CHARGE, entry);
  }

  private static void charge(Context context, Entry in) {
    if (in.amount() % 13 == 0) {
      throw new IllegalStateException("Unlucky");
    }
    owe(context, in.amount());
  }

  private static void owe(Context context, long amount) {
    context.row(ACCOUNT, context.key()).add(OWED, amount);
  }

  private static Endpoint<Entry> endpoint(String service, String handler) {
    return new Endpoint<>(service, handler, Entry.class, "key");
  }
}
