package dev.unpick.lab.apps.example;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.Map;

/** A menu, and tabs that its items are charged to. */
public final class Tabs implements ServiceProvider {
  static final Table MENU = Table.of("tabs", "menu");
  static final Field<Long> PRICE = MENU.integer("price");
  static final Table TAB = Table.of("tabs", "tab");
  static final Field<Long> OWED = TAB.counter("owed");
  static final Field<Long> ITEMS = TAB.counter("items");
  static final Endpoint<Charge> CHARGE = new Endpoint<>("tabs", "charge", Charge.class, "tab");

  public record Charge(String tab, String item) {}

  private static void charge(Context context, Charge charge) {
    long price = context.lookUp(MENU, charge.item()).get(PRICE);
    context.row(TAB, charge.tab()).add(OWED, price).add(ITEMS, 1);
  }

  @Override
  public List<Service> services(Map<String, String> settings) {
    return List.of(
        Service.named("tabs")
            .tables(MENU, TAB)
            .handler(Handler.of(CHARGE, 1, Tabs::charge).writes(OWED, ITEMS))
            .build());
  }
}
