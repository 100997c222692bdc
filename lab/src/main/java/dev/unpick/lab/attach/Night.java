package dev.unpick.lab.attach;

import static java.util.stream.Collectors.joining;

import dev.unpick.postgres.Sql;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * An agent triples some catalogue prices and the lines of old orders, and deletes some lines.
 * Meanwhile customers order, clerks edit, and every order is billed.
 */
public final class Night {
  public static final String AGENT = "pricing-agent";

  private static final int MOST_PRICES_TRIPLED = 40;

  /** Runs one transaction in somebody's name. */
  public interface Till {
    void run(String principal, String sql) throws SQLException;
  }

  private final List<ShopSql.Order> orders;
  private final Random random;
  private final Map<String, Integer> prices = new LinkedHashMap<>();
  private final List<String> tripled;
  private final AtomicInteger lateOrders = new AtomicInteger();

  public Night(List<ShopSql.Order> orders, long seed) {
    this.orders = orders;
    random = new Random(seed);
    orders.forEach(order -> order.lines().forEach(it -> prices.putIfAbsent(it.sku(), it.pence())));
    var skus = new ArrayList<>(prices.keySet());
    Collections.shuffle(skus, random);
    tripled = skus.subList(0, Math.clamp(skus.size() / 4, 2, MOST_PRICES_TRIPLED));
  }

  /** Made-up orders, of which a few items are in most. */
  public static List<ShopSql.Order> someOrders(int count, long seed) {
    var random = new Random(seed);
    var orders = new ArrayList<ShopSql.Order>();
    for (int id = 0; id < count; id++) {
      var lines = new ArrayList<ShopSql.Line>();
      for (int left = 1 + random.nextInt(6); left > 0; left--) {
        int item = random.nextInt(1 + random.nextInt(30));
        lines.add(new ShopSql.Line("item-" + item, 1 + random.nextInt(9), 100 + 7 * item));
      }
      orders.add(new ShopSql.Order("o" + id, "c" + random.nextInt(1 + count * 3 / 4), lines));
    }
    return orders;
  }

  /** What there is before anything is recorded: the catalogue, and half of the orders. */
  public List<String> before() {
    String catalogue =
        prices.entrySet().stream()
            .map(it -> "(%s, %d, 1000000)".formatted(Sql.literal(it.getKey()), it.getValue()))
            .collect(joining(", ", "insert into items values ", ";"));
    return Stream.concat(Stream.of(catalogue), old().stream().map(ShopSql::place)).toList();
  }

  private List<ShopSql.Order> old() {
    return orders.subList(0, orders.size() / 2);
  }

  public void play(Till till) throws SQLException {
    for (String sku : tripled) {
      till.run(AGENT, ShopSql.triplePrice(sku));
    }
    for (int at = 0; at < old().size(); at++) {
      String old = old().get(at).id();
      ShopSql.Order fresh = orders.get(old().size() + at);
      String either = random.nextBoolean() ? old : fresh.id();
      String relisted = tripled.get(random.nextInt(tripled.size() / 2));
      perhaps(till, 75, AGENT, ShopSql.tripleLines(old));
      till.run("web", ShopSql.place(fresh));
      perhaps(till, 30, "clerk-1", ShopSql.note(old));
      perhaps(till, 30, "clerk-2", ShopSql.address(old));
      perhaps(till, 20, AGENT, ShopSql.dropLine(old));
      perhaps(till, 10, "buyer", ShopSql.setPrice(relisted, 1 + random.nextInt(900)));
      perhaps(till, 15, "clerk-3", ShopSql.oneMore(old));
      perhaps(till, 10, "clerk-4", ShopSql.agree(either));
      till.run("biller", ShopSql.bill(old));
      till.run("biller", ShopSql.bill(fresh.id()));
      perhaps(till, 20, "clerk-3", ShopSql.oneMore(either));
    }
  }

  private void perhaps(Till till, int percent, String principal, String sql) throws SQLException {
    if (random.nextInt(100) < percent) {
      till.run(principal, sql);
    }
  }

  /**
   * One more customer orders an item whose price the agent has tripled, and is billed. Returns its
   * id.
   */
  public String orderLate(Till till) throws SQLException {
    String id = "late-" + lateOrders.incrementAndGet();
    String sku = tripled.get(tripled.size() - 1 - random.nextInt(Math.ceilDiv(tripled.size(), 2)));
    till.run("web", ShopSql.place(new ShopSql.Order(id, id, List.of(new ShopSql.Line(sku, 2, 0)))));
    till.run("biller", ShopSql.bill(id));
    return id;
  }
}
