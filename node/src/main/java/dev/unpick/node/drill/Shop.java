package dev.unpick.node.drill;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.util.List;

/**
 * Two made-up services that use what the SDK offers: look-ups, scans, counters, guards, calls both
 * ways, answers, facts, and an outside effect for each way to compensate.
 */
final class Shop {
  static final String SALES = "sales";
  static final String BOOKS = "books";

  static final Table ITEM = Table.of(BOOKS, "item");
  static final Field<BigDecimal> LIST_PRICE = ITEM.decimal("price");
  static final Table ACCOUNT = Table.of(BOOKS, "account");
  static final Field<Long> OWED = ACCOUNT.counter("owed");
  private static final Table LEDGER = Table.of(BOOKS, "ledger");
  private static final Field<Long> POSTED = LEDGER.integer("cents");

  static final Table ORDER = Table.of(SALES, "order");
  static final Field<String> NOTE = ORDER.text("note");
  private static final Field<String> CUSTOMER = ORDER.text("customer");
  private static final Field<Long> TOTAL = ORDER.integer("total");
  private static final Field<Boolean> HELD = ORDER.flag("held");
  private static final Field<String> TRACKING = ORDER.text("tracking");
  static final Table LINE = Table.scannable(SALES, "line");
  static final Field<BigDecimal> PRICE = LINE.decimal("price");
  private static final Table BASKET = Table.of(SALES, "basket");
  private static final Field<Long> QUOTED = BASKET.integer("cents");

  static final Endpoint<Place> PLACE = new Endpoint<>(SALES, "place", Place.class, "order");
  static final Endpoint<Order> CHECK_OUT = new Endpoint<>(SALES, "checkOut", Order.class, "order");
  static final Endpoint<Order> SHIP = new Endpoint<>(SALES, "ship", Order.class, "order");
  static final Endpoint<Quote> QUOTE = new Endpoint<>(SALES, "quote", Quote.class, "key");
  static final Endpoint<Quote> RENT = new Endpoint<>(BOOKS, "rent", Quote.class, "key");
  private static final Endpoint<Credit> CREDIT =
      new Endpoint<>(SALES, "credit", Credit.class, "order");
  private static final Endpoint<Booked> BOOKED =
      new Endpoint<>(SALES, "booked", Booked.class, "order");
  private static final Endpoint<Bill> BILL = new Endpoint<>(BOOKS, "bill", Bill.class, "customer");
  private static final Endpoint<Bill> POST = new Endpoint<>(BOOKS, "post", Bill.class, "customer");

  static final long CREDIT_LIMIT = 20_000;
  private static final int MAX_LINES = 100;
  private static final String CONNECTOR = "nobody";

  private static final EffectKind<Bill> POSTING =
      EffectKind.into(POST, "posting")
          .reversedBy(bill -> new Bill(bill.customer(), bill.order(), -bill.cents()))
          .sentEvenIfLate();
  private static final EffectKind<Price> MAIL =
      EffectKind.through(CONNECTOR, "mail", Price.class)
          .correctedBy(changes -> new Price(changes.size()))
          .sentEvenIfLate();
  private static final EffectKind<Price> BOOKING =
      EffectKind.through(CONNECTOR, "booking", Price.class).voidable().onResult(BOOKED);

  record Place(String order, String customer, List<BigDecimal> prices) {}

  record Order(String order) {}

  record Quote(String key, String item, long quantity) {}

  record Price(long cents) {}

  record Bill(String customer, String order, long cents) {}

  record Credit(String order, boolean held) {}

  record Booked(String order, String reference) {}

  private Shop() {}

  static List<Service> services() {
    return List.of(
        Service.named(SALES)
            .tables(ORDER, LINE, BASKET)
            .effect(BOOKING)
            .handler(Handler.of(PLACE, 1, Shop::place))
            .handler(Handler.answering(CHECK_OUT, 1, Shop::checkOut))
            .handler(Handler.answering(QUOTE, 1, Shop::quote))
            .handler(Handler.of(SHIP, 1, Shop::ship).fact())
            .handler(Handler.of(CREDIT, 1, Shop::credit).internal())
            .handler(Handler.of(BOOKED, 1, Shop::booked).internal())
            .independent(NOTE, TOTAL)
            .build(),
        Service.named(BOOKS)
            .tables(ITEM, ACCOUNT, LEDGER)
            .effect(POSTING)
            .effect(MAIL)
            .handler(Handler.of(RENT, 1, Shop::rent))
            .handler(Handler.of(BILL, 1, Shop::bill).internal())
            .handler(Handler.of(POST, 1, Shop::post).internal())
            .build());
  }

  private static void place(Context context, Place place) {
    context.row(ORDER, place.order()).insert().set(CUSTOMER, place.customer());
    for (int line = 0; line < place.prices().size(); line++) {
      context.row(LINE, place.order() + "/" + line).insert().set(PRICE, place.prices().get(line));
    }
  }

  private static Price checkOut(Context context, Order input) {
    Row order = context.row(ORDER, input.order());
    long total = 0;
    for (Row line : context.scan(LINE, input.order() + "/", MAX_LINES)) {
      total += cents(line.get(PRICE));
    }
    order.set(TOTAL, total);
    context.call("bill", BILL, new Bill(order.get(CUSTOMER), input.order(), total));
    return new Price(total);
  }

  private static void bill(Context context, Bill bill) {
    Row account = account(context).add(OWED, bill.cents());
    context.effect("posting", POSTING, bill.customer(), bill);
    context.effect("mail", MAIL, bill.customer(), new Price(bill.cents()));
    context.call("credit", CREDIT, new Credit(bill.order(), account.atLeast(OWED, CREDIT_LIMIT)));
  }

  private static void post(Context context, Bill bill) {
    String key = bill.customer() + "/" + context.serial("entries", "entry");
    context.row(LEDGER, key).insert().set(POSTED, bill.cents());
  }

  private static void credit(Context context, Credit credit) {
    Row order = context.row(ORDER, credit.order()).set(HELD, credit.held());
    if (!credit.held()) {
      context.effect("booking", BOOKING, credit.order(), new Price(order.get(TOTAL)));
    }
  }

  private static void booked(Context context, Booked booked) {
    context.row(ORDER, booked.order()).set(TRACKING, booked.reference());
  }

  private static void ship(Context context, Order input) {
    Row order = context.row(ORDER, input.order());
    order.set(NOTE, order.find(HELD).orElse(false) ? "kept" : "shipped");
  }

  private static Price quote(Context context, Quote quote) {
    long cents = price(context, quote);
    context.row(BASKET, quote.key()).insert().set(QUOTED, cents);
    return new Price(cents);
  }

  private static void rent(Context context, Quote quote) {
    account(context).add(OWED, price(context, quote));
  }

  private static long price(Context context, Quote quote) {
    return quote.quantity() * cents(context.lookUp(ITEM, quote.item()).get(LIST_PRICE));
  }

  private static Row account(Context context) {
    Row account = context.row(ACCOUNT, context.key());
    return account.exists() ? account : account.insert();
  }

  private static long cents(BigDecimal price) {
    return price.movePointRight(2).longValue();
  }
}
