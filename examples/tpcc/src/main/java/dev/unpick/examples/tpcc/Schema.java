package dev.unpick.examples.tpcc;

import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The tables, without the columns that the transactions only display. Running totals are counters,
 * so that one wrong amount does not make every later one depend on it.
 */
public final class Schema {
  private Schema() {}

  /** A row's key: its warehouse, then its other numbers, padded so that keys sort as they do. */
  public static String key(long warehouse, long... numbers) {
    var key = new StringBuilder().append(warehouse);
    for (long number : numbers) {
      String digits = Long.toString(number);
      key.append('/').repeat('0', Math.max(0, 8 - digits.length())).append(digits);
    }
    return key.toString();
  }

  static long lastNumber(String key) {
    return Long.parseLong(key, key.lastIndexOf('/') + 1, key.length(), 10);
  }

  /** By item. */
  public static final class Item {
    public static final Table TABLE = Table.of(Tpcc.ITEMS, "item");
    public static final Field<Long> PRICE = TABLE.integer("price");

    private Item() {}
  }

  /** By warehouse. */
  public static final class Warehouse {
    public static final Table TABLE = Table.of(Tpcc.WAREHOUSES, "warehouse");
    public static final Field<String> NAME = TABLE.text("name");
    public static final Field<Long> TAX = TABLE.integer("tax");
    public static final Field<Long> YEAR_TO_DATE = TABLE.counter("ytd");

    private Warehouse() {}
  }

  /** By warehouse and district. */
  public static final class District {
    public static final Table TABLE = Table.of(Tpcc.WAREHOUSES, "district");
    public static final Field<String> NAME = TABLE.text("name");
    public static final Field<Long> TAX = TABLE.integer("tax");
    public static final Field<Long> YEAR_TO_DATE = TABLE.counter("ytd");

    /** Not a serial number: the specification allows no gap among a district's new orders. */
    public static final Field<Long> NEXT_ORDER = TABLE.integer("nextOrder");

    private District() {}
  }

  /** By warehouse, district and customer. */
  public static final class Customer {
    public static final Table TABLE = Table.of(Tpcc.WAREHOUSES, "customer");
    public static final Field<Boolean> BAD_CREDIT = TABLE.flag("badCredit");
    public static final Field<Long> DISCOUNT = TABLE.integer("discount");
    public static final Field<Long> BALANCE = TABLE.counter("balance");
    public static final Field<Long> PAID = TABLE.counter("ytdPayment");
    public static final Field<Long> PAYMENTS = TABLE.counter("payments");
    public static final Field<Long> DELIVERIES = TABLE.counter("deliveries");
    public static final Field<String> DATA = TABLE.text("data");

    private Customer() {}
  }

  /** The index of customers, by warehouse, district, last name and first name. */
  public static final class CustomerName {
    public static final Table TABLE = Table.scannable(Tpcc.WAREHOUSES, "customerName");
    public static final Field<Long> CUSTOMER = TABLE.integer("customer");

    private CustomerName() {}
  }

  /** By the paying customer's key and an id. The fields say where the payment was taken. */
  public static final class History {
    public static final Table TABLE = Table.of(Tpcc.WAREHOUSES, "history");
    public static final Field<Long> WAREHOUSE = TABLE.integer("warehouse");
    public static final Field<Long> DISTRICT = TABLE.integer("district");
    public static final Field<Long> DATE = TABLE.integer("date");
    public static final Field<Long> AMOUNT = TABLE.integer("amount");
    public static final Field<String> DATA = TABLE.text("data");

    private History() {}
  }

  /** By warehouse, district and order. */
  public static final class Order {
    public static final Table TABLE = Table.of(Tpcc.WAREHOUSES, "order");
    public static final Field<Long> CUSTOMER = TABLE.integer("customer");
    public static final Field<Long> ENTERED = TABLE.integer("entered");
    public static final Field<Long> CARRIER = TABLE.integer("carrier");
    public static final Field<Long> LINES = TABLE.integer("lines");
    public static final Field<Boolean> ALL_LOCAL = TABLE.flag("allLocal");

    private Order() {}
  }

  /** The specification's NEW-ORDER: the keys of the orders that await delivery. */
  public static final class Undelivered {
    public static final Table TABLE = Table.scannable(Tpcc.WAREHOUSES, "newOrder");

    private Undelivered() {}
  }

  /** By warehouse, district, order and line. */
  public static final class OrderLine {
    public static final Table TABLE = Table.of(Tpcc.WAREHOUSES, "orderLine");
    public static final Field<Long> ITEM = TABLE.integer("item");
    public static final Field<Long> SUPPLIER = TABLE.integer("supplier");
    public static final Field<Long> DELIVERED = TABLE.integer("delivered");
    public static final Field<Long> QUANTITY = TABLE.integer("quantity");
    public static final Field<Long> AMOUNT = TABLE.integer("amount");
    public static final Field<String> DISTRICT_INFO = TABLE.text("districtInfo");

    private OrderLine() {}
  }

  /** By warehouse and item. */
  public static final class Stock {
    public static final Table TABLE = Table.of(Tpcc.WAREHOUSES, "stock");
    public static final Field<Long> QUANTITY = TABLE.integer("quantity");
    public static final Field<Long> YEAR_TO_DATE = TABLE.counter("ytd");
    public static final Field<Long> ORDERS = TABLE.counter("orders");
    public static final Field<Long> REMOTE_ORDERS = TABLE.counter("remoteOrders");
    public static final List<Field<String>> DISTRICT_INFO =
        IntStream.rangeClosed(1, Tpcc.DISTRICTS).mapToObj(n -> TABLE.text("district" + n)).toList();

    private Stock() {}
  }
}
