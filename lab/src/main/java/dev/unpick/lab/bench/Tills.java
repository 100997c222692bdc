package dev.unpick.lab.bench;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Map;

/** Tills that each sell at their own price, and pass every sale on to a shared total. */
public final class Tills implements ServiceProvider {
  static final Table TILLS = Table.of("tills", "tills");
  static final Field<Long> PRICE = TILLS.integer("price");
  static final Field<Long> UNITS = TILLS.counter("units");
  static final Field<Long> TAKINGS = TILLS.counter("takings");
  static final Table TOTALS = Table.of("totals", "totals");
  static final Field<Long> TOTAL = TOTALS.counter("total");
  static final Endpoint<Sale> SELL = new Endpoint<>("tills", "sell", Sale.class, "till");

  private static final Endpoint<Amount> ADD =
      new Endpoint<>("totals", "add", Amount.class, "total");

  public record Sale(String till, long units, String total) {}

  public record Amount(String total, long amount) {}

  private static void sell(Context context, Sale sale) {
    Row till = context.row(TILLS, sale.till());
    long amount = sale.units() * till.get(PRICE);
    till.add(UNITS, sale.units()).add(TAKINGS, amount);
    context.call("total", ADD, new Amount(sale.total(), amount));
  }

  private static void add(Context context, Amount amount) {
    context.row(TOTALS, amount.total()).add(TOTAL, amount.amount());
  }

  @Override
  public List<Service> services(Map<String, String> settings) {
    return List.of(
        Service.named("tills").tables(TILLS).handler(Handler.of(SELL, 1, Tills::sell)).build(),
        Service.named("totals").tables(TOTALS).handler(Handler.of(ADD, 1, Tills::add)).build());
  }
}
