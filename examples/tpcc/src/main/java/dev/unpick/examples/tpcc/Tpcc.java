package dev.unpick.examples.tpcc;

import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.ServiceProvider;
import dev.unpick.sdk.Writable;
import java.util.List;
import java.util.Map;

/** Two services: the items, and everything else, partitioned by warehouse. */
public final class Tpcc implements ServiceProvider {
  public static final int DISTRICTS = 10;

  static final String ITEMS = "items";
  static final String WAREHOUSES = "warehouses";

  @Override
  public List<Service> services(Map<String, String> settings) {
    Writable[] stock = {Schema.Stock.QUANTITY, Schema.Stock.YEAR_TO_DATE, Schema.Stock.ORDERS};
    Writable[] credit = {
      Schema.Customer.BALANCE,
      Schema.Customer.PAID,
      Schema.Customer.PAYMENTS,
      Schema.Customer.DATA,
      Schema.History.TABLE
    };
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
                    .writes(
                        Schema.District.NEXT_ORDER,
                        Schema.Order.TABLE,
                        Schema.Undelivered.TABLE,
                        Schema.OrderLine.TABLE)
                    .writes(stock)
                    .calls(NewOrder.SUPPLY)
                    .described("Enters an order, and answers with its number and total"))
            .handler(
                Handler.of(NewOrder.SUPPLY, 1, NewOrder::supply)
                    .writes(stock)
                    .writes(Schema.Stock.REMOTE_ORDERS)
                    .internal())
            .handler(
                Handler.of(Payment.ENDPOINT, 1, Payment::run)
                    .writes(Schema.Warehouse.YEAR_TO_DATE, Schema.District.YEAR_TO_DATE)
                    .writes(credit)
                    .calls(Payment.CREDIT)
                    .described("Takes a payment"))
            .handler(Handler.of(Payment.CREDIT, 1, Payment::credit).writes(credit).internal())
            .handler(
                Handler.answering(Delivery.ENDPOINT, 1, Delivery::run)
                    .writes(
                        Schema.Undelivered.TABLE,
                        Schema.Order.CARRIER,
                        Schema.OrderLine.DELIVERED,
                        Schema.Customer.BALANCE,
                        Schema.Customer.DELIVERIES)
                    .described("Delivers the oldest order of each district, and bills it"))
            .build());
  }
}
