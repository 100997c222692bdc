package dev.unpick.node.local;

import static dev.unpick.client.UnpickClient.await;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.Operator;
import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.core.Settings;
import dev.unpick.model.Json;
import dev.unpick.node.Clients;
import dev.unpick.node.Node;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Tokens;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.node.config.NodeSpec;
import dev.unpick.node.config.ProcessLocale;
import dev.unpick.node.drill.Drill;
import dev.unpick.node.services.Fuel;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Row;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.io.File;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * The training run behind the {@link StartCache}: three throwaway nodes in one process take writes
 * and repair some. An operator's first repair then runs on code that the JIT already has profiles
 * of.
 */
final class Rehearsal {
  private static final int ORDERS = 20_000;
  private static final int ORDERS_IN_FLIGHT = 1000;
  private static final int DRILL_ROUNDS = 4;
  private static final int ITEMS = 20;
  private static final int CUSTOMERS = 2000;
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  private static final Table ITEM = Table.of("shop", "item");
  private static final Field<BigDecimal> PRICE = ITEM.decimal("price");
  private static final Table LINE = Table.of("shop", "line");
  private static final Field<BigDecimal> AMOUNT = LINE.decimal("amount");
  private static final Field<String> NAME = LINE.text("name");
  private static final Table ACCOUNT = Table.of("books", "account");
  private static final Field<Long> OWED = ACCOUNT.counter("owed");
  private static final Field<Boolean> HELD = ACCOUNT.flag("held");
  private static final Endpoint<Order> ORDER =
      new Endpoint<>("shop", "order", Order.class, "customer");
  private static final Endpoint<Charge> CHARGE =
      new Endpoint<>("books", "charge", Charge.class, "customer");

  record Order(String customer, long line, String item) {}

  record Charge(String customer, long cents) {}

  private Rehearsal() {}

  public static void main(String[] arguments) throws IOException {
    ProcessLocale.pin();
    Path folder = Files.createTempDirectory("unpick-rehearsal");
    int exitCode = 1;
    try {
      run(folder);
      try (var drill =
          new Drill(Settings.defaults("rehearsal"), folder.resolve("drill"), () -> {})) {
        IntStream.range(0, DRILL_ROUNDS).forEach(_ -> drill.round());
      }
      exitCode = 0;
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(Rehearsal.class).error("The rehearsal failed", e);
    } finally {
      try (Stream<Path> files = Files.walk(folder)) {
        files.sorted(Comparator.reverseOrder()).map(Path::toFile).forEach(File::delete);
      }
    }
    System.exit(exitCode);
  }

  private static void run(Path folder) throws IOException {
    Cluster cluster =
        ClusterFile.read(Files.writeString(folder.resolve("cluster.yaml"), clusterFile()));
    var tokens = new Tokens(cluster.name(), KeyRing.createIfMissing(cluster.secrets()));
    Function<String, String> tokenOf =
        name -> tokens.mint(Identity.of(name, Role.OPERATOR, Duration.ofHours(1)));
    var nodes = new ArrayList<Node>();
    try {
      for (NodeSpec spec : cluster.nodes()) {
        nodes.add(Node.start(cluster, spec.name(), services(), Fuel::refill));
      }
      try (var client =
          Clients.builder(cluster, tokenOf.apply("operator")).connectWithin(PATIENCE).connect()) {
        trade(client, tokenOf.apply("clerk"), tokenOf.apply("bot"));
        Operator operator = client.operator(tokenOf.apply("operator"));
        long id =
            await(
                    operator.revoke(
                        new Orders.Revoke(List.of(Orders.Target.of("bot")), "Rehearsal", true)))
                .id();
        if (!Waiting.until(() -> await(operator.show(id)).settled(), PATIENCE)) {
          throw new LocalFailure("The repair did not end");
        }
      }
    } finally {
      nodes.parallelStream().forEach(Node::close);
    }
  }

  private static void trade(UnpickClient client, String clerk, String bot) {
    for (int item = 0; item < ITEMS; item++) {
      await(client.write(clerk, Request.insert("shop", "item", "item" + item, price("1.50"))));
      if (item % 2 == 0) {
        await(client.write(bot, Request.set("shop", "item", "item" + item, price("150.00"))));
      }
    }
    for (int first = 0; first < ORDERS; first += ORDERS_IN_FLIGHT) {
      await(
          CompletableFuture.allOf(
              IntStream.range(first, first + ORDERS_IN_FLIGHT)
                  .mapToObj(
                      line ->
                          new Order("customer" + line / 3 % CUSTOMERS, line, "item" + line % ITEMS))
                  .map(
                      order ->
                          client.write(
                              order.line() % 7 == 0 ? bot : clerk, Request.invoke(ORDER, order)))
                  .toArray(CompletableFuture[]::new)));
      await(client.get(clerk, Request.get("books", "account", "customer0")));
    }
  }

  private static ObjectNode price(String amount) {
    return Json.MAPPER.createObjectNode().put("price", new BigDecimal(amount));
  }

  private static List<Service> services() {
    return List.of(
        Service.named("shop")
            .tables(ITEM, LINE)
            .handler(Handler.of(ORDER, 1, Rehearsal::order))
            .build(),
        Service.named("books")
            .tables(ACCOUNT)
            .handler(Handler.of(CHARGE, 1, Rehearsal::charge))
            .build());
  }

  private static void order(Context context, Order order) {
    BigDecimal price = context.lookUp(ITEM, order.item()).get(PRICE);
    context
        .row(LINE, order.customer() + "/" + order.line())
        .insert()
        .set(AMOUNT, price)
        .set(NAME, order.item());
    context.call("charge", CHARGE, new Charge(order.customer(), price.unscaledValue().longValue()));
  }

  private static void charge(Context context, Charge charge) {
    Row account = context.row(ACCOUNT, charge.customer());
    if (!account.exists()) {
      account.insert();
    }
    account.add(OWED, charge.cents());
    if (account.atLeast(OWED, 30_000)) {
      account.set(HELD, true);
    }
  }

  private static String clusterFile() throws IOException {
    var file =
        new StringBuilder(
            "name: rehearsal\nservices: [{name: shop, partitions: 2}, {name: books}]\nnodes:\n");
    for (int node = 0; node < 3; node++) {
      try (var port = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
          var peerPort = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        file.append(
            "  - {name: n%d, port: %d, peerPort: %d}\n"
                .formatted(node, port.getLocalPort(), peerPort.getLocalPort()));
      }
    }
    return file.toString();
  }
}
