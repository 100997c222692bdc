package dev.unpick.examples.tidewell;

import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Table;
import java.math.BigDecimal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Orders and their lines, partitioned by order, and shipping quotes. */
public final class Orders {
  public static final int MAX_LINES = 2000;

  public static final String OPEN = "open";
  public static final String INVOICED = "invoiced";
  public static final String HELD = "held";
  public static final String RELEASED = "released";

  /**
   * One product on an order.
   *
   * @param price an agreed unit price in pounds; null for the list price
   */
  public record Line(String product, long quantity, @Nullable BigDecimal price) {}

  public record Place(
      String order, String customer, String address, String zone, List<Line> lines) {}

  public record AddLine(String order, int number, Line line) {}

  public record ChangeQuantity(String order, int number, long quantity) {}

  public record Order(String order) {}

  public record CreditChecked(String order, boolean held) {}

  public record Tracked(String order, String tracking) {}

  public record Quote(String basket, String zone, long grams) {}

  /** The answer to a quote or a checkout, in pence. */
  public record Price(long pence) {}

  public final String service;

  public final Table orders;
  public final Field<String> customer;
  public final Field<String> address;
  public final Field<String> zone;
  public final Field<String> note;
  public final Field<String> status;
  public final Field<Long> total;
  public final Field<String> tracking;
  public final Field<String> approval;

  /** Keyed by {@link #lineKey}. */
  public final Table lines;

  public final Field<String> product;
  public final Field<Long> quantity;
  public final Field<BigDecimal> price;
  public final Field<Long> discount;
  public final Field<String> lineNote;

  /** The latest quote for each shopping basket. */
  public final Table quotes;

  public final Field<String> quotedZone;
  public final Field<Long> quotedPostage;

  public final Endpoint<Place> place;
  public final Endpoint<AddLine> addLine;
  public final Endpoint<ChangeQuantity> changeQuantity;
  public final Endpoint<Order> checkout;
  public final Endpoint<CreditChecked> creditChecked;
  public final Endpoint<Order> release;
  public final Endpoint<Tracked> tracked;
  public final Endpoint<Quote> quote;

  Orders(String service) {
    this.service = service;

    orders = Table.of(service, "orders");
    customer = orders.text("customer");
    address = orders.text("address");
    zone = orders.text("zone");
    note = orders.text("note");
    status = orders.text("status");
    total = orders.integer("total");
    tracking = orders.text("tracking");
    approval = orders.text("approval");

    lines = Table.scannable(service, "lines");
    product = lines.text("product");
    quantity = lines.integer("quantity");
    price = lines.decimal("price");
    discount = lines.integer("discount");
    lineNote = lines.text("note");

    quotes = Table.of(service, "quotes");
    quotedZone = quotes.text("zone");
    quotedPostage = quotes.integer("postage");

    place = new Endpoint<>(service, "place", Place.class, "order");
    addLine = new Endpoint<>(service, "addLine", AddLine.class, "order");
    changeQuantity = new Endpoint<>(service, "changeQuantity", ChangeQuantity.class, "order");
    checkout = new Endpoint<>(service, "checkout", Order.class, "order");
    creditChecked = new Endpoint<>(service, "creditChecked", CreditChecked.class, "order");
    release = new Endpoint<>(service, "release", Order.class, "order");
    tracked = new Endpoint<>(service, "tracked", Tracked.class, "order");
    quote = new Endpoint<>(service, "quote", Quote.class, "basket");
  }

  /** {@code 536365/0007}. The number is padded so that a scan gives an order's lines in order. */
  public static String lineKey(String order, int number) {
    return order + "/" + "0".repeat(Math.max(0, 4 - Integer.toString(number).length())) + number;
  }
}
