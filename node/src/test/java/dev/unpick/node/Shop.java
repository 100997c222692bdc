package dev.unpick.node;

import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Two small services for the API's tests. */
final class Shop {
  static final Table ITEMS = Table.of("shop", "items");
  static final Field<BigDecimal> PRICE = ITEMS.decimal("price");
  static final Field<String> NOTE = ITEMS.text("note");
  static final Field<Long> SOLD = ITEMS.counter("sold");
  static final Table QUOTES = Table.of("sales", "quotes");
  static final Field<BigDecimal> AMOUNT = QUOTES.decimal("amount");

  record Sell(String item, long count, @Nullable List<String> tags) {}

  record Quote(long id, String item) {}

  static final Endpoint<Sell> SELL = new Endpoint<>("shop", "sell", Sell.class, "item");
  static final Endpoint<Sell> AUDIT = new Endpoint<>("shop", "audit", Sell.class, "item");
  static final Endpoint<Quote> QUOTE = new Endpoint<>("sales", "quote", Quote.class, "id");

  static final List<Service> SERVICES =
      List.of(
          Service.named("shop")
              .tables(ITEMS)
              .handler(
                  Handler.of(
                          SELL,
                          1,
                          (context, input) -> {
                            if (input.count() < 1) {
                              throw new Rejection("Sell one or more");
                            }
                            Row item = context.row(ITEMS, input.item());
                            (item.exists() ? item : item.insert()).add(SOLD, input.count());
                          })
                      .described("Counts a sale."))
              .handler(Handler.of(AUDIT, 1, (_, _) -> {}).internal())
              .build(),
          Service.named("sales")
              .tables(QUOTES)
              .handler(
                  Handler.answering(
                      QUOTE,
                      1,
                      (context, input) -> {
                        BigDecimal price = context.lookUp(ITEMS, input.item()).get(PRICE);
                        context.row(QUOTES, context.key()).insert().set(AMOUNT, price);
                        return price;
                      }))
              .build());

  private Shop() {}
}
