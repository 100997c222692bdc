package dev.unpick.testkit;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;

/** Two services that call, look up and post to each other. */
final class BillingServices {
  record Sum(String account, long amount) {}

  static final Table PRICES = Table.of("shop", "prices");
  static final Field<Long> PRICE = PRICES.integer("price");
  static final Table ACCOUNTS = Table.of("bank", "accounts");
  static final Field<Long> BALANCE = ACCOUNTS.integer("balance");

  static final Endpoint<Sum> SELL = new Endpoint<>("shop", "sell", Sum.class, "account");
  static final Endpoint<Sum> CLAIM = new Endpoint<>("shop", "claim", Sum.class, "account");
  static final Endpoint<Sum> PAY = new Endpoint<>("shop", "pay", Sum.class, "account");
  static final Endpoint<Sum> SWIPE = new Endpoint<>("shop", "swipe", Sum.class, "account");
  static final Endpoint<Sum> REPRICE = new Endpoint<>("shop", "reprice", Sum.class, "account");
  static final Endpoint<Sum> ORDER_PRICE =
      new Endpoint<>("bank", "order-price", Sum.class, "account");
  static final Endpoint<Sum> POST = new Endpoint<>("bank", "post", Sum.class, "account");
  static final Endpoint<Sum> BILL = new Endpoint<>("bank", "bill", Sum.class, "account");
  static final Endpoint<Sum> RELAY = new Endpoint<>("bank", "relay", Sum.class, "account");

  static final EffectKind<Sum> POSTING =
      EffectKind.into(POST, "posting").reversedBy(sum -> new Sum(sum.account, -sum.amount));
  static final EffectKind<Sum> WIRE = EffectKind.through("wires", "wire", Sum.class);

  static final EffectKind<Sum> CHARGE =
      EffectKind.through("cards", "charge", Sum.class)
          .reversedBy(sum -> new Sum(sum.account, -sum.amount));

  private BillingServices() {}

  static TestCluster open() {
    return TestCluster.of(
        new Catalog()
            .add(
                Service.named("shop")
                    .tables(PRICES)
                    .effect(POSTING)
                    .effect(WIRE)
                    .effect(CHARGE)
                    .handler(
                        Handler.of(
                            REPRICE, 1, (c, sum) -> c.row(PRICES, "tea").set(PRICE, sum.amount)))
                    .handler(Handler.of(SWIPE, 1, (c, sum) -> c.effect("c", CHARGE, "r", sum)))
                    .handler(Handler.of(SELL, 1, (c, sum) -> c.effect("p", POSTING, "r", sum)))
                    .handler(Handler.of(CLAIM, 1, (c, sum) -> c.call("relay", RELAY, sum)))
                    .handler(Handler.of(PAY, 1, (c, sum) -> c.effect("w", WIRE, "r", sum)))
                    .build(),
                1)
            .add(
                Service.named("bank")
                    .tables(ACCOUNTS)
                    .handler(
                        Handler.of(
                            ORDER_PRICE,
                            1,
                            (c, sum) -> c.call("set", REPRICE, new Sum("tea", sum.amount))))
                    .handler(Handler.answering(POST, 1, BillingServices::post))
                    .handler(Handler.of(BILL, 1, BillingServices::bill))
                    .handler(Handler.of(RELAY, 1, BillingServices::relay))
                    .build(),
                1),
        Settings.defaults("test"));
  }

  private static Sum post(Context context, Sum sum) {
    var account = context.row(ACCOUNTS, sum.account);
    if (account.get(BALANCE) + sum.amount < 0) {
      throw new Rejection("Overdrawn");
    }
    account.set(BALANCE, account.get(BALANCE) + sum.amount);
    return new Sum(sum.account, account.get(BALANCE));
  }

  private static void bill(Context context, Sum sum) {
    post(context, new Sum(sum.account, sum.amount * context.lookUp(PRICES, "tea").get(PRICE)));
  }

  /** The look-up makes it wait for a batch or two. */
  private static void relay(Context context, Sum sum) {
    context.call(
        "pay", PAY, new Sum(sum.account, sum.amount * context.lookUp(PRICES, "tea").get(PRICE)));
  }
}
