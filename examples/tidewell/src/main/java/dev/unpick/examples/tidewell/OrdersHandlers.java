package dev.unpick.examples.tidewell;

import dev.unpick.sdk.Context;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import java.math.BigDecimal;
import java.util.List;

/** Takes an order from its first line to its hand-over to the warehouse and the carrier. */
final class OrdersHandlers {
  private static final long GRAMS_PER_ITEM = 150;

  /** Parcels worth this many pence or more must be signed for. */
  private static final long SIGNATURE_FROM = 1000_00;

  private final Region region;
  private final Orders own;

  OrdersHandlers(Region region) {
    this.region = region;
    this.own = region.orders();
  }

  Service service() {
    return Service.named(own.service)
        .tables(own.orders, own.lines, own.quotes)
        .handler(
            Handler.of(own.place, 1, this::place)
                .writes(own.orders, own.lines)
                .described("Opens an order with its lines."))
        .handler(
            Handler.of(own.addLine, 1, this::addLine)
                .writes(own.lines)
                .described("Adds to an open order."))
        .handler(
            Handler.of(own.changeQuantity, 1, this::changeQuantity)
                .writes(own.quantity)
                .described("Changes how many of a line an open order has."))
        .handler(
            Handler.answering(own.checkout, 1, this::checkout)
                .writes(own.total, own.status)
                .calls(region.billing().invoice)
                .described("Closes an order and bills it. Answers its total in pence."))
        .handler(
            Handler.of(own.release, 1, this::release)
                .writes(own.status)
                .calls(region.inventory().reserve, region.carrier().book)
                .described("Ships an order that is on credit hold."))
        .handler(
            Handler.answering(own.quote, 1, this::quote)
                .writes(own.quotes)
                .described("Answers the postage, in pence, for a basket."))
        .handler(
            Handler.of(own.creditChecked, 1, this::creditChecked)
                .writes(own.status)
                .calls(region.inventory().reserve, region.carrier().book)
                .internal())
        .handler(Handler.of(own.tracked, 1, this::tracked).writes(own.tracking).internal())
        // Staff see a whole order while they fix its address or leave a note. Those edits stand
        // whatever a repair does to the figures beside them. A discount or an approval does not.
        .independent(own.address, own.total, own.status, own.tracking)
        .independent(own.note, own.total, own.status, own.tracking)
        .independent(own.lineNote, own.price)
        .build();
  }

  private void place(Context context, Orders.Place input) {
    Rules.create(context, own.orders, input.order())
        .set(own.customer, input.customer())
        .set(own.address, input.address())
        .set(own.zone, input.zone())
        .set(own.status, Orders.OPEN);
    int number = 0;
    for (Orders.Line line : input.lines()) {
      insertLine(context, ++number, line);
    }
  }

  private void addLine(Context context, Orders.AddLine input) {
    orderIn(context, Orders.OPEN);
    insertLine(context, input.number(), input.line());
  }

  private void insertLine(Context context, int number, Orders.Line line) {
    if (number < 1 || number > Orders.MAX_LINES) {
      throw new Rejection("Lines are numbered from 1 to " + Orders.MAX_LINES);
    }
    Inventory inventory = region.inventory();
    BigDecimal price =
        line.price() != null
            ? line.price()
            : context.lookUp(inventory.products, line.product()).get(inventory.listPrice);
    if (price.signum() < 0) {
      throw new Rejection("A price cannot be below zero");
    }
    Rules.create(context, own.lines, Orders.lineKey(context.key(), number))
        .set(own.product, line.product())
        .set(own.quantity, Rules.positive("quantity", line.quantity()))
        .set(own.price, price);
  }

  private void changeQuantity(Context context, Orders.ChangeQuantity input) {
    orderIn(context, Orders.OPEN);
    context
        .row(own.lines, Orders.lineKey(input.order(), input.number()))
        .set(own.quantity, Rules.positive("quantity", input.quantity()));
  }

  private Orders.Price checkout(Context context, Orders.Order input) {
    Row order = orderIn(context, Orders.OPEN);
    List<Row> lines = lines(context);
    if (lines.isEmpty()) {
      throw new Rejection("The order has no lines");
    }
    long total = region.tariffs().postage(context, order.get(own.zone), grams(lines));
    for (Row line : lines) {
      long gross = Money.pence(line.get(own.price), line.get(own.quantity));
      total += Math.max(0, gross - line.find(own.discount).orElse(0L));
    }
    order.set(own.total, total).set(own.status, Orders.INVOICED);
    context.call(
        "invoice",
        region.billing().invoice,
        new Billing.Invoice(order.get(own.customer), input.order(), total));
    return new Orders.Price(total);
  }

  private void creditChecked(Context context, Orders.CreditChecked input) {
    Row order = context.row(own.orders, input.order());
    if (input.held()) {
      order.set(own.status, Orders.HELD);
    } else {
      ship(context, order);
    }
  }

  private void release(Context context, Orders.Order unused) {
    ship(context, orderIn(context, Orders.HELD));
  }

  private void ship(Context context, Row order) {
    order.set(own.status, Orders.RELEASED);
    List<Row> lines = lines(context);
    for (Row line : lines) {
      // Named by its line, so that a replay pairs it with the same call.
      context.call(
          line.key(),
          region.inventory().reserve,
          new Inventory.Movement(line.get(own.product), line.get(own.quantity)));
    }
    context.call(
        "parcel",
        region.carrier().book,
        new Carrier.Book(
            order.key(),
            order.get(own.customer),
            order.get(own.address),
            order.get(own.zone),
            grams(lines),
            order.get(own.total) >= SIGNATURE_FROM));
  }

  private void tracked(Context context, Orders.Tracked input) {
    context.row(own.orders, input.order()).set(own.tracking, input.tracking());
  }

  private Orders.Price quote(Context context, Orders.Quote input) {
    long grams = Rules.positive("weight", input.grams());
    long postage = region.tariffs().postage(context, input.zone(), grams);
    context
        .row(own.quotes, input.basket())
        .insert()
        .set(own.quotedZone, input.zone())
        .set(own.quotedPostage, postage);
    return new Orders.Price(postage);
  }

  private Row orderIn(Context context, String status) {
    Row order = context.row(own.orders, context.key());
    if (!order.get(own.status).equals(status)) {
      throw new Rejection("The order is not " + status);
    }
    return order;
  }

  private List<Row> lines(Context context) {
    return context.scan(own.lines, context.key() + "/", Orders.MAX_LINES);
  }

  private long grams(List<Row> lines) {
    return GRAMS_PER_ITEM * lines.stream().mapToLong(line -> line.get(own.quantity)).sum();
  }
}
