package dev.unpick.lab.attach;

import static dev.unpick.postgres.Sql.literal;

import java.util.Comparator;
import java.util.List;

/** A shop's tables, its rules, and what its application does. Each text is one transaction. */
public final class ShopSql {
  public static final String SCHEMA =
      """
      create table items (sku text primary key, pence int not null, stock int not null);
      create table orders (id text primary key, customer text, address text, total bigint);
      create table lines (ord text references orders, n int, sku text references items, qty int, pence int, note text, primary key (ord, n));
      create table bills (id text primary key, customer text, ord text references orders, pence bigint);
      """;

  public static final List<String> TABLES = List.of("items", "orders", "lines", "bills");

  public static final String RULES =
      """
      derive:
        lines.pence: items.pence
        orders.total: sum(lines.qty * lines.pence)
        bills.pence: orders.total
      send:
        bills: {to: billing.bill, input: {customer: customer, order: ord, pence: pence}}
      """;

  /** The price is the item's when it was first seen. */
  public record Line(String sku, int quantity, int pence) {}

  public record Order(String id, String customer, List<Line> lines) {}

  private ShopSql() {}

  public static String place(Order order) {
    String id = literal(order.id);
    var sql =
        new StringBuilder(
            "insert into orders (id, customer) values (%s, %s);"
                .formatted(id, literal(order.customer)));
    for (int n = 0; n < order.lines.size(); n++) {
      Line line = order.lines.get(n);
      sql.append(
          "insert into lines select %s, %d, sku, %d, pence from items where sku = %s;"
              .formatted(id, n, line.quantity, literal(line.sku)));
    }
    // In one order, so that two customers cannot wait for each other.
    order.lines.stream()
        .sorted(Comparator.comparing(Line::sku))
        .forEach(
            it ->
                sql.append(
                    "update items set stock = stock - %d where sku = %s;"
                        .formatted(it.quantity, literal(it.sku))));
    return sql + total(order.id);
  }

  public static String total(String order) {
    return "update orders set total = (select sum(qty * pence) from lines where ord = %1$s) where id = %1$s;"
        .formatted(literal(order));
  }

  public static String bill(String order) {
    return "insert into bills select id, customer, id, total from orders where id = %s;"
        .formatted(literal(order));
  }

  public static String triplePrice(String sku) {
    return "update items set pence = pence * 3 where sku = %s;".formatted(literal(sku));
  }

  public static String setPrice(String sku, int pence) {
    return "update items set pence = %d where sku = %s;".formatted(pence, literal(sku));
  }

  public static String tripleLines(String order) {
    return "update lines set pence = pence * 3 where ord = %s;".formatted(literal(order))
        + total(order);
  }

  public static String dropLine(String order) {
    return "delete from lines where ord = %s and n = 1;".formatted(literal(order)) + total(order);
  }

  public static String oneMore(String order) {
    return "update lines set qty = qty + 1 where ord = %s and n = 0;".formatted(literal(order))
        + total(order);
  }

  public static String note(String order) {
    return "update lines set note = 'Fragile' where ord = %s and n = 0;".formatted(literal(order));
  }

  public static String address(String order) {
    return "update orders set address = 'Dock ' || id where id = %s;".formatted(literal(order));
  }

  /** A total that no rule explains. */
  public static String agree(String order) {
    return "update orders set total = 777 where id = %s;".formatted(literal(order));
  }
}
