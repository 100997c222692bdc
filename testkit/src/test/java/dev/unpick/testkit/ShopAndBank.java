package dev.unpick.testkit;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.function.BiConsumer;

/** Three services whose handlers declare their outputs. The bank is the one that goes down. */
final class ShopAndBank {
  record In(String key, long number) {}

  static final Table ORDERS = Table.of("shop", "orders");
  static final Field<Long> HELD = ORDERS.integer("held");
  static final Field<Long> TOTAL = ORDERS.integer("total");
  static final Field<Long> POSTAGE = ORDERS.integer("postage");
  static final Field<Long> VISITS = ORDERS.integer("visits");
  static final Field<Long> STOCK = ORDERS.counter("stock");
  static final Table LINES = Table.scannable("shop", "lines");
  static final Field<Long> PRICE = LINES.integer("price");
  static final Table ACCOUNTS = Table.of("bank", "accounts");
  static final Field<Long> LIMIT = ACCOUNTS.integer("limit");
  static final Table TARIFFS = Table.of("post", "tariffs");
  static final Field<Long> RATE = TARIFFS.integer("rate");
  static final Field<Long> INSURED = TARIFFS.integer("insured");

  static final Endpoint<In> CHECKOUT = endpoint("shop", "checkout");
  static final Endpoint<In> CHECKED = endpoint("shop", "checked");
  static final Endpoint<In> DISCOUNT = endpoint("shop", "discount");
  static final Endpoint<In> CAP = endpoint("shop", "cap");
  static final Endpoint<In> QUOTE = endpoint("shop", "quote");
  static final Endpoint<In> VISIT = endpoint("shop", "visit");
  static final Endpoint<In> MOVE = endpoint("shop", "move");
  static final Endpoint<In> INVOICE = endpoint("bank", "invoice");
  static final Endpoint<In> SEIZE = endpoint("bank", "seize");
  static final Endpoint<In> INSURE = endpoint("post", "insure");

  private ShopAndBank() {}

  private static Endpoint<In> endpoint(String service, String name) {
    return new Endpoint<>(service, name, In.class, "key");
  }

  static Handler<In> handler(Endpoint<In> endpoint, BiConsumer<Context, In> body) {
    return Handler.of(endpoint, 1, body);
  }

  private static Row order(Context context) {
    return context.row(ORDERS, context.key());
  }

  private static Row line(Context context) {
    return context.row(LINES, context.key() + "/1");
  }

  private static long limit(Context context) {
    return context.lookUp(ACCOUNTS, "a").get(LIMIT);
  }

  static Service shop() {
    return Service.named("shop")
        .tables(ORDERS, LINES)
        .handler(handler(CHECKOUT, ShopAndBank::checkout).writes(TOTAL).calls(INVOICE))
        .handler(handler(CHECKED, (it, in) -> order(it).set(HELD, in.number)).writes(HELD))
        .handler(handler(DISCOUNT, ShopAndBank::discount).writes(LINES))
        .handler(handler(CAP, ShopAndBank::cap).writes(PRICE))
        .handler(handler(QUOTE, ShopAndBank::quote).writes(POSTAGE))
        .handler(handler(VISIT, ShopAndBank::visit).writes(VISITS))
        .handler(handler(MOVE, (it, in) -> order(it).add(STOCK, in.number)).writes(STOCK))
        .build();
  }

  static Service.Builder bank() {
    return Service.named("bank")
        .tables(ACCOUNTS)
        .handler(handler(INVOICE, ShopAndBank::invoice).calls(CHECKED))
        .handler(handler(SEIZE, ShopAndBank::seize).calls(MOVE));
  }

  static Service post() {
    return Service.named("post")
        .tables(TARIFFS)
        .handler(handler(INSURE, ShopAndBank::insure).writes(INSURED))
        .build();
  }

  private static void checkout(Context context, In in) {
    if (order(context).get(HELD) == 0) {
      long total = line(context).get(PRICE);
      order(context).set(TOTAL, total);
      context.call("invoice", INVOICE, new In(in.key, total));
    }
  }

  private static void invoice(Context context, In in) {
    context.call("checked", CHECKED, new In(in.key, in.number > limit(context) ? 1 : 0));
  }

  static void seize(Context context, In in) {
    if (limit(context) > 0) {
      context.call("move", MOVE, new In(in.key, -in.number));
    }
  }

  /**
   * Through this handler the bank reaches the prices, but only of the orders that it has run on.
   */
  private static void discount(Context context, In in) {
    if (order(context).get(HELD) == 0) {
      line(context).set(PRICE, in.number);
    }
  }

  /** It need not touch any row of its own key. */
  private static void cap(Context context, In in) {
    if (limit(context) < in.number) {
      line(context).set(PRICE, 0L);
    }
  }

  /** It looks the bank up only at a rate of 0. */
  private static void quote(Context context, In in) {
    long rate = context.lookUp(TARIFFS, "a").get(RATE);
    order(context).set(POSTAGE, in.number * (rate == 0 ? limit(context) : rate));
  }

  private static void insure(Context context, In in) {
    context.row(TARIFFS, in.key).set(INSURED, context.lookUp(ORDERS, in.key).get(TOTAL));
  }

  private static void visit(Context context, In in) {
    order(context).set(VISITS, order(context).get(VISITS) + in.number);
  }
}
