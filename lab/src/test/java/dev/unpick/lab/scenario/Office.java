package dev.unpick.lab.scenario;

import dev.unpick.sdk.Compensation;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Mail;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/** Bills orders at the shop's prices, and tells the outside world in every way there is. */
final class Office {
  static final Table ACCOUNTS = Table.of("office", "accounts");
  static final Field<Long> BALANCE = ACCOUNTS.counter("balance");
  static final Field<String> TRACKING = ACCOUNTS.text("tracking");

  static final Table ENTRIES = Table.of("ledger", "entries");
  static final Field<Long> POSTED = ENTRIES.integer("posted");

  /** The effects are named by their kinds. */
  record Order(String customer, String product, List<String> effects) {}

  record Sum(String customer, long amount) {
    Sum negated() {
      return new Sum(customer, -amount);
    }
  }

  record Booked(String customer, String tracking) {}

  static final Endpoint<Order> ORDER = new Endpoint<>("office", "order", Order.class, "customer");
  static final Endpoint<Order> BILL_LINE =
      new Endpoint<>("office", "billLine", Order.class, "customer");
  static final Endpoint<Booked> BOOKED =
      new Endpoint<>("office", "booked", Booked.class, "customer");
  static final Endpoint<Sum> POST = new Endpoint<>("ledger", "post", Sum.class, "customer");

  static final EffectKind<Mail> MAIL =
      EffectKind.through("smtp", "mail", Mail.class).correctedBy(Office::correction);

  /** Mail through a provider that deduplicates. */
  static final EffectKind<Mail> API_MAIL =
      EffectKind.through("http", "apiMail", Mail.class)
          .correctedBy(Office::correction)
          .deduplicatedFor(Duration.ofMinutes(30));

  static final EffectKind<Sum> LABEL =
      EffectKind.through("http", "label", Sum.class)
          .voidable()
          .deduplicatedFor(Duration.ofHours(24))
          .searchable()
          .onResult(BOOKED);
  static final EffectKind<Sum> POSTING =
      EffectKind.into(POST, "posting").reversedBy(Sum::negated).sentEvenIfLate();

  /** It cannot be taken back. */
  static final EffectKind<Sum> GIFT = EffectKind.through("http", "gift", Sum.class);

  /** Only orders of 10 or less get one. */
  static final EffectKind<Sum> COUPON = EffectKind.through("http", "coupon", Sum.class);

  /** The same, and worth sending however late. */
  static final EffectKind<Sum> REBATE =
      EffectKind.through("http", "rebate", Sum.class).sentEvenIfLate();

  private Office() {}

  /** Version 2 of the order handler rounds bills up to a multiple of four. */
  static Service service(int... versions) {
    Service.Builder office = Service.named("office").tables(ACCOUNTS);
    for (int version : versions) {
      office.handler(Handler.of(ORDER, version, (context, in) -> order(context, in, version)));
    }
    List.of(MAIL, API_MAIL, LABEL, POSTING, GIFT, COUPON, REBATE).forEach(office::effect);
    return office
        .handler(Handler.of(BILL_LINE, 1, Office::billLine))
        .handler(Handler.of(BOOKED, 1, Office::booked).internal())
        .build();
  }

  static Service ledger() {
    return Service.named("ledger")
        .tables(ENTRIES)
        .handler(
            Handler.of(
                    POST,
                    1,
                    (context, sum) ->
                        context
                            .row(ENTRIES, sum.customer + "/" + context.id("entry"))
                            .insert()
                            .set(POSTED, sum.amount))
                .internal())
        .build();
  }

  private static void order(Context context, Order order, int version) {
    long price = context.lookUp(Shop.PRODUCTS, order.product).get(Shop.PRICE);
    var sum = new Sum(order.customer, version == 1 ? price : Math.ceilDiv(price, 4) * 4);
    context.row(ACCOUNTS, order.customer).add(BALANCE, sum.amount);
    for (EffectKind<Mail> kind : List.of(MAIL, API_MAIL)) {
      if (order.effects.contains(kind.name())) {
        context.effect(kind.name(), kind, order.customer, new Mail("Order", "Pay " + sum.amount));
      }
    }
    for (EffectKind<Sum> kind : List.of(LABEL, POSTING, GIFT, COUPON, REBATE)) {
      boolean earned = price <= 10 || !List.of(COUPON, REBATE).contains(kind);
      if (order.effects.contains(kind.name()) && earned) {
        context.effect(kind.name(), kind, order.customer, sum);
      }
    }
  }

  private static void billLine(Context context, Order order) {
    long quantity = context.lookUp(Shop.LINES, order.product).get(Shop.QUANTITY);
    context.row(ACCOUNTS, order.customer).add(BALANCE, quantity);
  }

  private static void booked(Context context, Booked booked) {
    context.row(ACCOUNTS, booked.customer).set(TRACKING, booked.tracking);
    context.effect("track", MAIL, booked.customer, new Mail("Parcel", "Track " + booked.tracking));
  }

  private static Mail correction(List<Compensation.Change<Mail>> changes) {
    return new Mail(
        "Correction",
        changes.stream()
            .map(
                change ->
                    "Not %s: %s"
                        .formatted(
                            change.sent().body(),
                            change.right() == null ? "ignore it" : change.right().body()))
            .collect(Collectors.joining(". ")));
  }
}
