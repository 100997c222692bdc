package shop;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** An order copies its customer's key and note to rows, a counter, a call and a mail. */
public final class Shop implements ServiceProvider {
  public record Order(String customer, String id, String note) {}

  static final Table PRICES = Table.of("shop", "prices");
  static final Field<Long> PRICE = PRICES.integer("price");
  static final Table TABS = Table.of("shop", "tabs");
  static final Field<Long> OWED = TABS.counter("owed");
  static final Table ORDERS = Table.scannable("shop", "orders");
  static final Field<String> NOTE = ORDERS.text("note");
  static final Table BILLS = Table.of("billing", "bills");
  static final Field<String> ITEM = BILLS.text("item");
  static final Endpoint<Order> ORDER = new Endpoint<>("shop", "order", Order.class, "customer");
  static final Endpoint<Order> BILL = new Endpoint<>("billing", "bill", Order.class, "customer");
  static final EffectKind<Order> MAIL =
      EffectKind.through("post", "mail", Order.class)
          .voidable()
          .deduplicatedFor(Duration.ofDays(30));

  private static void order(Context context, Order in) {
    long price = context.lookUp(PRICES, "tea").get(PRICE);
    var priced = new Order(in.customer, in.id, in.note + " at " + price);
    context.row(TABS, in.customer).upsert().add(OWED, price);
    context.row(ORDERS, in.customer + "/" + in.id).upsert().set(NOTE, priced.note);
    context.call("bill", BILL, priced);
    context.effect("mail", MAIL, in.customer + "/" + in.id, priced);
  }

  private static void bill(Context context, Order in) {
    context.row(BILLS, in.customer).upsert().set(ITEM, in.note);
  }

  @Override
  public List<Service> services(Map<String, String> settings) {
    return List.of(
        Service.named("shop")
            .tables(PRICES, TABS, ORDERS)
            .effect(MAIL)
            .handler(Handler.of(ORDER, 1, Shop::order))
            .build(),
        Service.named("billing").tables(BILLS).handler(Handler.of(BILL, 1, Shop::bill)).build());
  }
}
