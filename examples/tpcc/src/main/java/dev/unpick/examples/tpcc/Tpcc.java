package dev.unpick.examples.tpcc;

import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import java.util.List;
import java.util.Map;

/** Two services: the items, and everything else, partitioned by warehouse. */
public final class Tpcc implements ServiceProvider {
  public static final int DISTRICTS = 10;

  static final String ITEMS = "items";
  static final String WAREHOUSES = "warehouses";

  @Override
  public List<Service> services(Map<String, String> settings) {
    return List.of(
        Service.named(ITEMS).tables(Schema.Item.TABLE).build(),
        Service.named(WAREHOUSES)
            .tables(
                Schema.Warehouse.TABLE,
                Schema.District.TABLE,
                Schema.Customer.TABLE,
                Schema.CustomerName.TABLE,
                Schema.History.TABLE,
                Schema.Order.TABLE,
                Schema.Undelivered.TABLE,
                Schema.OrderLine.TABLE,
                Schema.Stock.TABLE)
            .handler(
                Handler.answering(NewOrder.ENDPOINT, 1, NewOrder::run)
                    .described("Enters an order, and answers with its number and total"))
            .handler(Handler.of(NewOrder.SUPPLY, 1, NewOrder::supply).internal())
            .handler(Handler.of(Payment.ENDPOINT, 1, Payment::run).described("Takes a payment"))
            .handler(Handler.of(Payment.CREDIT, 1, Payment::credit).internal())
            .handler(
                Handler.answering(Delivery.ENDPOINT, 1, Delivery::run)
                    .described("Delivers the oldest order of each district, and bills it"))
            .build());
  }
}
