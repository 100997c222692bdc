package dev.unpick.lab.scenario;

import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;

/** The rows that the scenarios' agents damage. */
final class Shop {
  static final Table PRODUCTS = Table.of("shop", "products");
  static final Field<Long> PRICE = PRODUCTS.integer("price");
  static final Field<Long> STOCK = PRODUCTS.counter("stock");
  static final Field<String> NOTE = PRODUCTS.text("note");
  static final Field<Long> MODIFIED = PRODUCTS.integer("modified");
  static final Field<Long> TAKINGS = PRODUCTS.counter("takings");

  static final Table LINES = Table.of("shop", "lines");
  static final Field<Long> QUANTITY = LINES.integer("quantity");
  static final Field<String> INSTRUCTIONS = LINES.text("instructions");

  static final Table SLOTS = Table.of("shop", "slots");
  static final Field<Long> BOOKING = SLOTS.integer("booking");

  static final Table ODDITIES = Table.of("shop", "oddities");
  static final Field<String> DOCUMENT = ODDITIES.text("document");
  static final Field<BigDecimal> RATE = ODDITIES.decimal("rate");
  static final Field<byte[]> RAW = ODDITIES.bytes("raw");
  static final Field<String> NOTHING = ODDITIES.text("nothing");
  static final Field<String> NEVER_SET = ODDITIES.text("neverSet");

  record Amount(String key, long amount) {}

  record Text(String key, String text) {}

  static final Endpoint<Amount> TAKE = new Endpoint<>("shop", "take", Amount.class, "key");
  static final Endpoint<Amount> SELL = new Endpoint<>("shop", "sell", Amount.class, "key");
  static final Endpoint<Amount> ORDER_TAKE =
      new Endpoint<>("shop", "orderTake", Amount.class, "key");
  static final Endpoint<Amount> ORDER_SALE =
      new Endpoint<>("shop", "orderSale", Amount.class, "key");
  static final Endpoint<Amount> REPRICE = new Endpoint<>("shop", "reprice", Amount.class, "key");
  static final Endpoint<Text> ANNOTATE = new Endpoint<>("shop", "annotate", Text.class, "key");
  static final Endpoint<Amount> BOOK = new Endpoint<>("shop", "book", Amount.class, "key");
  static final Endpoint<Office.Order> RELAY =
      new Endpoint<>("shop", "relay", Office.Order.class, "product");

  private Shop() {}

  static Service service() {
    return Service.named("shop")
        .tables(PRODUCTS, LINES, SLOTS, ODDITIES)
        .handler(
            Handler.of(
                TAKE, 1, (context, in) -> context.row(PRODUCTS, in.key).add(STOCK, -in.amount)))
        .handler(
            Handler.of(
                REPRICE,
                1,
                (context, in) ->
                    context
                        .row(PRODUCTS, in.key)
                        .set(PRICE, in.amount)
                        .set(MODIFIED, context.now().toEpochMilli())))
        .handler(
            Handler.of(
                ANNOTATE,
                1,
                (context, in) ->
                    context
                        .row(PRODUCTS, in.key)
                        .set(NOTE, in.text)
                        .set(MODIFIED, context.now().toEpochMilli())))
        .handler(
            Handler.of(SELL, 1, (context, in) -> sell(context.row(PRODUCTS, in.key), in.amount)))
        .handler(Handler.of(ORDER_TAKE, 1, (context, in) -> context.call("take", TAKE, in)))
        .handler(Handler.of(ORDER_SALE, 1, (context, in) -> context.call("sell", SELL, in)))
        .handler(Handler.of(BOOK, 1, (context, in) -> book(context.row(SLOTS, in.key), in.amount)))
        .handler(Handler.of(RELAY, 1, (context, in) -> context.call("order", Office.ORDER, in)))
        .build();
  }

  private static void sell(Row product, long amount) {
    if (!product.atLeast(STOCK, amount)) {
      throw new Rejection("Out of stock");
    }
    product.add(STOCK, -amount).add(TAKINGS, amount * product.get(PRICE));
  }

  private static void book(Row slot, long booking) {
    if (slot.exists()) {
      throw new Rejection(
          "One booking a slot: booking %d cannot have %s, which booking %d holds"
              .formatted(booking, slot.key(), slot.get(BOOKING)));
    }
    slot.insert().set(BOOKING, booking);
  }
}
