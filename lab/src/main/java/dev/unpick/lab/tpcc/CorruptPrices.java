package dev.unpick.lab.tpcc;

import static dev.unpick.examples.tpcc.Schema.key;

import dev.unpick.examples.tpcc.Schema.Item;
import dev.unpick.examples.tpcc.Schema.OrderLine;
import dev.unpick.examples.tpcc.Tpcc;
import dev.unpick.lab.apps.AppRows;
import dev.unpick.lab.apps.AppScript;
import dev.unpick.lab.apps.BenchApp;
import dev.unpick.lab.load.Task;
import dev.unpick.sdk.RowView;
import dev.unpick.sdk.ServiceProvider;
import java.util.function.Consumer;

/** The agent triples the price of every third item, and the terminals work on. */
public final class CorruptPrices implements BenchApp {
  private static final int WAREHOUSES = 20;
  private static final int ITEMS = 10_000;
  private static final int LEAST_ITEMS = 60;
  private static final int CUSTOMERS = 300;
  private static final int LEAST_CUSTOMERS = 6;
  private static final int TRANSACTIONS_BEFORE = 20_000;
  private static final int TRANSACTIONS_SINCE = 650_000;

  @Override
  public ServiceProvider services() {
    return new Tpcc();
  }

  @Override
  public void write(AppScript script) {
    int items = Math.clamp(script.scaled(ITEMS), LEAST_ITEMS, ITEMS);
    int customers = Math.clamp(script.scaled(CUSTOMERS), LEAST_CUSTOMERS, CUSTOMERS);
    var busy = new Warehouses(1, WAREHOUSES, items, customers);
    // These stock nothing, so they only take payments, and no damage reaches them.
    var spared = new Warehouses(1 + WAREHOUSES, WAREHOUSES, 0, customers);
    busy.load(script::step);
    spared.load(script::step);
    AppScript.Requests mix = (_, random) -> busy.transaction(AppScript.user(random), random);
    script.step(script.scaled(TRANSACTIONS_BEFORE), mix);
    script.agentGoesWrong();
    script.step(items / 3, (n, _) -> triple(3 * n + 1));
    script.step(script.scaled(TRANSACTIONS_SINCE), mix);
    script.liveOnDamage(0.02, mix);
    script.liveElsewhere(0.05, (_, random) -> spared.payment(AppScript.user(random), random));
  }

  @Override
  public void check(AppRows rows, Consumer<String> broken) {
    new Conditions(rows, broken).check();
    for (RowView line : rows.all(OrderLine.TABLE).values()) {
      long price = Warehouses.price(line.get(OrderLine.ITEM));
      if (line.get(OrderLine.AMOUNT) != price * line.get(OrderLine.QUANTITY)) {
        broken.accept("The line " + line.key() + " has a wrong price");
      }
    }
  }

  private static Task triple(long item) {
    return Task.set(AppScript.AGENT, Item.PRICE, key(item), 3 * Warehouses.price(item));
  }
}
