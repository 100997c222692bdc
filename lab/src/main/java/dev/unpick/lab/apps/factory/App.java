package dev.unpick.lab.apps.factory;

import dev.unpick.lab.apps.AppRows;
import dev.unpick.lab.apps.AppScript;
import dev.unpick.lab.apps.BenchApp;
import dev.unpick.lab.load.Skew;
import dev.unpick.lab.load.Task;
import dev.unpick.sdk.RowView;
import dev.unpick.sdk.ServiceProvider;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * An engineering agent doubles one line in the bill of materials of each product of one plant. Lots
 * of assemblies and parts, which many products share, are then built and bought too soon.
 */
public final class App implements BenchApp {
  private static final int SUPPLIERS = 40;

  private final Map<String, Map<String, Object>> items = new HashMap<>();
  private final List<Line> lines = new ArrayList<>();

  /** A line of a bill of materials, as it should be. */
  private record Line(String item, String component, long each) {
    String key() {
      return item + "/" + component;
    }
  }

  @Override
  public ServiceProvider services() {
    return new Factory();
  }

  @Override
  public void write(AppScript script) {
    List<String> north = plant("north", script);
    List<String> south = plant("south", script);
    List<String> keys = items.keySet().stream().sorted().toList();
    script.step(keys.size(), (n, _) -> stock(keys.get((int) n)));
    script.step(lines.size(), (n, _) -> design(lines.get((int) n)));
    script.step(script.scaled(10_000), sales("early", north));

    script.agentGoesWrong();
    var firstLines = new HashMap<String, Line>();
    lines.forEach(line -> firstLines.putIfAbsent(line.item(), line));
    List<Line> doubled = north.stream().map(firstLines::get).toList();
    script.step(doubled.size(), (n, _) -> spoil(doubled.get((int) n)));
    script.step(script.scaled(60_000), sales("late", north));

    script.liveOnDamage(0.012, sales("live", north));
    script.liveElsewhere(0.02, sales("live", south));
  }

  /** Returns the plant's products, which are built to order. */
  private List<String> plant(String name, AppScript script) {
    List<String> parts = names(name + "-part", 8 + script.scaled(1000));
    List<String> assemblies = names(name + "-assembly", 8 + script.scaled(1500));
    List<String> products = names(name + "-product", script.scaled(3000));
    var random = new SplittableRandom(name.hashCode());
    for (String part : parts) {
      items.put(part, Map.of("lot", 2000, "vendor", name + "-s" + Skew.pick(random, SUPPLIERS)));
    }
    assemblies.forEach(it -> define(it, 25, 4, parts, random));
    products.forEach(it -> define(it, 1, 3, assemblies, random));
    return products;
  }

  private static List<String> names(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(n -> prefix + n).toList();
  }

  private void define(String item, int lot, int count, List<String> from, SplittableRandom random) {
    items.put(item, Map.of("lot", lot));
    var components = new TreeSet<String>();
    while (components.size() < count) {
      components.add(from.get(Skew.pick(random, from.size())));
    }
    components.forEach(it -> lines.add(new Line(item, it, random.nextInt(1, 4))));
  }

  private Task stock(String item) {
    return Task.insert("engineer", Factory.ITEM, item, items.getOrDefault(item, Map.of()));
  }

  private static Task design(Line line) {
    return Task.insert("engineer", Factory.COMPONENT, line.key(), Map.of("each", line.each()));
  }

  private static Task spoil(Line line) {
    return Task.set(AppScript.AGENT, Factory.EACH, line.key(), 2 * line.each());
  }

  private static AppScript.Requests sales(String period, List<String> products) {
    return (n, random) -> {
      String product = products.get(Skew.pick(random, products.size()));
      var sale = new Factory.Sell(product, period + n, random.nextInt(1, 6));
      return Task.invoke(AppScript.user(random), Factory.SELL, sale);
    };
  }

  /** Each item was supplied in just enough lots for its sales, and for what was built from it. */
  @Override
  public void check(AppRows rows, Consumer<String> broken) {
    var demand = new HashMap<String, Long>();
    for (Line line : lines) {
      long built = rows.row(Factory.ITEM, line.item()).get(Factory.SUPPLIED);
      demand.merge(line.component(), built * line.each(), Long::sum);
    }
    var unordered = new HashMap<String, Long>();
    for (RowView item : rows.all(Factory.ITEM).values()) {
      long needed = demand.getOrDefault(item.key(), 0L);
      for (RowView sale : rows.under(Factory.SALE, item.key()).values()) {
        needed += sale.get(Factory.SOLD);
      }
      long supplied = item.get(Factory.SUPPLIED);
      long stock = item.get(Factory.STOCK);
      long lot = item.get(Factory.LOT);
      if (supplied != Math.ceilDiv(needed, lot) * lot || stock != supplied - needed) {
        broken.accept(item.key() + " needed " + needed + ", got " + supplied + " and has " + stock);
      }
      item.find(Factory.VENDOR).ifPresent(it -> unordered.merge(it, supplied, Long::sum));
    }
    rows.all(Factory.SUPPLIER)
        .forEach((key, row) -> unordered.merge(key, -row.get(Factory.BOUGHT), Long::sum));
    unordered.forEach(
        (supplier, units) -> {
          if (units != 0) {
            broken.accept(supplier + " has supplied " + units + " units more than were bought");
          }
        });
  }
}
