package dev.unpick.lab.tpcc;

import static dev.unpick.examples.tpcc.Schema.key;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.examples.tpcc.Schema.Customer;
import dev.unpick.examples.tpcc.Schema.District;
import dev.unpick.examples.tpcc.Schema.History;
import dev.unpick.examples.tpcc.Schema.Order;
import dev.unpick.examples.tpcc.Schema.OrderLine;
import dev.unpick.examples.tpcc.Schema.Undelivered;
import dev.unpick.examples.tpcc.Schema.Warehouse;
import dev.unpick.model.Cells;
import dev.unpick.model.Deployment;
import dev.unpick.model.store.Archive;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.MemoryCluster;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** A copy of every row, and TPC-C's twelve consistency conditions on it. */
final class Database {
  private final Map<String, NavigableMap<String, Cells>> tables = new HashMap<>();

  Database(MemoryCluster cluster) {
    for (Group partition : cluster.partitions()) {
      Deployment service = cluster.catalog().ofPartition(partition.number());
      new Archive(partition.store())
          .forEachRow(
              (row, cells) -> {
                if (cells.exists()) {
                  rows(service.table(row.table())).put(row.key(), cells);
                }
              });
    }
  }

  NavigableMap<String, Cells> rows(Table table) {
    return tables.computeIfAbsent(table.name(), _ -> new TreeMap<>());
  }

  /** One field of every row. */
  Map<String, Long> column(Field<Long> field) {
    var column = new TreeMap<String, Long>();
    rows(field.table()).forEach((key, row) -> column.put(key, value(row, field)));
    return column;
  }

  private Map<String, Cells> under(Table table, String key) {
    return rows(table).subMap(key + "/", key + "0");
  }

  private static long value(Cells row, Field<Long> field) {
    return Objects.requireNonNullElse(row.get(field.number()).as(field), 0L);
  }

  private static long sum(Map<String, Cells> rows, ToLongFunction<Cells> term) {
    return rows.values().stream().mapToLong(term).sum();
  }

  private static long number(String key, int place) {
    return Long.parseLong(key.split("/", -1)[place]);
  }

  void checkConsistency() {
    rows(Warehouse.TABLE).forEach(this::checkWarehouse);
    rows(District.TABLE).forEach(this::checkDistrict);
    rows(Order.TABLE).forEach(this::checkOrder);
    rows(Customer.TABLE).forEach(this::checkCustomer);
  }

  private void checkWarehouse(String key, Cells warehouse) {
    assertThat(value(warehouse, Warehouse.YEAR_TO_DATE))
        .as("conditions 1 and 8 in %s", key)
        .isEqualTo(sum(under(District.TABLE, key), row -> value(row, District.YEAR_TO_DATE)))
        .isEqualTo(takenUnder(key + "/"));
  }

  private long takenUnder(String prefix) {
    return sum(
        rows(History.TABLE),
        row ->
            key(value(row, History.WAREHOUSE), value(row, History.DISTRICT)).startsWith(prefix)
                ? value(row, History.AMOUNT)
                : 0);
  }

  private void checkDistrict(String key, Cells district) {
    long last = value(district, District.NEXT_ORDER) - 1;
    Map<String, Cells> orders = under(Order.TABLE, key);
    List<Long> waiting =
        under(Undelivered.TABLE, key).keySet().stream().map(order -> number(order, 2)).toList();
    assertThat(orders.keySet().stream().mapToLong(order -> number(order, 2)).max().orElse(0))
        .as("condition 2 in %s", key)
        .isEqualTo(last);
    if (!waiting.isEmpty()) {
      assertThat(waiting.getLast()).as("condition 2 in %s", key).isEqualTo(last);
      assertThat(last - waiting.getFirst() + 1)
          .as("condition 3 in %s", key)
          .isEqualTo(waiting.size());
    }
    assertThat(sum(orders, order -> value(order, Order.LINES)))
        .as("condition 4 in %s", key)
        .isEqualTo(under(OrderLine.TABLE, key).size());
    assertThat(value(district, District.YEAR_TO_DATE))
        .as("condition 9 in %s", key)
        .isEqualTo(takenUnder(key));
    // The specification counts the 2,100 delivered orders that it loads. Here all are made by runs.
    assertThat(sum(under(Customer.TABLE, key), row -> value(row, Customer.DELIVERIES)))
        .as("condition 11 in %s", key)
        .isEqualTo(orders.size() - waiting.size());
  }

  private void checkOrder(String key, Cells order) {
    boolean delivered = value(order, Order.CARRIER) != 0;
    assertThat(rows(Undelivered.TABLE).containsKey(key))
        .as("condition 5 in %s", key)
        .isNotEqualTo(delivered);
    assertThat(under(OrderLine.TABLE, key).values())
        .as("conditions 6 and 7 in %s", key)
        .hasSize((int) value(order, Order.LINES))
        .allMatch(line -> (value(line, OrderLine.DELIVERED) != 0) == delivered);
  }

  private void checkCustomer(String key, Cells customer) {
    long billed = 0;
    for (var order : under(Order.TABLE, key(number(key, 0), number(key, 1))).entrySet()) {
      if (value(order.getValue(), Order.CUSTOMER) == number(key, 2)) {
        billed +=
            sum(
                under(OrderLine.TABLE, order.getKey()),
                line -> value(line, OrderLine.DELIVERED) == 0 ? 0 : value(line, OrderLine.AMOUNT));
      }
    }
    assertThat(value(customer, Customer.BALANCE))
        .as("conditions 10 and 12 in %s", key)
        .isEqualTo(billed - sum(under(History.TABLE, key), row -> value(row, History.AMOUNT)))
        .isEqualTo(billed - value(customer, Customer.PAID));
  }
}
