package dev.unpick.examples.tpcc;

import static dev.unpick.examples.tpcc.Schema.key;

import dev.unpick.examples.tpcc.Schema.Customer;
import dev.unpick.examples.tpcc.Schema.District;
import dev.unpick.examples.tpcc.Schema.Item;
import dev.unpick.examples.tpcc.Schema.Order;
import dev.unpick.examples.tpcc.Schema.OrderLine;
import dev.unpick.examples.tpcc.Schema.Stock;
import dev.unpick.examples.tpcc.Schema.Undelivered;
import dev.unpick.examples.tpcc.Schema.Warehouse;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.RowView;
import java.util.List;

/** The new-order transaction. Another warehouse's stock is taken by a call, just after it. */
public record NewOrder(long warehouse, int district, long customer, List<Line> lines) {
  public static final Endpoint<NewOrder> ENDPOINT =
      new Endpoint<>(Tpcc.WAREHOUSES, "newOrder", NewOrder.class, "warehouse");
  static final Endpoint<Line> SUPPLY =
      new Endpoint<>(Tpcc.WAREHOUSES, "supply", Line.class, "supplier");

  private static final int MAX_LINES = 15;
  private static final int MAX_QUANTITY = 10;
  private static final long WHOLE = 10_000;

  public record Line(long item, long supplier, long quantity) {}

  record Entered(long order, long total) {}

  static Entered run(Context context, NewOrder in) {
    if (in.lines.isEmpty()
        || in.lines.size() > MAX_LINES
        || in.lines.stream().anyMatch(line -> line.quantity < 1 || line.quantity > MAX_QUANTITY)) {
      throw new Rejection("An order has 1 to 15 lines, each with a quantity of 1 to 10");
    }
    Row district = context.row(District.TABLE, key(in.warehouse, in.district));
    long order = district.get(District.NEXT_ORDER);
    district.set(District.NEXT_ORDER, order + 1);
    String orderKey = key(in.warehouse, in.district, order);
    context
        .row(Order.TABLE, orderKey)
        .insert()
        .set(Order.CUSTOMER, in.customer)
        .set(Order.ENTERED, context.now().toEpochMilli())
        .set(Order.LINES, (long) in.lines.size())
        .set(Order.ALL_LOCAL, in.lines.stream().allMatch(line -> line.supplier == in.warehouse));
    context.row(Undelivered.TABLE, orderKey).insert();
    long sum = 0;
    for (int number = 1; number <= in.lines.size(); number++) {
      sum += in.enterLine(context, order, number);
    }
    long tax =
        context.row(Warehouse.TABLE, context.key()).get(Warehouse.TAX) + district.get(District.TAX);
    long discount =
        context
            .row(Customer.TABLE, key(in.warehouse, in.district, in.customer))
            .get(Customer.DISCOUNT);
    return new Entered(order, sum * (WHOLE - discount) * (WHOLE + tax) / (WHOLE * WHOLE));
  }

  private long enterLine(Context context, long order, int number) {
    Line line = lines.get(number - 1);
    long price =
        context
            .lookUp(Item.TABLE, Long.toString(line.item))
            .find(Item.PRICE)
            .orElseThrow(() -> new Rejection("There is no item " + line.item));
    RowView stock;
    if (line.supplier == warehouse) {
      stock = take(context, line);
    } else {
      stock = context.lookUp(Stock.TABLE, key(line.supplier, line.item));
      context.call("line-" + number, SUPPLY, line);
    }
    context
        .row(OrderLine.TABLE, key(warehouse, district, order, number))
        .insert()
        .set(OrderLine.ITEM, line.item)
        .set(OrderLine.SUPPLIER, line.supplier)
        .set(OrderLine.QUANTITY, line.quantity)
        .set(OrderLine.AMOUNT, line.quantity * price)
        .set(OrderLine.DISTRICT_INFO, stock.get(Stock.DISTRICT_INFO.get(district - 1)));
    return line.quantity * price;
  }

  static void supply(Context context, Line line) {
    take(context, line).add(Stock.REMOTE_ORDERS, 1);
  }

  /** Stock that would fall below 10 is replenished by 91. */
  private static Row take(Context context, Line line) {
    Row stock = context.row(Stock.TABLE, key(line.supplier, line.item));
    long left = stock.get(Stock.QUANTITY) - line.quantity;
    return stock
        .set(Stock.QUANTITY, left >= 10 ? left : left + 91)
        .add(Stock.YEAR_TO_DATE, line.quantity)
        .add(Stock.ORDERS, 1);
  }
}
