package dev.unpick.lab.tpcc;

import static dev.unpick.examples.tpcc.Schema.key;
import static org.assertj.core.api.Assertions.assertThat;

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
import dev.unpick.sdk.Service;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.RefusedException;
import dev.unpick.testkit.TestCluster;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** A small TPC-C database with no orders yet, and seeded terminals with the standard mix. */
final class Terminals {
  static final int ITEMS = 60;

  private static final int WAREHOUSES = 4;
  private static final int CUSTOMERS = 6;
  private static final List<String> LAST_NAMES = List.of("BARBARBAR", "OUGHTABLEPRI");

  final TestCluster unpick = TestCluster.of(new Tpcc().services(Map.of()).toArray(Service[]::new));

  private final Random random;

  Terminals(long seed) {
    random = new Random(seed);
    unpick.settleAfterEachWrite(false);
    Actor loader = unpick.as("loader");
    for (int item = 1; item <= ITEMS; item++) {
      loader.insert(Item.TABLE, key(item), Map.of("price", random.nextInt(100, 10_001)));
    }
    for (int warehouse = 1; warehouse <= WAREHOUSES; warehouse++) {
      load(loader, warehouse);
    }
  }

  private void load(Actor loader, int warehouse) {
    loader.insert(
        Warehouse.TABLE,
        key(warehouse),
        Map.of("name", "W" + warehouse, "tax", random.nextInt(2001)));
    for (int item = 1; item <= ITEMS; item++) {
      var stock = new HashMap<String, Object>(Map.of("quantity", random.nextInt(10, 101)));
      Stock.DISTRICT_INFO.forEach(field -> stock.put(field.name(), "info" + random.nextInt()));
      loader.insert(Stock.TABLE, key(warehouse, item), stock);
    }
    for (int district = 1; district <= Tpcc.DISTRICTS; district++) {
      loader.insert(
          District.TABLE,
          key(warehouse, district),
          Map.of("name", "D" + district, "tax", random.nextInt(2001), "nextOrder", 1));
      for (int customer = 1; customer <= CUSTOMERS; customer++) {
        loader.insert(
            Customer.TABLE,
            key(warehouse, district, customer),
            Map.of("badCredit", random.nextInt(10) == 0, "discount", random.nextInt(5001)));
        loader.insert(
            CustomerName.TABLE,
            key(warehouse, district) + "/" + LAST_NAMES.get(customer % 2) + "/First" + customer,
            Map.of("customer", customer));
      }
    }
  }

  /** One transaction of the mix, or none if the principal's turn is skipped. */
  void step(String principal, boolean skip) {
    int warehouse = 1 + random.nextInt(WAREHOUSES);
    int district = 1 + random.nextInt(Tpcc.DISTRICTS);
    int pick = random.nextInt(92);
    Actor terminal = unpick.as(principal);
    Runnable transaction;
    if (pick < 45) {
      NewOrder order = newOrder(warehouse, district);
      transaction = () -> terminal.call(NewOrder.ENDPOINT, order);
    } else if (pick < 88) {
      Payment payment = payment(warehouse, district);
      transaction = () -> terminal.call(Payment.ENDPOINT, payment);
    } else {
      var delivery = new Delivery(warehouse, 1 + random.nextInt(10));
      transaction = () -> terminal.call(Delivery.ENDPOINT, delivery);
    }
    if (!skip) {
      submit(transaction);
    }
  }

  private static void submit(Runnable transaction) {
    for (int tries = 0; tries < 10_000; tries++) {
      try {
        transaction.run();
        return;
      } catch (RefusedException refusal) {
        if (!refusal.problem().retryable()) {
          assertThat(refusal).hasMessageContaining("There is no item");
          return;
        }
      }
    }
    throw new AssertionError("A transaction was refused for ever");
  }

  private NewOrder newOrder(int warehouse, int district) {
    var lines = new ArrayList<NewOrder.Line>();
    for (int line = random.nextInt(5, 16); line > 0; line--) {
      // Or-ing two numbers skews the choice, as in the specification.
      int item = (random.nextInt(16) | random.nextInt(ITEMS)) % ITEMS + 1;
      boolean mistyped = line == 1 && random.nextInt(100) == 0;
      lines.add(
          new NewOrder.Line(
              mistyped ? ITEMS + 1 : item, elsewhere(warehouse, 1), 1 + random.nextInt(10)));
    }
    return new NewOrder(warehouse, district, 1 + random.nextInt(CUSTOMERS), lines);
  }

  private Payment payment(int warehouse, int district) {
    int home = elsewhere(warehouse, 15);
    int homeDistrict = home == warehouse ? district : 1 + random.nextInt(Tpcc.DISTRICTS);
    Payment.Payer payer =
        random.nextInt(100) < 60
            ? new Payment.Payer(home, homeDistrict, null, LAST_NAMES.get(random.nextInt(2)))
            : new Payment.Payer(home, homeDistrict, 1L + random.nextInt(CUSTOMERS), null);
    return new Payment(warehouse, district, payer, random.nextInt(100, 500_001));
  }

  private int elsewhere(int warehouse, int percent) {
    return random.nextInt(100) < percent ? warehouse % WAREHOUSES + 1 : warehouse;
  }
}
