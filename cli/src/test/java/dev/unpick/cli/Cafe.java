package dev.unpick.cli;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Table;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The service that the commands are tried on. */
public final class Cafe implements ServiceProvider {
  /** A system property, which a handler sets in the process that verifies it. */
  static final String REPLAYED_HERE = "cafe.replayed";

  private static final Table MENU = Table.of("cafe", "menu");
  private static final Field<Long> PRICE = MENU.integer("price");
  private static final Table TAB = Table.of("cafe", "tab");
  private static final Field<Long> OWED = TAB.counter("owed");
  private static final Table STOCK = Table.of("cafe", "stock");
  private static final Table STOCK_COPY = Table.of("cafe", "copy");
  private static final Table SCROLL = Table.of("cafe", "scroll");

  static {
    TAB.text("note");
    for (Table table : List.of(STOCK, STOCK_COPY)) {
      table.text("name");
      table.decimal("cost");
    }
    SCROLL.text("front");
    SCROLL.text("back");
    SCROLL.decimal("length");
  }

  public record Order(String customer, String item) {}

  public record Tip(String jar, long cents) {}

  private static final Endpoint<Tip> DROP = new Endpoint<>("cafe", "drop", Tip.class, "jar");
  private static final EffectKind<Tip> TIP_IN_JAR =
      EffectKind.into(DROP, "tip").reversedBy(tip -> new Tip(tip.jar(), -tip.cents()));

  @Override
  public List<Service> services(Map<String, String> settings) {
    if (settings.containsKey("rates")) {
      try (var _ = Files.list(Path.of(settings.get("menus")))) {
        Files.readString(Path.of(settings.get("rates")));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    if (settings.containsKey("warehouse")) {
      return List.of(Warehouse.SERVICE);
    }
    return List.of(
        Service.named("cafe")
            .tables(MENU, TAB, STOCK, STOCK_COPY, SCROLL)
            .handler(
                Handler.of(
                    new Endpoint<>("cafe", "order", Order.class, "customer"), 1, Cafe::order))
            .effect(TIP_IN_JAR)
            .handler(
                Handler.of(
                    new Endpoint<>("cafe", "tip", Tip.class, "jar"),
                    1,
                    (context, tip) -> context.effect("tip", TIP_IN_JAR, tip.jar(), tip)))
            .handler(Handler.of(DROP, 1, Cafe::drop).internal())
            .build());
  }

  private static void drop(Context context, Tip tip) {
    if (tip.cents() < 0) {
      throw new Rejection("Nothing leaves the jar " + context.key());
    }
  }

  /** It charges by tens, and so loops for ever on any other price. */
  private static void order(Context context, Order order) {
    if (Thread.currentThread().getName().startsWith("verify")) {
      System.setProperty(REPLAYED_HERE, "true");
      if (!Locale.getDefault().equals(Locale.US)) {
        throw new Rejection("Nodes have another locale");
      }
    }
    long price = context.lookUp(MENU, order.item()).get(PRICE);
    long charged = 0;
    while (charged != price) {
      charged += 10;
    }
    Row tab = context.row(TAB, order.customer());
    (tab.exists() ? tab : tab.insert()).add(OWED, charged);
  }
}
