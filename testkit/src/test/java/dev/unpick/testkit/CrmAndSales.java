package dev.unpick.testkit;

import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.unpick.core.Settings;
import dev.unpick.model.Catalog;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.util.Map;

/** Sales look customers up, and call their service. The post has nothing to do with either. */
final class CrmAndSales {
  record In(String key, long number) {}

  static final Table CUSTOMERS = Table.of("crm", "customers");
  static final Field<Long> PHONE = CUSTOMERS.integer("phone");
  static final Field<Long> CREDIT = CUSTOMERS.integer("credit");
  static final Field<Long> CASH = CUSTOMERS.counter("cash");
  static final Table CARDS = Table.of("crm", "cards");
  static final Field<Long> NUMBER = CARDS.integer("number");
  static final Table TERMS = Table.of("sales", "terms");
  static final Field<Long> DAYS = TERMS.integer("days");
  static final Endpoint<In> CREATE = new Endpoint<>("crm", "create", In.class, "key");
  static final Endpoint<In> WITHDRAW = new Endpoint<>("crm", "withdraw", In.class, "key");
  static final Endpoint<In> SET_PHONE = new Endpoint<>("crm", "setPhone", In.class, "key");
  static final Endpoint<In> QUOTE = new Endpoint<>("crm", "quote", In.class, "key");
  static final Endpoint<In> SELL = new Endpoint<>("sales", "sell", In.class, "key");
  static final Endpoint<In> COLLECT = new Endpoint<>("sales", "collect", In.class, "key");
  static final int SALES = 2;
  static final int POST = 3;

  private CrmAndSales() {}

  static TestCluster withCalls() {
    return withTerms(
        new Catalog().add(crm(), 1).add(sales(), 1).add(Service.named("post").build(), 1));
  }

  /** Sales then cannot call, so their outage holds only what has read them. */
  static TestCluster withoutCalls() {
    Service sales = Service.named("sales").tables(TERMS).build();
    return withTerms(new Catalog().add(crm(), 1).add(sales, 1));
  }

  static void assertWaits(Runnable request) {
    assertThatExceptionOfType(RefusedException.class)
        .isThrownBy(request::run)
        .withMessageContaining("UNDER_REPAIR");
  }

  private static TestCluster withTerms(Catalog catalog) {
    var unpick = TestCluster.of(catalog, Settings.defaults("test"));
    unpick.as("ann").insert(TERMS, "usual", Map.of("days", 30));
    return unpick;
  }

  private static Service crm() {
    return Service.named("crm")
        .tables(CUSTOMERS, CARDS)
        .handler(
            Handler.of(CREATE, 1, (it, _) -> customer(it).insert().set(CREDIT, 30L))
                .writes(CUSTOMERS))
        .handler(Handler.of(WITHDRAW, 1, CrmAndSales::withdraw).writes(CASH))
        .handler(Handler.of(SET_PHONE, 1, CrmAndSales::setPhone).writes(CUSTOMERS))
        .handler(Handler.of(QUOTE, 1, CrmAndSales::quote).writes(PHONE))
        .build();
  }

  private static Service sales() {
    return Service.named("sales")
        .tables(TERMS)
        .handler(Handler.of(SELL, 1, CrmAndSales::sell).calls(CREATE))
        .handler(Handler.of(COLLECT, 1, CrmAndSales::collect).calls(WITHDRAW))
        .build();
  }

  static Row customer(Context context) {
    return context.row(CUSTOMERS, context.key());
  }

  private static void withdraw(Context context, In in) {
    if (!customer(context).atLeast(CASH, in.number)) {
      throw new Rejection("Not enough cash");
    }
    customer(context).add(CASH, -in.number);
  }

  private static void setPhone(Context context, In in) {
    if (!customer(context).exists()) {
      customer(context).insert().set(CREDIT, context.lookUp(TERMS, "usual").get(DAYS));
    }
    customer(context).set(PHONE, in.number);
  }

  private static void quote(Context context, In in) {
    if (in.number == 0 || customer(context).get(CREDIT) < in.number) {
      customer(context).set(PHONE, context.lookUp(TERMS, "usual").get(DAYS));
    }
  }

  private static void sell(Context context, In in) {
    if (!context.lookUp(CUSTOMERS, in.key).exists()) {
      context.call("create", CREATE, in);
    }
  }

  private static void collect(Context context, In in) {
    if (context.lookUp(CUSTOMERS, in.key).get(CASH) >= in.number) {
      context.call("debit", WITHDRAW, in);
    }
  }
}
