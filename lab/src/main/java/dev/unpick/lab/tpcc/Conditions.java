package dev.unpick.lab.tpcc;

import static dev.unpick.examples.tpcc.Schema.key;

import dev.unpick.examples.tpcc.Schema.Customer;
import dev.unpick.examples.tpcc.Schema.District;
import dev.unpick.examples.tpcc.Schema.History;
import dev.unpick.examples.tpcc.Schema.Order;
import dev.unpick.examples.tpcc.Schema.OrderLine;
import dev.unpick.examples.tpcc.Schema.Undelivered;
import dev.unpick.examples.tpcc.Schema.Warehouse;
import dev.unpick.lab.apps.AppRows;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.RowView;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Consumer;

/** TPC-C's twelve consistency conditions. An instance checks them once. */
final class Conditions {
  private final AppRows rows;
  private final Consumer<String> broken;

  /** By the key of the warehouse, and also of the district, where they were taken. */
  private final Map<String, Long> payments = new HashMap<>();

  private final Map<String, Long> billedByCustomer = new HashMap<>();

  Conditions(AppRows rows, Consumer<String> broken) {
    this.rows = rows;
    this.broken = broken;
  }

  void check() {
    for (RowView payment : rows.all(History.TABLE).values()) {
      long warehouse = payment.get(History.WAREHOUSE);
      long amount = payment.get(History.AMOUNT);
      payments.merge(key(warehouse), amount, Long::sum);
      payments.merge(key(warehouse, payment.get(History.DISTRICT)), amount, Long::sum);
    }
    rows.all(Warehouse.TABLE).forEach(this::checkWarehouse);
    rows.all(District.TABLE).forEach(this::checkDistrict);
    rows.all(Order.TABLE).forEach(this::checkOrder);
    rows.all(Customer.TABLE).forEach(this::checkCustomer);
  }

  private void checkWarehouse(String key, RowView warehouse) {
    long taken = warehouse.get(Warehouse.YEAR_TO_DATE);
    require(1, key, taken == sumUnder(key, District.YEAR_TO_DATE));
    require(8, key, taken == payments.getOrDefault(key, 0L));
  }

  private void checkDistrict(String key, RowView district) {
    long last = district.get(District.NEXT_ORDER) - 1;
    NavigableMap<String, RowView> orders = rows.under(Order.TABLE, key);
    NavigableMap<String, RowView> waiting = rows.under(Undelivered.TABLE, key);
    require(2, key, last == (orders.isEmpty() ? 0 : number(orders.lastKey(), 2)));
    if (!waiting.isEmpty()) {
      require(2, key, last == number(waiting.lastKey(), 2));
      require(3, key, last - number(waiting.firstKey(), 2) + 1 == waiting.size());
    }
    require(4, key, sumUnder(key, Order.LINES) == rows.under(OrderLine.TABLE, key).size());
    require(9, key, district.get(District.YEAR_TO_DATE).equals(payments.getOrDefault(key, 0L)));
    // The specification counts the 2,100 delivered orders that it loads. Here all are made by runs.
    require(11, key, sumUnder(key, Customer.DELIVERIES) == orders.size() - waiting.size());
  }

  private void checkOrder(String key, RowView order) {
    boolean delivered = order.has(Order.CARRIER);
    Map<String, RowView> lines = rows.under(OrderLine.TABLE, key);
    require(5, key, rows.row(Undelivered.TABLE, key).exists() != delivered);
    require(6, key, order.get(Order.LINES) == lines.size());
    require(
        7,
        key,
        lines.values().stream().allMatch(line -> line.has(OrderLine.DELIVERED) == delivered));
    if (delivered) {
      String customer = key(number(key, 0), number(key, 1), order.get(Order.CUSTOMER));
      billedByCustomer.merge(customer, sumUnder(key, OrderLine.AMOUNT), Long::sum);
    }
  }

  private void checkCustomer(String key, RowView customer) {
    long paid = billedByCustomer.getOrDefault(key, 0L) - customer.get(Customer.BALANCE);
    require(10, key, paid == sumUnder(key, History.AMOUNT));
    require(12, key, paid == customer.get(Customer.PAID));
  }

  private long sumUnder(String key, Field<Long> field) {
    return rows.under(field.table(), key).values().stream().mapToLong(row -> row.get(field)).sum();
  }

  private static long number(String key, int place) {
    return Long.parseLong(key.split("/", -1)[place]);
  }

  private void require(int condition, String key, boolean holds) {
    if (!holds) {
      broken.accept("Condition " + condition + " fails in " + key);
    }
  }
}
