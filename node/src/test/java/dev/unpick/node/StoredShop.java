package dev.unpick.node;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;

/** The services that the checked-in data folders were written with. Only ever add to them. */
final class StoredShop {
  static final Table ITEMS = Table.of("shop", "items");
  static final Field<String> NAME = ITEMS.text("name");
  static final Field<Long> GRAMS = ITEMS.integer("grams");
  static final Field<BigDecimal> PRICE = ITEMS.decimal("price");
  static final Field<Boolean> VEGAN = ITEMS.flag("vegan");
  static final Field<byte[]> ICON = ITEMS.bytes("icon");
  static final Field<Long> STOCK = ITEMS.counter("stock");

  static final Table ACCOUNTS = Table.of("shop", "accounts");
  static final Field<Long> OWED = ACCOUNTS.counter("owed");
  static final Field<Long> STATED = ACCOUNTS.integer("stated");

  static final Table LINES = Table.scannable("shop", "lines");
  static final Field<Long> CENTS = LINES.integer("cents");

  static final Table ORDERS = Table.of("sales", "orders");
  static final Field<Long> NUMBER = ORDERS.integer("number");
  static final Field<BigDecimal> AMOUNT = ORDERS.decimal("amount");
  static final Field<String> TOKEN = ORDERS.text("token");
  static final Field<String> LABEL = ORDERS.text("label");
  static final Field<String> NOTE = ORDERS.text("note");

  static final Table RAFFLES = Table.of("shop", "raffles");
  static final Field<Boolean> OPEN = RAFFLES.flag("open");
  static final Field<Long> DRAWN = RAFFLES.counter("drawn");
  static final Field<Long> TICKET_SUM = RAFFLES.counter("ticketSum");

  record Order(String id, String customer, String item) {}

  record Charge(String customer, String order, long cents) {}

  record Take(String item, long count) {}

  record State(String customer) {}

  record Draw(String raffle, int tickets) {}

  record Booking(long cents) {}

  record Booked(String id, String label) {}

  static final Endpoint<Order> ORDER = new Endpoint<>("sales", "order", Order.class, "id");
  static final Endpoint<Booked> BOOKED = new Endpoint<>("sales", "booked", Booked.class, "id");
  static final Endpoint<Charge> CHARGE = new Endpoint<>("shop", "charge", Charge.class, "customer");
  static final Endpoint<Take> TAKE = new Endpoint<>("shop", "take", Take.class, "item");
  static final Endpoint<State> STATE = new Endpoint<>("shop", "state", State.class, "customer");
  static final Endpoint<Draw> DRAW = new Endpoint<>("shop", "draw", Draw.class, "raffle");

  /** Nothing may depend on how long ago a folder was written. */
  static final Duration CENTURY = Duration.ofDays(36_500);

  static final EffectKind<Booking> BOOKING =
      EffectKind.through("carrier", "label", Booking.class)
          .voidable()
          .deduplicatedFor(CENTURY)
          .sentEvenIfLate()
          .onResult(BOOKED);

  static final List<Service> SERVICES = List.of(shop().build(), sales());

  private StoredShop() {}

  static Service.Builder shop() {
    return Service.named("shop")
        .tables(ITEMS, ACCOUNTS, LINES, RAFFLES)
        .handler(Handler.of(CHARGE, 1, StoredShop::charge).internal())
        .handler(Handler.of(TAKE, 1, StoredShop::take))
        .handler(Handler.of(STATE, 1, StoredShop::state))
        .handler(Handler.of(DRAW, 1, StoredShop::draw));
  }

  static Service sales() {
    return Service.named("sales")
        .tables(ORDERS)
        .handler(Handler.answering(ORDER, 1, StoredShop::order))
        .handler(Handler.of(BOOKED, 1, StoredShop::booked).internal())
        .effect(BOOKING)
        .build();
  }

  private static BigDecimal order(Context context, Order order) {
    BigDecimal price = context.lookUp(ITEMS, order.item()).get(PRICE);
    long cents = price.movePointRight(2).longValueExact();
    context
        .row(ORDERS, order.id())
        .insert()
        .set(NUMBER, context.serial("orders", "number"))
        .set(AMOUNT, price)
        .set(TOKEN, context.id("token").toString());
    context.call("charge", CHARGE, new Charge(order.customer(), order.id(), cents));
    context.effect("label", BOOKING, order.id(), new Booking(cents));
    return price;
  }

  private static void booked(Context context, Booked booked) {
    context.row(ORDERS, booked.id()).set(LABEL, booked.label());
  }

  private static void charge(Context context, Charge charge) {
    context.row(LINES, context.key() + "/" + charge.order()).insert().set(CENTS, charge.cents());
    context.row(ACCOUNTS, context.key()).add(OWED, charge.cents());
  }

  private static void take(Context context, Take take) {
    Row item = context.row(ITEMS, take.item());
    if (!item.atLeast(STOCK, take.count())) {
      throw new Rejection("Too few in stock");
    }
    item.add(STOCK, -take.count());
  }

  private static void state(Context context, State state) {
    List<Row> lines = context.scan(LINES, state.customer() + "/", 100);
    context
        .row(ACCOUNTS, state.customer())
        .set(STATED, lines.stream().mapToLong(line -> line.get(CENTS)).sum());
  }

  private static void draw(Context context, Draw draw) {
    Row raffle = context.row(RAFFLES, draw.raffle());
    if (raffle.get(OPEN)) {
      raffle.add(DRAWN, 1).add(TICKET_SUM, context.serial("tickets", "ticket"));
      if (draw.tickets() > 1) {
        context.call("next", DRAW, new Draw(draw.raffle(), draw.tickets() - 1));
      }
    }
  }
}
