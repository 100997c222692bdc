package dev.unpick.testkit;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;

/** Each sale is noted in the till, and by a call in the ledger. The two lists should be equal. */
final class TillAndLedger {
  private static final Table TABS = Table.of("till", "tabs");
  private static final Field<String> SOLD = TABS.text("sold");
  private static final Table ACCOUNTS = Table.of("ledger", "accounts");
  private static final Field<String> POSTED = ACCOUNTS.text("posted");

  record Sale(String customer, String item) {}

  static final Endpoint<Sale> SELL = new Endpoint<>("till", "sell", Sale.class, "customer");
  static final Endpoint<Sale> BILL = new Endpoint<>("till", "bill", Sale.class, "customer");
  private static final Endpoint<Sale> POST =
      new Endpoint<>("ledger", "post", Sale.class, "customer");

  private static final Endpoint<Sale> POST_SPECIAL =
      new Endpoint<>("ledger", "post-special", Sale.class, "customer");

  /** Made for each posting of a capital letter. */
  static final EffectKind<Sale> PAYMENT =
      EffectKind.through("bank", "payment", Sale.class)
          .voidable()
          .deduplicatedFor(Duration.ofDays(1));

  static final EffectKind<Sale> TIP =
      EffectKind.through("bank", "tip", Sale.class).voidable().deduplicatedFor(Duration.ofDays(1));

  private static final Table MENU = Table.of("till", "menu");
  private static final Field<String> SPECIAL = MENU.text("special");

  final TestCluster unpick =
      TestCluster.of(
          new Catalog()
              .add(
                  Service.named("till")
                      .tables(TABS, MENU)
                      .handler(Handler.of(SELL, 1, TillAndLedger::sell))
                      .handler(Handler.of(BILL, 1, TillAndLedger::bill))
                      .effect(TIP)
                      .handler(
                          Handler.of(
                              new Endpoint<>("till", "tip", Sale.class, "customer"),
                              1,
                              (it, sale) -> it.effect("tip", TIP, sale.item, sale)))
                      .build(),
                  1)
              .add(
                  Service.named("ledger")
                      .tables(ACCOUNTS)
                      .effect(PAYMENT)
                      .handler(Handler.of(POST, 1, TillAndLedger::post).internal())
                      .handler(Handler.of(POST_SPECIAL, 1, TillAndLedger::postSpecial))
                      .build(),
                  1),
          Settings.defaults("test"));
  final Group coordinator = unpick.cluster().coordinator();
  final Group till = unpick.cluster().group(1);
  final Group ledger = unpick.cluster().group(2);

  /** The item {@code *} stands for the special of the day. */
  private static void sell(Context context, Sale order) {
    Sale sale =
        order.item.equals("*")
            ? new Sale(order.customer, context.lookUp(MENU, "today").get(SPECIAL))
            : order;
    append(context.row(TABS, sale.customer), SOLD, sale.item);
    context.call("post", POST, sale);
  }

  private static void bill(Context context, Sale sale) {
    append(context.row(TABS, sale.customer), SOLD, "#" + context.serial("bills", "bill"));
  }

  private static void post(Context context, Sale sale) {
    append(context.row(ACCOUNTS, sale.customer), POSTED, sale.item);
    if (Character.isUpperCase(sale.item.charAt(0))) {
      context.effect("pay", PAYMENT, sale.item, sale);
    }
  }

  private static void postSpecial(Context context, Sale sale) {
    post(context, new Sale(sale.customer, context.lookUp(MENU, "today").get(SPECIAL)));
  }

  private static void append(Row row, Field<String> list, String item) {
    if (row.exists()) {
      row.set(list, row.get(list) + item);
    } else {
      row.insert().set(list, item);
    }
  }

  void setSpecial(String principal, String item) {
    unpick.as(principal).upsert(MENU, "today", Map.of("special", item));
  }

  /** The ledger looks the special up itself, and the till notes nothing. */
  void postSpecial(String principal) {
    unpick.as(principal).call(POST_SPECIAL, new Sale("ann", ""));
  }

  /** One sale to Ann for each letter. */
  void sell(String principal, String items) {
    sell(principal, "ann", items);
  }

  void sell(String principal, String customer, String items) {
    items
        .chars()
        .forEach(item -> unpick.as(principal).call(SELL, new Sale(customer, "" + (char) item)));
  }

  String sold() {
    return Objects.requireNonNullElse(unpick.get(SOLD, "ann"), "");
  }

  String posted() {
    return posted("ann");
  }

  String posted(String customer) {
    return Objects.requireNonNullElse(unpick.get(POSTED, customer), "");
  }
}
