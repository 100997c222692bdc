package dev.unpick.lab.tidewell;

import dev.unpick.examples.tidewell.Inventory;
import dev.unpick.examples.tidewell.Orders;
import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.load.Task;
import java.util.ArrayList;
import java.util.SplittableRandom;

/** Random orders of six lines each, from customers who now and then order twice in a night. */
public final class GeneratedOrders implements OrderBook {
  /** These sell out during the night, so a reservation that comes or goes flips a later one. */
  private static final int CLEARANCE_PRODUCTS = 20;

  private static final int ORDERS_PER_CLEARANCE_LINE = 10;

  private final Firm firm;
  private final int size;

  public GeneratedOrders(Firm firm, int size) {
    this.firm = firm;
    this.size = size;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Sale sale(int number) {
    SplittableRandom random = firm.random("sales", number);
    Firm.Located customer = firm.locate("customer-", random.nextInt(customers()));
    var lines = new ArrayList<>(firm.lines(random, Firm.LINES_PER_ORDER));
    if (random.nextInt(ORDERS_PER_CLEARANCE_LINE) == 0) {
      String product = "clearance-" + random.nextInt(CLEARANCE_PRODUCTS);
      lines.set(0, new Orders.Line(product, 1, Firm.price(random)));
    }
    return new Sale(
        "order-" + number, customer.region(), customer.key(), Firm.address(random), lines);
  }

  @Override
  public Schedule setUp(Span span) {
    int regions = firm.regions().size();
    long halfTheDemand = size / (2L * ORDERS_PER_CLEARANCE_LINE * CLEARANCE_PRODUCTS * regions);
    return Schedule.all(
        firm.series("customers", customers(), span)
            .each(
                (number, random) -> {
                  Firm.Located customer = firm.locate("customer-", number);
                  long limit = OrderBook.creditLimit(customer.key());
                  return Firm.open(customer.region(), customer.key(), limit, random);
                }),
        firm.series("clearance", (long) CLEARANCE_PRODUCTS * regions, span)
            .each(
                (number, random) ->
                    Task.invoke(
                        Firm.staff(random),
                        firm.region(number).inventory().stock,
                        new Inventory.Stock(
                            "clearance-" + number / regions,
                            "End of line",
                            Firm.price(random),
                            halfTheDemand))));
  }

  @Override
  public Schedule adjustments(Span span) {
    return Schedule.EMPTY;
  }

  private int customers() {
    return 2 * size;
  }
}
