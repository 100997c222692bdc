package dev.unpick.lab.apps.example;

import dev.unpick.lab.apps.AppRows;
import dev.unpick.lab.apps.AppScript;
import dev.unpick.lab.apps.BenchApp;
import dev.unpick.lab.load.Skew;
import dev.unpick.lab.load.Task;
import dev.unpick.sdk.RowView;
import dev.unpick.sdk.ServiceProvider;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Everything costs the same, until the agent raises the price of tea. */
public final class App implements BenchApp {
  private static final long PRICE = 250;
  private static final int TABS = 1000;
  private static final List<String> ITEMS = List.of("tea", "bun");

  @Override
  public ServiceProvider services() {
    return new Tabs();
  }

  @Override
  public void write(AppScript script) {
    script.step(
        ITEMS.size(),
        (n, _) -> Task.insert("cook", Tabs.MENU, ITEMS.get((int) n), Map.of("price", PRICE)));
    script.step(TABS, (n, _) -> Task.insert("waiter", Tabs.TAB, "tea-" + n, Map.of()));
    script.step(TABS, (n, _) -> Task.insert("waiter", Tabs.TAB, "bun-" + n, Map.of()));
    script.agentGoesWrong();
    script.step(1, (_, _) -> Task.set(AppScript.AGENT, Tabs.PRICE, "tea", 100 * PRICE));
    script.step(script.scaled(100_000), (_, random) -> charge("tea", random));
    script.liveOnDamage(0.01, (_, random) -> charge("tea", random));
    script.liveElsewhere(0.05, (_, random) -> charge("bun", random));
  }

  private static Task charge(String item, SplittableRandom random) {
    var charge = new Tabs.Charge(item + "-" + Skew.pick(random, TABS), item);
    return Task.invoke(AppScript.user(random), Tabs.CHARGE, charge);
  }

  @Override
  public void check(AppRows rows, Consumer<String> broken) {
    for (RowView tab : rows.all(Tabs.TAB).values()) {
      if (tab.get(Tabs.OWED) != PRICE * tab.get(Tabs.ITEMS)) {
        broken.accept(tab.key() + " owes " + tab.get(Tabs.OWED));
      }
    }
  }
}
