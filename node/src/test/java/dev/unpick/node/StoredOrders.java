package dev.unpick.node;

import static dev.unpick.node.StoredDataWriter.Story.fields;
import static java.util.Objects.requireNonNull;

import dev.unpick.client.Request;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.ActionId;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Amendment;
import dev.unpick.model.view.AmendmentOrder;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Page;
import dev.unpick.model.view.TimeRange;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * The story behind {@link StoredOrdersTest}. It gives every kind of order, and crashes with a
 * withheld repair, a plan, an outside effect and a replica's move open.
 */
final class StoredOrders {
  static final Table FEES = Table.of("shop", "fees");
  static final Field<Long> RATE = FEES.integer("rate");
  static final Field<Long> FEE = FEES.integer("fee");
  static final Field<Long> STAMPED = FEES.integer("stamped");

  record Of(String customer) {}

  static final Endpoint<Of> LEVY = new Endpoint<>("shop", "levy", Of.class, "customer");
  static final Endpoint<Of> STAMP = new Endpoint<>("shop", "stamp", Of.class, "customer");
  static final Endpoint<Of> REMIND = new Endpoint<>("shop", "remind", Of.class, "customer");

  private static final String LAYOUT =
      """
      replicas: 3
      coordinator: {nodes: [n1, n2, n3]}
      services:
        - {name: shop, partitions: 2, nodes: [n1, n2, n3]}
        - {name: sales, placement: [[n1, n2, %s]]}
      """;

  private final StoredCluster cluster;
  private final StoredDataWriter.Story shop;

  private StoredOrders(StoredCluster cluster) {
    this.cluster = cluster;
    shop = new StoredDataWriter.Story(cluster);
  }

  static void main(String[] arguments) throws Exception {
    StoredDataWriter.haltOnFailure();
    Path folder = Path.of(arguments[0]);
    List<Service> faulty = List.of(faultyShop().build(), StoredShop.sales());
    try (var cluster = new StoredCluster(folder, false, faulty, 4, LAYOUT.formatted("n3"))) {
      var story = new StoredOrders(cluster);
      story.shop.stockTheShop();
      story.amend();
      story.replace();
      story.shop.runADeepChain();
      story.useFaultyHandlers();
    }
    var story = new StoredOrders(open(folder));
    story.patchAndRun();
    story.leaveWorkOpen();
    // An attempt that is in flight at the crash would await a decision.
    StoredCluster.await(
        "the carrier's refusal",
        () ->
            story.cluster.client.inspect().backlogs().partitions().stream()
                .anyMatch(it -> !it.failure().isEmpty()));
    Runtime.getRuntime().halt(0);
  }

  /** With mended handlers, and a file that moves sales from n3 to n4. */
  static StoredCluster open(Path folder) throws IOException {
    Service mended =
        faultyShop()
            .handler(Handler.of(LEVY, 2, (context, _) -> setFromRate(context, FEE, 10)))
            .handler(Handler.of(STAMP, 2, (context, _) -> setFromRate(context, STAMPED, 100)))
            .build();
    return new StoredCluster(
        folder, false, List.of(mended, StoredShop.sales()), 4, LAYOUT.formatted("n4"));
  }

  private static Service.Builder faultyShop() {
    return StoredShop.shop()
        .tables(FEES)
        .handler(Handler.of(LEVY, 1, (context, _) -> setFromRate(context, FEE, 1)))
        .handler(Handler.of(REMIND, 1, (context, of) -> context.call("stamp", STAMP, of)))
        .handler(
            Handler.of(
                STAMP,
                1,
                (_, _) -> {
                  throw new IllegalStateException("Out of ink");
                }));
  }

  private static void setFromRate(Context context, Field<Long> field, long times) {
    Row fees = context.row(FEES, context.key());
    fees.set(field, fees.get(RATE) * times);
  }

  /** The first request that ran a handler on a key, or the first such call. */
  static ActionId find(StoredCluster cluster, String handler, String key) {
    var all = new TimeRange(0, Long.MAX_VALUE);
    return Page.all(paging -> cluster.client.inspect().exportHistory("shop", all, paging)).stream()
        .map(record -> record.action())
        .filter(action -> action.handler().equals(handler) && action.key().equals(key))
        .findFirst()
        .orElseThrow()
        .id();
  }

  static void amend(StoredCluster cluster, Amendment... amendments) {
    var order = new AmendmentOrder(List.of(amendments), "Miscounted", null, null);
    cluster.applyAndSettle(cluster.operator.amend(order).join());
  }

  private void amend() {
    ActionId miscounted = shop.takeTea("till", 2).action();
    ActionId mistaken = shop.takeTea("till", 4).action();
    amend(
        cluster, Amendment.replace(miscounted, fields("{\"count\": 1}")), Amendment.undo(mistaken));
    shop.orderAndLabel("o1", "bob", "cake", 400);
    amend(cluster, Amendment.replace(find(cluster, "charge", "bob"), fields("{\"cents\": 300}")));
  }

  private void replace() {
    shop.misprice("tea", "25.00");
    shop.orderAndLabel("o2", "ann", "tea", 2500);
    shop.noteCitingAmount("o2");
    cluster.awaitSettled(cluster.revoke("tea-bot", true));
    cluster.awaitLabel("o2", "o2-250");
    decide(onlyQuestion("replace").withInput(fields("{\"fields\": {\"note\": \"cheap\"}}")));
  }

  private void useFaultyHandlers() {
    shop.insert("fees", "ann", "{\"rate\": 2}");
    cluster.write("rate-bot", Request.set("shop", "fees", "ann", fields("{\"rate\": 3}")));
    cluster.write("till", Request.invoke(LEVY, new Of("ann")));
    cluster.write("till", Request.invoke(REMIND, new Of("ann")));
    StoredCluster.await("the failed call", () -> !cluster.decisions().isEmpty());
  }

  private void patchAndRun() {
    var patch = new Orders.Patch("shop", "levy", 1, 2, null, null, "Ten times the rate");
    StoredCluster.await(
        "the deployment", () -> cluster.operator.patch(patch).handle((_, e) -> e == null).join());
    cluster.applyAndSettle(cluster.operator.list(Long.MAX_VALUE, 1).join().getFirst());
    decide(onlyQuestion("run"));
  }

  private void leaveWorkOpen() {
    shop.misprice("jam", "11.00");
    shop.orderAndLabel("o3", "ann", "jam", 1100);
    shop.misprice("cake", "40.00");
    shop.orderAndLabel("o4", "ann", "cake", 4000);
    // The limit must come before the plan has counted its effect.
    long withheld = cluster.revoke("jam-bot", false);
    cluster.operator.apply(withheld, "Send nothing", 0L).join();
    cluster.awaitState(withheld, RepairView.State.NEEDS_APPROVAL);
    cluster.awaitPlanned(cluster.revoke("cake-bot", false));
    cluster.makeCarrierBusy();
    shop.order("o5", "ann", "tea");
  }

  private DecisionOrder onlyQuestion(String choice) {
    return DecisionOrder.of(choice, "Checked", List.of(cluster.decisions().getFirst().id()));
  }

  private void decide(DecisionOrder order) {
    cluster.awaitSettled(requireNonNull(cluster.client.inspect().decide(order).repair()));
  }
}
