package dev.unpick.lab.tpcc;

import static dev.unpick.examples.tpcc.Schema.key;

import dev.unpick.examples.tpcc.Delivery;
import dev.unpick.examples.tpcc.NewOrder;
import dev.unpick.examples.tpcc.Payment;
import dev.unpick.examples.tpcc.Schema.Customer;
import dev.unpick.examples.tpcc.Schema.CustomerName;
import dev.unpick.examples.tpcc.Schema.District;
import dev.unpick.examples.tpcc.Schema.Item;
import dev.unpick.examples.tpcc.Schema.Stock;
import dev.unpick.examples.tpcc.Schema.Warehouse;
import dev.unpick.examples.tpcc.Tpcc;
import dev.unpick.lab.apps.AppScript.Requests;
import dev.unpick.lab.load.Task;
import dev.unpick.model.Hashes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;

/**
 * A TPC-C database with no orders yet, and the standard mix of its writing transactions.
 *
 * @param first the number of its first warehouse
 * @param customers in each district
 */
record Warehouses(int first, int count, int items, int customers) {
  private static final String LOADER = "loader";
  private static final int NAMESAKES = 3;

  static long price(long item) {
    return 100L + Math.floorMod(Hashes.of(0, item), 9901);
  }

  /** Gives the requests that create each table's rows, with their count. */
  void load(BiConsumer<Integer, Requests> step) {
    int districts = count * Tpcc.DISTRICTS;
    step.accept(
        items,
        (n, _) -> Task.insert(LOADER, Item.TABLE, key(n + 1), Map.of("price", price(n + 1))));
    step.accept(count, this::warehouse);
    step.accept(count * items, this::stock);
    step.accept(districts, this::district);
    step.accept(districts * customers, this::customer);
    step.accept(districts * customers, (n, _) -> customerName(n));
  }

  Task transaction(String principal, SplittableRandom random) {
    int pick = random.nextInt(92);
    if (pick < 45) {
      return newOrder(principal, random);
    }
    return pick < 88
        ? payment(principal, random)
        : Task.invoke(
            principal,
            Delivery.ENDPOINT,
            new Delivery(anyWarehouse(random), 1 + random.nextInt(10)));
  }

  Task payment(String principal, SplittableRandom random) {
    int warehouse = anyWarehouse(random);
    int district = anyDistrict(random);
    int home = elsewhere(warehouse, 15, random);
    int homeDistrict = home == warehouse ? district : anyDistrict(random);
    long customer = skewed(customers, random);
    Payment.Payer payer =
        random.nextInt(100) < 60
            ? new Payment.Payer(home, homeDistrict, null, lastName(customer))
            : new Payment.Payer(home, homeDistrict, customer, null);
    var payment = new Payment(warehouse, district, payer, random.nextInt(100, 500_001));
    return Task.invoke(principal, Payment.ENDPOINT, payment);
  }

  private Task newOrder(String principal, SplittableRandom random) {
    int warehouse = anyWarehouse(random);
    var lines = new ArrayList<NewOrder.Line>();
    for (int line = random.nextInt(5, 16); line > 0; line--) {
      boolean mistyped = line == 1 && random.nextInt(100) == 0;
      lines.add(
          new NewOrder.Line(
              mistyped ? items + 1 : skewed(items, random),
              elsewhere(warehouse, 1, random),
              1 + random.nextInt(10)));
    }
    var order = new NewOrder(warehouse, anyDistrict(random), skewed(customers, random), lines);
    return Task.invoke(principal, NewOrder.ENDPOINT, order);
  }

  private Task warehouse(long n, SplittableRandom random) {
    return Task.insert(
        LOADER,
        Warehouse.TABLE,
        key(first + n),
        Map.of("name", "W" + n, "tax", random.nextInt(2001)));
  }

  private Task stock(long n, SplittableRandom random) {
    var stock = new HashMap<String, Object>(Map.of("quantity", random.nextInt(10, 101)));
    Stock.DISTRICT_INFO.forEach(field -> stock.put(field.name(), "info" + random.nextInt()));
    return Task.insert(LOADER, Stock.TABLE, key(first + n / items, 1 + n % items), stock);
  }

  private Task district(long n, SplittableRandom random) {
    return Task.insert(
        LOADER,
        District.TABLE,
        districtKey(n),
        Map.of("name", "D" + n, "tax", random.nextInt(2001), "nextOrder", 1));
  }

  private Task customer(long n, SplittableRandom random) {
    long district = n / customers;
    return Task.insert(
        LOADER,
        Customer.TABLE,
        key(first + district / Tpcc.DISTRICTS, 1 + district % Tpcc.DISTRICTS, 1 + n % customers),
        Map.of("badCredit", random.nextInt(10) == 0, "discount", random.nextInt(5001)));
  }

  private Task customerName(long n) {
    long customer = 1 + n % customers;
    String key = districtKey(n / customers) + "/" + lastName(customer) + "/First" + customer;
    return Task.insert(LOADER, CustomerName.TABLE, key, Map.of("customer", customer));
  }

  private String districtKey(long n) {
    return key(first + n / Tpcc.DISTRICTS, 1 + n % Tpcc.DISTRICTS);
  }

  private String lastName(long customer) {
    return "Last" + customer % (customers / NAMESAKES);
  }

  private int anyWarehouse(SplittableRandom random) {
    return first + random.nextInt(count);
  }

  private int elsewhere(int warehouse, int percent, SplittableRandom random) {
    return random.nextInt(100) < percent
        ? first + (warehouse - first + random.nextInt(1, count)) % count
        : warehouse;
  }

  private static int anyDistrict(SplittableRandom random) {
    return 1 + random.nextInt(Tpcc.DISTRICTS);
  }

  /** From 1. Or-ing two numbers skews the choice, as in the specification. */
  private static int skewed(int count, SplittableRandom random) {
    int mask = Math.max(1, Integer.highestOneBit(count) / 2);
    return (random.nextInt(mask) | random.nextInt(count)) % count + 1;
  }
}
