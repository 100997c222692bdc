package dev.unpick.testkit;

import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.Reply;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Money;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A shop and its billing, for tests of erasure. All of a customer's rows are under her key. */
final class ErasedShop {
  record Order(String customer, String id, String note, long amount) {}

  record Label(String note) {}

  record Labelled(String customer, String reference, String code) {}

  static final List<String> EVERYWHERE = List.of("shop", "billing");

  static final Table PRICES = Table.of("shop", "prices");
  static final Field<Long> PRICE = PRICES.integer("price");
  static final Table ORDERS = Table.scannable("shop", "orders");
  static final Field<String> STATE = ORDERS.text("state");
  static final Table ACCOUNTS = Table.of("billing", "accounts");
  static final Field<Long> OWED = ACCOUNTS.counter("owed");

  /** Orders, and has the carrier make a label. */
  static final Endpoint<Order> SHIP = endpoint("shop", "ship");

  /** Has billing invoice the price, if that is under 100. Billing calls back. */
  static final Endpoint<Order> BUY = endpoint("shop", "buy");

  /** Posts the price to the customer's account. */
  static final Endpoint<Order> POST = endpoint("shop", "post");

  /** Charges the price. */
  static final Endpoint<Order> PAY = endpoint("shop", "pay");

  /** Charges for the lot that its id names, if its amount is the price. */
  static final Endpoint<Order> BID = endpoint("shop", "bid");

  /** Has billing pay its amount out, if the account has that much. */
  static final Endpoint<Order> WITHDRAW = endpoint("shop", "withdraw");

  /** Has billing charge instalments of 10, until the account shows three. */
  static final Endpoint<Order> SUBSCRIBE = endpoint("shop", "subscribe");

  private static final Endpoint<Order> INSTALMENT = endpoint("billing", "instalment");
  private static final Endpoint<Order> PAY_OUT = endpoint("billing", "payOut");
  private static final Endpoint<Order> INVOICE = endpoint("billing", "invoice");
  private static final Endpoint<Order> INVOICED = endpoint("shop", "invoiced");
  private static final Endpoint<Order> COUNT = endpoint("billing", "count");
  private static final Endpoint<Order> ENTER = endpoint("billing", "enter");
  private static final Endpoint<Labelled> LABELLED =
      new Endpoint<>("shop", "labelled", Labelled.class, "customer");

  static final EffectKind<Label> LABEL =
      EffectKind.through("carrier", "label", Label.class).voidable().onResult(LABELLED);
  static final EffectKind<Order> CHARGE =
      EffectKind.through("bank", "charge", Order.class)
          .reversedBy(ErasedShop::negated)
          .worth(it -> new Money("EUR", it.amount));
  static final EffectKind<Label> STATEMENT = EffectKind.through("post", "statement", Label.class);
  private static final EffectKind<Order> ENTRY =
      EffectKind.into(ENTER, "entry")
          .reversedBy(ErasedShop::negated)
          .worth(it -> new Money("EUR", it.amount));

  final TestCluster unpick =
      TestCluster.of(new Catalog().add(shop(), 2).add(billing(), 2), Settings.defaults("test"));

  ErasedShop() {
    unpick.as("clerk").insert(PRICES, "tea", Map.of("price", 10));
  }

  private static Endpoint<Order> endpoint(String service, String name) {
    return new Endpoint<>(service, name, Order.class, "customer");
  }

  private static Order negated(Order it) {
    return new Order(it.customer, it.id, it.note, -it.amount);
  }

  private static Order priced(Context context, Order in) {
    return new Order(in.customer, in.id, in.note, context.lookUp(PRICES, "tea").get(PRICE));
  }

  private static void note(Context context, String customer, String id, String state) {
    context.row(ORDERS, customer + "/" + id).upsert().set(STATE, state);
  }

  private static Service shop() {
    return Service.named("shop")
        .tables(PRICES, ORDERS)
        .effect(LABEL)
        .effect(CHARGE)
        .effect(ENTRY)
        .handler(
            Handler.of(
                SHIP,
                1,
                (it, in) -> {
                  note(it, in.customer, in.id, "packed");
                  it.effect("label", LABEL, in.id, new Label(in.note));
                }))
        .handler(Handler.of(LABELLED, 1, (it, in) -> note(it, in.customer, in.reference, "sent")))
        .handler(
            Handler.of(
                BUY,
                1,
                (it, in) -> {
                  Order order = priced(it, in);
                  if (order.amount < 100) {
                    it.call("invoice", INVOICE, order);
                  }
                }))
        .handler(Handler.of(SUBSCRIBE, 1, (it, in) -> it.call("next", INSTALMENT, in)))
        .handler(Handler.of(WITHDRAW, 1, (it, in) -> it.call("payOut", PAY_OUT, in)))
        .handler(Handler.of(INVOICED, 1, (it, in) -> note(it, in.customer, in.id, "invoiced")))
        .handler(Handler.of(POST, 1, (it, in) -> it.effect("entry", ENTRY, in.id, priced(it, in))))
        .handler(Handler.of(PAY, 1, (it, in) -> it.effect("pay", CHARGE, in.id, priced(it, in))))
        .handler(
            Handler.of(
                BID,
                1,
                (it, in) -> {
                  if (priced(it, in).amount == in.amount) {
                    it.effect("charge", CHARGE, in.id, in);
                  }
                }))
        .build();
  }

  private static Service billing() {
    return Service.named("billing")
        .tables(ACCOUNTS)
        .effect(STATEMENT)
        .handler(
            Handler.of(
                INVOICE,
                1,
                (it, in) -> {
                  owe(it, in);
                  it.call("count", COUNT, new Order("total", "", "", in.amount));
                  it.call("invoiced", INVOICED, in);
                }))
        .handler(
            Handler.of(
                PAY_OUT,
                1,
                (it, in) -> {
                  if (in.id.equals("looked-up")
                      ? it.lookUp(ACCOUNTS, in.customer).exists()
                      : it.row(ACCOUNTS, in.customer).atLeast(OWED, in.amount)) {
                    it.row(ACCOUNTS, in.customer).upsert().add(OWED, -in.amount);
                    it.effect("paid", STATEMENT, in.id, new Label("paid out"));
                  }
                }))
        .handler(
            Handler.of(
                INSTALMENT,
                1,
                (it, in) -> {
                  owe(it, new Order(in.customer, "", "", 10));
                  it.effect("due", STATEMENT, in.id, new Label("instalment"));
                  it.call("count", COUNT, new Order("total", "", "", 10));
                  if (!it.row(ACCOUNTS, in.customer).atLeast(OWED, 30)) {
                    it.call("again", SUBSCRIBE, in);
                  }
                }))
        .handler(Handler.of(COUNT, 1, ErasedShop::owe))
        .handler(
            Handler.of(
                ENTER,
                1,
                (it, in) -> {
                  if (in.amount < 0 && !it.row(ACCOUNTS, in.customer).exists()) {
                    throw new Rejection("No such account");
                  }
                  owe(it, in);
                  it.effect("statement", STATEMENT, in.customer, new Label(in.note));
                }))
        .build();
  }

  private static void owe(Context context, Order in) {
    context.row(ACCOUNTS, in.customer).upsert().add(OWED, in.amount);
  }

  Reply.Done call(Endpoint<Order> handler, String customer, String id) {
    return call(handler, customer, id, 0);
  }

  /** Its note is the customer's address. */
  Reply.Done call(Endpoint<Order> handler, String customer, String id, long amount) {
    return unpick.as("clerk").call(handler, new Order(customer, id, customer + " street", amount));
  }

  Group partition(String service, String key) {
    return unpick.cluster().partitionOf(service, key);
  }

  Inspection inspect() {
    return unpick.cluster().inspector(Viewer.operator("olga"));
  }

  /** Lets time pass, also while some partition is down. */
  void pass(int seconds) {
    unpick.cluster().timeline().runFor(Duration.ofSeconds(seconds));
  }

  long paid(String customer) {
    return unpick.receivers().sent(CHARGE).stream()
        .filter(it -> it.customer.equals(customer))
        .mapToLong(Order::amount)
        .sum();
  }
}
