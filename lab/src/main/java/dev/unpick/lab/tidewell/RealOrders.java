package dev.unpick.lab.tidewell;

import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.annotation.JsonNaming;
import dev.unpick.examples.tidewell.Billing;
import dev.unpick.examples.tidewell.Inventory;
import dev.unpick.examples.tidewell.Money;
import dev.unpick.examples.tidewell.Orders;
import dev.unpick.examples.tidewell.Region;
import dev.unpick.lab.load.Schedule;
import dev.unpick.lab.load.Span;
import dev.unpick.lab.load.Task;
import dev.unpick.terminal.CommandFailure;
import dev.unpick.terminal.Words;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The lines of an orders file as one night's business in the first region, in the file's order.
 * Lines that sell something make the orders. A line with a negative value is a credit note, and a
 * negative quantity at no price is stock written off. An order with no customer gets a guest's
 * account.
 */
public final class RealOrders implements OrderBook {
  private final Firm firm;
  private final Region region;
  private final List<Sale> sales = new ArrayList<>();
  private final List<Inventory.Stock> products = new ArrayList<>();
  private final List<String> customers;
  private final List<OrdersFile.Line> adjustments = new ArrayList<>();
  private final int lineCount;

  /** What a file held. Its lines are those of the orders, and the returns and write-offs. */
  @JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
  public record Contents(
      int lines, int orders, int returnsAndWriteOffs, int products, int customers, long pence) {
    public String sentence() {
      return "The file has %s: %s worth £%s, and %s returned or written off. It names %s and %s."
          .formatted(
              Words.count(lines, "line"),
              Words.count(orders, "order"),
              String.format(Locale.ROOT, "%,.2f", BigDecimal.valueOf(pence, 2)),
              Words.count(returnsAndWriteOffs, "line"),
              Words.count(products, "product"),
              Words.count(customers, "account"));
    }
  }

  public RealOrders(Firm firm, List<OrdersFile.Line> lines) {
    this.firm = firm;
    this.region = firm.regions().getFirst();
    this.lineCount = lines.size();
    this.customers = lines.stream().map(RealOrders::customer).distinct().toList();
    group(lines, OrdersFile.Line::product).forEach(this::addProduct);
    lines.stream().filter(line -> !isSold(line)).forEach(adjustments::add);
    group(lines.stream().filter(RealOrders::isSold).toList(), OrdersFile.Line::invoice)
        .forEach(this::addSale);
    if (sales.isEmpty()) {
      throw new CommandFailure("The orders file has no line that sells anything.");
    }
  }

  public Contents contents() {
    long pence = sales.stream().mapToLong(Sale::pence).sum();
    return new Contents(
        lineCount, sales.size(), adjustments.size(), products.size(), customers.size(), pence);
  }

  @Override
  public int size() {
    return sales.size();
  }

  @Override
  public Sale sale(int number) {
    return sales.get(number);
  }

  @Override
  public Schedule setUp(Span span) {
    return Schedule.all(
        firm.series("customers", customers.size(), span)
            .each(
                (number, random) -> {
                  String customer = customers.get(number.intValue());
                  return Firm.open(region, customer, OrderBook.creditLimit(customer), random);
                }),
        firm.series("real-products", products.size(), span)
            .each(
                (number, random) ->
                    Task.invoke(
                        Firm.staff(random),
                        region.inventory().stock,
                        products.get(number.intValue()))));
  }

  @Override
  public Schedule adjustments(Span span) {
    return firm.series("adjustments", adjustments.size(), span)
        .then(
            Duration.ZERO, (item, random, out) -> adjust(adjustments.get((int) item), random, out));
  }

  private void adjust(OrdersFile.Line line, SplittableRandom random, Consumer<Task> out) {
    long pence = Math.abs(Money.pence(line.price(), line.quantity()));
    if (pence > 0) {
      var amount = new Billing.Amount(customer(line), pence);
      out.accept(Task.invoke(Firm.staff(random), region.billing().credit, amount));
    } else if (line.quantity() < 0) {
      var loss = new Inventory.Movement(line.product(), -line.quantity());
      out.accept(Task.invoke(Firm.staff(random), region.inventory().writeOff, loss));
    }
  }

  /** The warehouse holds three quarters of what the file sells, so late orders can run short. */
  private void addProduct(String product, List<OrdersFile.Line> lines) {
    long sold =
        lines.stream().filter(RealOrders::isSold).mapToLong(OrdersFile.Line::quantity).sum();
    OrdersFile.Line first = lines.getFirst();
    products.add(
        new Inventory.Stock(
            product, first.description(), first.price().abs(), Math.ceilDiv(3 * sold, 4)));
  }

  private void addSale(String invoice, List<OrdersFile.Line> lines) {
    if (lines.size() > Orders.MAX_LINES) {
      throw new CommandFailure(
          "Invoice %s has %d lines, and an order takes at most %d."
              .formatted(invoice, lines.size(), Orders.MAX_LINES));
    }
    OrdersFile.Line first = lines.getFirst();
    String address = Firm.address(firm.random(customer(first), 0));
    sales.add(
        new Sale(
            invoice,
            region,
            customer(first),
            first.country().isEmpty() ? address : address + ", " + first.country(),
            lines.stream()
                .map(line -> new Orders.Line(line.product(), line.quantity(), line.price()))
                .toList()));
  }

  private static Map<String, List<OrdersFile.Line>> group(
      List<OrdersFile.Line> lines, Function<OrdersFile.Line, String> key) {
    return lines.stream()
        .collect(Collectors.groupingBy(key, LinkedHashMap::new, Collectors.toList()));
  }

  private static boolean isSold(OrdersFile.Line line) {
    return line.quantity() > 0 && line.price().signum() >= 0;
  }

  private static String customer(OrdersFile.Line line) {
    return line.customer().isEmpty() ? "guest-" + line.invoice() : "customer-" + line.customer();
  }
}
