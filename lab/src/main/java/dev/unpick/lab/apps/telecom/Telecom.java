package dev.unpick.lab.apps.telecom;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.RowView;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * A line's calls draw on its bundles, oldest first, and the rest is charged to its wallet. A wallet
 * that runs dry is refilled from a card, or else has its line barred from all but its bundles.
 */
public final class Telecom implements ServiceProvider {
  private static final long REFILL_CENTS = 2000;
  private static final int MOST_BUNDLES_DRAWN = 4;

  static final Table OFFER = Table.of("metering", "offer");
  static final Field<Long> OFFER_MINUTES = OFFER.integer("minutes");
  static final Field<Long> OFFER_PRICE = OFFER.integer("price");
  static final Table LINE = Table.of("metering", "line");
  static final Field<Boolean> BARRED = LINE.flag("barred");
  static final Table PURCHASE = Table.of("metering", "purchase");
  static final Field<String> BOUGHT = PURCHASE.text("offer");
  static final Table BUNDLE = Table.scannable("metering", "bundle");
  static final Field<Long> LEFT = BUNDLE.integer("left");
  static final Table USAGE = Table.of("metering", "usage");
  static final Field<String> TO_NETWORK = USAGE.text("network");
  static final Field<Long> BUNDLED = USAGE.integer("bundled");
  static final Field<Long> EXTRA = USAGE.integer("extra");

  static final Table WALLET = Table.of("wallets", "wallet");
  static final Field<Long> BALANCE = WALLET.counter("balance");
  static final Field<Long> PAID_IN = WALLET.counter("paid_in");
  static final Field<String> CARD = WALLET.text("card");
  static final Table STATEMENT = Table.of("wallets", "statement");
  static final Field<Long> AMOUNT = STATEMENT.integer("amount");
  static final Field<Long> BALANCE_AFTER = STATEMENT.integer("balance_after");

  static final Table NETWORK = Table.of("interconnect", "network");
  static final Field<Long> RATE = NETWORK.integer("rate");
  static final Field<Long> CARRIED = NETWORK.counter("minutes");
  static final Field<Long> REVENUE = NETWORK.counter("revenue");

  public record Buy(String line, String id, String offer) {}

  public record Meter(String line, String id, String network, long minutes) {}

  public record Payment(String line, String id, long cents) {}

  public record Bar(String line, boolean barred) {}

  public record Accrue(String network, long minutes, long cents) {}

  public record Charge(long cents) {}

  static final Endpoint<Buy> BUY = new Endpoint<>("metering", "buy", Buy.class, "line");
  static final Endpoint<Meter> METER = new Endpoint<>("metering", "meter", Meter.class, "line");
  static final Endpoint<Payment> TOP_UP =
      new Endpoint<>("wallets", "top-up", Payment.class, "line");
  private static final Endpoint<Bar> BAR = new Endpoint<>("metering", "bar", Bar.class, "line");
  private static final Endpoint<Payment> DEBIT =
      new Endpoint<>("wallets", "debit", Payment.class, "line");
  private static final Endpoint<Accrue> ACCRUE =
      new Endpoint<>("interconnect", "accrue", Accrue.class, "network");

  private static final EffectKind<Charge> REFILL =
      EffectKind.through("carrier", "refill", Charge.class)
          .deduplicatedFor(Duration.ofHours(24))
          .reversedBy(it -> new Charge(-it.cents()))
          .sentEvenIfLate();

  private static void buy(Context context, Buy buy) {
    RowView offer = context.lookUp(OFFER, buy.offer());
    String key = buy.line() + "/" + context.now().toEpochMilli() + buy.id();
    context.row(PURCHASE, key).insert().set(BOUGHT, buy.offer());
    context.row(BUNDLE, key).insert().set(LEFT, offer.get(OFFER_MINUTES));
    context.call("price", DEBIT, new Payment(buy.line(), buy.id(), offer.get(OFFER_PRICE)));
  }

  private static void meter(Context context, Meter call) {
    long bundled = drawOnBundles(context, call.minutes());
    long extra = context.row(LINE, call.line()).get(BARRED) ? 0 : call.minutes() - bundled;
    context
        .row(USAGE, call.line() + "/" + call.id())
        .insert()
        .set(TO_NETWORK, call.network())
        .set(BUNDLED, bundled)
        .set(EXTRA, extra);
    long cents = 0;
    if (extra > 0) {
      cents = extra * context.lookUp(NETWORK, call.network()).get(RATE);
      context.call("charge", DEBIT, new Payment(call.line(), call.id(), cents));
    }
    if (bundled + extra > 0) {
      context.call("settlement", ACCRUE, new Accrue(call.network(), bundled + extra, cents));
    }
  }

  private static long drawOnBundles(Context context, long minutes) {
    long drawn = 0;
    for (Row bundle : context.scan(BUNDLE, context.key() + "/", MOST_BUNDLES_DRAWN)) {
      long left = bundle.get(LEFT);
      if (left > minutes - drawn) {
        bundle.set(LEFT, left - (minutes - drawn));
        return minutes;
      }
      drawn += left;
      bundle.delete();
    }
    return drawn;
  }

  private static void bar(Context context, Bar bar) {
    context.row(LINE, bar.line()).set(BARRED, bar.barred());
  }

  private static void topUp(Context context, Payment voucher) {
    context.row(WALLET, voucher.line()).add(PAID_IN, voucher.cents());
    post(context, voucher.id(), voucher.cents());
  }

  private static void debit(Context context, Payment debit) {
    Row wallet = context.row(WALLET, debit.line());
    if (wallet.has(CARD) && !wallet.atLeast(BALANCE, debit.cents() + 1)) {
      context.effect("refill", REFILL, wallet.get(CARD), new Charge(REFILL_CENTS));
      topUp(context, new Payment(debit.line(), debit.id() + "-refill", REFILL_CENTS));
    }
    post(context, debit.id(), -debit.cents());
  }

  private static void post(Context context, String id, long cents) {
    Row wallet = context.row(WALLET, context.key());
    long before = wallet.get(BALANCE);
    long after = before + cents;
    wallet.add(BALANCE, cents);
    context
        .row(STATEMENT, context.key() + "/" + id)
        .insert()
        .set(AMOUNT, cents)
        .set(BALANCE_AFTER, after);
    if ((before > 0) != (after > 0)) {
      context.call("bar", BAR, new Bar(context.key(), after <= 0));
    }
  }

  private static void accrue(Context context, Accrue traffic) {
    context
        .row(NETWORK, traffic.network())
        .add(CARRIED, traffic.minutes())
        .add(REVENUE, traffic.cents());
  }

  @Override
  public List<Service> services(Map<String, String> settings) {
    return List.of(
        Service.named("metering")
            .tables(OFFER, LINE, PURCHASE, BUNDLE, USAGE)
            .handler(Handler.of(BUY, 1, Telecom::buy))
            .handler(Handler.of(METER, 1, Telecom::meter))
            .handler(Handler.of(BAR, 1, Telecom::bar).internal())
            .build(),
        Service.named("wallets")
            .tables(WALLET, STATEMENT)
            .handler(Handler.of(TOP_UP, 1, Telecom::topUp))
            .handler(Handler.of(DEBIT, 1, Telecom::debit).internal())
            .effect(REFILL)
            .build(),
        Service.named("interconnect")
            .tables(NETWORK)
            .handler(Handler.of(ACCRUE, 1, Telecom::accrue).internal())
            .build());
  }
}
