package dev.unpick.node.local;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;

/** What a {@link Rehearsal} runs. It is loaded as a jar is, and so may use only the SDK. */
public final class RehearsalServices implements ServiceProvider {
  private static final Table ITEM = Table.of("shop", "item");
  private static final Field<BigDecimal> PRICE = ITEM.decimal("price");
  private static final Table LINE = Table.of("shop", "line");
  private static final Field<BigDecimal> AMOUNT = LINE.decimal("amount");
  private static final Field<String> NAME = LINE.text("name");
  private static final Table ACCOUNT = Table.of("books", "account");
  private static final Field<Long> OWED = ACCOUNT.counter("owed");
  private static final Field<Boolean> HELD = ACCOUNT.flag("held");
  static final Endpoint<Order> ORDER = new Endpoint<>("shop", "order", Order.class, "customer");
  private static final Endpoint<Charge> CHARGE =
      new Endpoint<>("books", "charge", Charge.class, "customer");

  record Order(String customer, long line, String item) {}

  record Charge(String customer, long cents) {}

  @Override
  public List<Service> services(Map<String, String> settings) {
    return List.of(
        Service.named("shop")
            .tables(ITEM, LINE)
            .handler(Handler.of(ORDER, 1, RehearsalServices::order))
            .build(),
        Service.named("books")
            .tables(ACCOUNT)
            .handler(Handler.of(CHARGE, 1, RehearsalServices::charge))
            .build());
  }

  private static void order(Context context, Order order) {
    BigDecimal price = context.lookUp(ITEM, order.item()).get(PRICE);
    context
        .row(LINE, order.customer() + "/" + order.line())
        .insert()
        .set(AMOUNT, price)
        .set(NAME, order.item());
    context.call("charge", CHARGE, new Charge(order.customer(), price.unscaledValue().longValue()));
  }

  private static void charge(Context context, Charge charge) {
    Row account = context.row(ACCOUNT, charge.customer());
    if (!account.exists()) {
      account.insert();
    }
    account.add(OWED, charge.cents());
    if (account.atLeast(OWED, 30_000)) {
      account.set(HELD, true);
    }
  }
}
