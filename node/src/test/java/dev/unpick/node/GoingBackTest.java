package dev.unpick.node;

import static dev.unpick.client.UnpickClient.await;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.client.Operator;
import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.Json;
import dev.unpick.node.auth.Role;
import dev.unpick.node.config.LayoutRecord;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.storage.file.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * On real replicas, one group loses writes that the others remember. Calls and revocations follow.
 */
@Timeout(300)
class GoingBackTest {
  private static final List<String> NODES = List.of("n1", "n2", "n3");
  private static final List<String> GROUPS = List.of("coordinator", "shop", "sales");
  private static final Table ITEMS = Table.of("shop", "items");
  private static final Field<Long> SOLD = ITEMS.counter("count");
  private static final Table POSTINGS = Table.of("sales", "items");
  private static final Field<Long> POSTED = POSTINGS.counter("count");

  record Sale(String item, long count) {}

  private static final Endpoint<Sale> SELL = new Endpoint<>("shop", "sell", Sale.class, "item");
  private static final Endpoint<Sale> POST = new Endpoint<>("sales", "post", Sale.class, "item");
  private static final List<Service> SERVICES =
      List.of(
          Service.named("shop")
              .tables(ITEMS)
              .handler(
                  Handler.of(
                      SELL,
                      1,
                      (context, sale) -> {
                        add(context.row(ITEMS, sale.item()), SOLD, sale);
                        context.call("post", POST, sale);
                      }))
              .build(),
          Service.named("sales")
              .tables(POSTINGS)
              .handler(
                  Handler.of(
                      POST,
                      1,
                      (context, sale) -> add(context.row(POSTINGS, sale.item()), POSTED, sale)))
              .build());

  enum Way {
    /** The other two nodes are gone. */
    RESUME,
    /** They start with no folders. */
    RESTORE
  }

  @TempDir Path folder;

  private ShopCluster shop;
  private UnpickClient client;

  /** Each sale has a digit of its own, so a total shows which stand, and how often. */
  @ParameterizedTest
  @CsvSource({"RESUME, shop", "RESUME, coordinator", "RESTORE, sales"})
  void allLaterWorkIsRight(Way way, String group) throws Exception {
    String layout = "services: [{name: shop}, {name: sales}]";
    try (var cluster = new ShopCluster(folder, 3, "", layout).start(SERVICES);
        UnpickClient connected = cluster.client()) {
      shop = cluster;
      client = connected;
      Path replica = LayoutRecord.replicaFolder(dataOf("n3"), GROUPS.indexOf(group));
      sell("owner", 1);
      awaitTotals(1);
      shop.stop("n1");
      sell("owner", 10);
      awaitTotals(11);
      shop.stop("n3");
      copy(replica, folder.resolve("old"));
      shop.start("n3", SERVICES);
      sell("owner", 100);
      sell("early", 1000);
      revoke("early");
      awaitTotals(111);

      List.of("n2", "n3").forEach(shop::stop);
      Folders.delete(replica);
      Files.move(folder.resolve("old"), replica);
      goOn(way);

      long kept = group.equals("shop") ? 11 : 111;
      sell("owner", 10_000);
      sell("late", 100_000);
      awaitTotals(110_000 + kept);
      revoke("late");
      awaitTotals(10_000 + kept);
      for (String revoked : List.of("early", "late")) {
        assertThatThrownBy(() -> sell(revoked, 1)).hasMessageContaining("revoked");
      }
    }
  }

  private void goOn(Way way) throws Exception {
    List.of("n1", "n2").forEach(node -> Folders.delete(dataOf(node)));
    for (String node : way == Way.RESTORE ? NODES : List.of("n3")) {
      shop.start(node, SERVICES);
    }
    for (int group = 0; group < GROUPS.size(); group++) {
      String path = "/v1/admin/groups/" + group + "/resume";
      List<String> gone = way == Way.RESUME ? List.of("n1", "n2") : List.of();
      String order = Json.write(new Orders.Resume(gone, "A fire"));
      // It is refused until the replica has opened.
      while (shop.send(2, shop.token("admin", Role.OPERATOR), "POST", path, order).statusCode()
          != 200) {
        Thread.sleep(50);
      }
    }
  }

  private void sell(String principal, long count) {
    await(
        client
            .session(shop.token(principal, Role.AGENT))
            .write(Request.invoke(SELL, new Sale("tea", count))));
  }

  private void revoke(String principal) {
    Operator operator = client.operator(shop.token("admin", Role.OPERATOR));
    var order = new Orders.Revoke(List.of(Orders.Target.of(principal)), "Wrong sales", true);
    long repair = await(operator.revoke(order)).id();
    StoredCluster.await("repair " + repair, () -> await(operator.show(repair)).settled());
  }

  private void awaitTotals(long total) {
    StoredCluster.await(
        "both totals to be " + total, () -> totalOf("shop") == total && totalOf("sales") == total);
  }

  private long totalOf(String service) {
    var session = client.session(shop.token("reader", Role.OPERATOR));
    var fields = await(session.get(Request.get(service, "items", "tea"))).fields();
    return fields == null ? 0 : fields.path("count").asLong();
  }

  private Path dataOf(String node) {
    return shop.cluster.nodeOrThrow(node).data();
  }

  private static void add(Row row, Field<Long> counter, Sale sale) {
    (row.exists() ? row : row.insert()).add(counter, sale.count());
  }

  private static void copy(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }
}
