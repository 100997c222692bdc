package dev.unpick.examples.tpcc;

import static dev.unpick.examples.tpcc.Schema.key;

import dev.unpick.examples.tpcc.Schema.Customer;
import dev.unpick.examples.tpcc.Schema.Order;
import dev.unpick.examples.tpcc.Schema.OrderLine;
import dev.unpick.examples.tpcc.Schema.Undelivered;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Row;
import java.util.ArrayList;
import java.util.List;

/** The delivery transaction. A district with nothing to deliver is skipped. */
public record Delivery(long warehouse, long carrier) {
  public static final Endpoint<Delivery> ENDPOINT =
      new Endpoint<>(Tpcc.WAREHOUSES, "delivery", Delivery.class, "warehouse");

  record Delivered(int district, long order) {}

  static List<Delivered> run(Context context, Delivery in) {
    var delivered = new ArrayList<Delivered>();
    for (int district = 1; district <= Tpcc.DISTRICTS; district++) {
      for (Row oldest : context.scan(Undelivered.TABLE, key(in.warehouse, district) + "/", 1)) {
        long order = Schema.lastNumber(oldest.key());
        oldest.delete();
        in.deliver(context, district, order);
        delivered.add(new Delivered(district, order));
      }
    }
    return delivered;
  }

  private void deliver(Context context, int district, long number) {
    Row order =
        context.row(Order.TABLE, key(warehouse, district, number)).set(Order.CARRIER, carrier);
    long total = 0;
    for (long line = order.get(Order.LINES); line > 0; line--) {
      total +=
          context
              .row(OrderLine.TABLE, key(warehouse, district, number, line))
              .set(OrderLine.DELIVERED, context.now().toEpochMilli())
              .get(OrderLine.AMOUNT);
    }
    context
        .row(Customer.TABLE, key(warehouse, district, order.get(Order.CUSTOMER)))
        .add(Customer.BALANCE, total)
        .add(Customer.DELIVERIES, 1);
  }
}
