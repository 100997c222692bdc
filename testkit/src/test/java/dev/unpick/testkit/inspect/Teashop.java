package dev.unpick.testkit.inspect;

import dev.unpick.core.inspect.Inspection;
import dev.unpick.core.inspect.Leaders;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.ActionId;
import dev.unpick.model.Json;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Reply;
import dev.unpick.model.view.Change;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.Paging;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.EffectKind;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Actor;
import dev.unpick.testkit.MemoryCluster;
import dev.unpick.testkit.TestCluster;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Two small services in which a wrong price reaches lines, invoices, a guard and the outside. */
final class Teashop {
  static final Table PRODUCT = Table.of("shop", "product");
  static final Field<BigDecimal> PRICE = PRODUCT.decimal("price");
  static final Table LINE = Table.of("shop", "line");
  static final Field<Long> TOTAL = LINE.integer("total");
  static final Field<String> NOTE = LINE.text("note");
  static final Table ACCOUNT = Table.of("books", "account");
  static final Field<Long> OWED = ACCOUNT.counter("owed");
  static final Field<Boolean> HELD = ACCOUNT.flag("held");

  record Order(String line, String customer, String product) {}

  record Charge(String customer, long amount) {}

  record Review(String customer, long limit) {}

  record Letter(long amount) {}

  static final Endpoint<Order> ORDER = new Endpoint<>("shop", "order", Order.class, "line");
  static final Endpoint<Charge> CHARGE =
      new Endpoint<>("books", "charge", Charge.class, "customer");
  static final Endpoint<Review> REVIEW =
      new Endpoint<>("books", "review", Review.class, "customer");
  static final EffectKind<Letter> INVOICE = invoice();
  static final EffectKind<Letter> WARNING = EffectKind.through("post", "warning", Letter.class);

  private Teashop() {}

  /** A kind's methods change it, so a test that wants it otherwise takes its own. */
  static EffectKind<Letter> invoice() {
    return EffectKind.through("post", "invoice", Letter.class).voidable();
  }

  /** Tea costs 1.10, and ann has an account. */
  static TestCluster open() {
    var test =
        TestCluster.of(
            Service.named("shop")
                .tables(PRODUCT, LINE)
                .handler(Handler.of(ORDER, 1, Teashop::order))
                .build(),
            Service.named("books")
                .tables(ACCOUNT)
                .handler(Handler.of(CHARGE, 1, Teashop::charge))
                .handler(Handler.of(REVIEW, 1, Teashop::review))
                .effect(INVOICE)
                .effect(WARNING)
                .build());
    test.as("owner").insert(PRODUCT, "tea", Map.of("price", new BigDecimal("1.10")));
    test.as("owner").insert(ACCOUNT, "ann", Map.of("held", false));
    return test;
  }

  private static void order(Context context, Order order) {
    long total =
        context.lookUp(PRODUCT, order.product()).get(PRICE).movePointRight(2).longValueExact();
    context.row(LINE, order.line()).insert().set(TOTAL, total);
    context.call("charge", CHARGE, new Charge(order.customer(), total));
  }

  private static void charge(Context context, Charge charge) {
    context.row(ACCOUNT, charge.customer()).add(OWED, charge.amount());
    context.effect("invoice", INVOICE, charge.customer(), new Letter(charge.amount()));
  }

  private static void review(Context context, Review review) {
    Row account = context.row(ACCOUNT, review.customer());
    if (account.atLeast(OWED, review.limit())) {
      account.set(HELD, true);
      context.effect("warning", WARNING, review.customer(), new Letter(review.limit()));
    }
  }

  /** The agent spoils the price, and lines 0 and up are ordered at it. */
  static void spoil(TestCluster test, int lines) {
    test.as("pricer").set(PRICE, "tea", new BigDecimal("99.00"));
    test.settleAfterEachWrite(false);
    for (int line = 0; line < lines; line++) {
      test.as("buyer").call(ORDER, new Order(Integer.toString(line), "ann", "tea"));
    }
    test.settleAfterEachWrite(true);
    test.settle();
  }

  /** Somebody reads a line's total and writes a note about it. */
  static ActionId remark(TestCluster test, String author, int line) {
    Actor actor = test.as(author);
    Long total = actor.read(TOTAL, Integer.toString(line));
    return actor.set(NOTE, Integer.toString(line), "costs " + total).action();
  }

  static Inspector inspect(TestCluster test) {
    return inspect(test, Viewer.operator("olga"));
  }

  /** Every query and answer goes through JSON, as it does between nodes. */
  static Inspector inspect(TestCluster test, Viewer viewer) {
    MemoryCluster cluster = test.cluster();
    Leaders leaders =
        asks ->
            asks.stream()
                .map(
                    ask ->
                        cluster.call(
                            cluster.group(ask.group()),
                            Json.read(Json.write(ask.command()), Command.class)))
                .map(reply -> Json.read(Json.write(reply), Reply.class))
                .toList();
    return new Inspection(cluster.catalog(), leaders, viewer);
  }

  static List<String> text(List<Change> changes) {
    return changes.stream()
        .map(
            each ->
                "%s %s %s: %s -> %s"
                    .formatted(each.table(), each.key(), each.field(), each.before(), each.after()))
        .toList();
  }

  /** Walks a listing in pages of a given size. */
  static <T> List<T> inPages(int size, Function<Paging, Page<T>> listing) {
    return Page.all(paging -> listing.apply(new Paging(paging.cursor(), size)));
  }
}
