package dev.unpick.lab.apps.factory;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Demand for an item is met from its stock. A shortfall is made up in whole lots, which are built
 * from the items in its bill of materials, or else bought.
 */
public final class Factory implements ServiceProvider {
  private static final int MOST_COMPONENTS = 16;

  static final Table ITEM = Table.of("planning", "item");
  static final Field<Long> LOT = ITEM.integer("lot");
  static final Field<String> VENDOR = ITEM.text("vendor");
  static final Field<Long> STOCK = ITEM.counter("stock");
  static final Field<Long> SUPPLIED = ITEM.counter("supplied");
  static final Table COMPONENT = Table.scannable("planning", "component");
  static final Field<Long> EACH = COMPONENT.integer("each");
  static final Table SALE = Table.of("planning", "sale");
  static final Field<Long> SOLD = SALE.integer("units");

  static final Table SUPPLIER = Table.of("purchasing", "supplier");
  static final Field<Long> BOUGHT = SUPPLIER.counter("units");

  public record Sell(String item, String id, long units) {}

  public record Need(String item, long units) {}

  public record Buy(String supplier, String item, long units) {}

  static final Endpoint<Sell> SELL = new Endpoint<>("planning", "sell", Sell.class, "item");
  private static final Endpoint<Need> NEED = new Endpoint<>("planning", "need", Need.class, "item");
  private static final Endpoint<Buy> BUY =
      new Endpoint<>("purchasing", "buy", Buy.class, "supplier");

  private static final EffectKind<Need> PURCHASE =
      EffectKind.through("carrier", "purchase", Need.class)
          .deduplicatedFor(Duration.ofHours(24))
          .reversedBy(it -> new Need(it.item(), -it.units()))
          .sentEvenIfLate();

  private static void sell(Context context, Sell sale) {
    context.row(SALE, sale.item() + "/" + sale.id()).insert().set(SOLD, sale.units());
    need(context, new Need(sale.item(), sale.units()));
  }

  private static void need(Context context, Need need) {
    Row item = context.row(ITEM, need.item());
    if (!item.atLeast(STOCK, need.units())) {
      long lot = item.get(LOT);
      supply(context, item, Math.ceilDiv(need.units() - item.get(STOCK), lot) * lot);
    }
    item.add(STOCK, -need.units());
  }

  private static void supply(Context context, Row item, long units) {
    item.add(STOCK, units).add(SUPPLIED, units);
    if (item.has(VENDOR)) {
      context.call("purchase", BUY, new Buy(item.get(VENDOR), item.key(), units));
      return;
    }
    for (Row line : context.scan(COMPONENT, item.key() + "/", MOST_COMPONENTS)) {
      String component = componentOf(line.key());
      context.call(component, NEED, new Need(component, units * line.get(EACH)));
    }
  }

  private static String componentOf(String line) {
    return line.substring(line.indexOf('/') + 1);
  }

  private static void buy(Context context, Buy buy) {
    context.row(SUPPLIER, buy.supplier()).upsert().add(BOUGHT, buy.units());
    context.effect("order", PURCHASE, buy.supplier(), new Need(buy.item(), buy.units()));
  }

  @Override
  public List<Service> services(Map<String, String> settings) {
    return List.of(
        Service.named("planning")
            .tables(ITEM, COMPONENT, SALE)
            .handler(
                Handler.of(SELL, 1, Factory::sell).writes(SALE, STOCK, SUPPLIED).calls(NEED, BUY))
            .handler(
                Handler.of(NEED, 1, Factory::need)
                    .writes(STOCK, SUPPLIED)
                    .calls(NEED, BUY)
                    .internal())
            .build(),
        Service.named("purchasing")
            .tables(SUPPLIER)
            .handler(Handler.of(BUY, 1, Factory::buy).writes(SUPPLIER).internal())
            .effect(PURCHASE)
            .build());
  }
}
