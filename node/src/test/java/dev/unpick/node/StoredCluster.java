package dev.unpick.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.unpick.client.Operator;
import dev.unpick.client.Request;
import dev.unpick.client.Saved;
import dev.unpick.client.Session;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.ClusterStatus;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.Json;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Page;
import dev.unpick.node.auth.Role;
import dev.unpick.sdk.Service;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** Real nodes that run {@link StoredShop} on a folder's {@code data}, and their carrier. */
final class StoredCluster implements AutoCloseable {
  final UnpickClient client;
  final Operator operator;

  private boolean neededResume;

  final ShopCluster setUp;
  private final List<Node> nodes = new ArrayList<>();
  private final HttpServer carrier =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private final Map<String, String> carriedOut = new ConcurrentHashMap<>();
  private volatile boolean carrierIsBusy;

  /** Makes keys if the folder has none, and returns once every group has a leader. */
  StoredCluster(Path folder, boolean carrierIsBusy) throws IOException {
    this(folder, carrierIsBusy, StoredShop.SERVICES, 3, ShopCluster.onEveryNode(3));
  }

  StoredCluster(
      Path folder, boolean carrierIsBusy, List<Service> services, int nodeCount, String layout)
      throws IOException {
    this.carrierIsBusy = carrierIsBusy;
    carrier.createContext("/", this::answer);
    carrier.start();
    String settings =
        "retentionDays: %d\nconnectors: {carrier: {type: http, url: 'http://127.0.0.1:%d'}}"
            .formatted(StoredShop.CENTURY.toDays(), carrier.getAddress().getPort());
    setUp = new ShopCluster(folder, nodeCount, settings, layout);
    for (var node : setUp.cluster.nodes()) {
      nodes.add(Node.start(setUp.cluster, node.name(), services, () -> {}));
    }
    client = setUp.client();
    operator = client.operator(setUp.token("admin", Role.OPERATOR));
    await("leaders", this::isLed);
  }

  /** Whether some group started only with a resume. Closing fails if nobody asked about that. */
  boolean takeNeededResume() {
    boolean needed = neededResume;
    neededResume = false;
    return needed;
  }

  private boolean isLed() {
    ClusterStatus status = operator.status().join();
    for (ClusterStatus.Group group : status.groups()) {
      if (group.troubles().toString().contains(ClusterStatus.NEEDS_RESUME)) {
        neededResume = true;
        String path = "/v1/admin/groups/" + group.number() + "/resume";
        var order = new Orders.Resume(List.of(), "There are only copies");
        var _ =
            client
                .call(setUp.token("admin", Role.OPERATOR), "POST", path, order, JsonNode.class)
                .exceptionally(_ -> null)
                .join();
      }
    }
    return status.allLed();
  }

  void makeCarrierBusy() {
    carrierIsBusy = true;
  }

  /** What the carrier has done since this start, once for each idempotency key. */
  List<String> carriedOut() {
    return List.copyOf(carriedOut.values());
  }

  Session session(String principal) {
    return client.session(setUp.token(principal, Role.OPERATOR));
  }

  Saved write(String principal, Request.Write request) {
    return UnpickClient.await(session(principal).write(request));
  }

  /** A missing node if the row or the field is absent. */
  JsonNode read(String service, String table, String key, String field) {
    JsonNode row = session("reader").get(Request.get(service, table, key)).join().fields();
    return row == null ? Json.MAPPER.missingNode() : row.path(field);
  }

  long revoke(String principal, boolean apply) {
    var order = new Orders.Revoke(List.of(Orders.Target.of(principal)), "A wrong price", apply);
    return operator.revoke(order).join().id();
  }

  void awaitPlanned(long repair) {
    awaitState(repair, RepairView.State.PLANNED);
  }

  void awaitState(long repair, RepairView.State state) {
    await(repair + " " + state, () -> operator.show(repair).join().state() == state);
  }

  void applyAndSettle(RepairView plan) {
    awaitPlanned(plan.id());
    operator.apply(plan.id(), "Looks right", null).join();
    awaitSettled(plan.id());
  }

  /** Returns the HTTP status. */
  int move(int group) throws Exception {
    String path = "/v1/admin/groups/" + group + "/move";
    String token = setUp.token("admin", Role.OPERATOR);
    return setUp.send(token, "POST", path, "{\"reason\": \"A new machine\"}").statusCode();
  }

  List<Decision> decisions() {
    return Page.all(paging -> client.inspect().decisions(DecisionFilter.OPEN, paging));
  }

  void awaitSettled(long repair) {
    await("repair " + repair, () -> operator.show(repair).join().settled());
  }

  /** Answers that no handler was edited, for as long as a plan asks. */
  void vouchForCode(long plan) {
    awaitPlanned(plan);
    for (DecisionGroup group :
        client.inspect().decisionGroups(new DecisionFilter(plan, null, null))) {
      if (group.id().startsWith("code-unkept:")) {
        client
            .inspect()
            .decide(DecisionOrder.ofGroup("run", "Never edited", group.id()).onPlan(plan));
        vouchForCode(plan);
        return;
      }
    }
  }

  void awaitLabel(String order, String label) {
    await(label, () -> read("sales", "orders", order, "label").asText().equals(label));
  }

  void awaitCharge(String line) {
    await(line, () -> !read("shop", "lines", line, "cents").isMissingNode());
  }

  static void await(String what, BooleanSupplier condition) {
    long deadline = System.nanoTime() + Duration.ofMinutes(2).toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadline > 0) {
        throw new AssertionError("Gave up waiting for " + what);
      }
    }
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      JsonNode body = Json.MAPPER.readTree(exchange.getRequestBody());
      if (carrierIsBusy) {
        exchange.getResponseHeaders().add("Retry-After", "600");
        exchange.sendResponseHeaders(429, -1);
        return;
      }
      String label = body.path("reference").asText() + "-" + body.at("/payload/cents").asText();
      carriedOut.put(
          exchange.getRequestHeaders().getFirst("Idempotency-Key"),
          (exchange.getRequestURI().getPath().endsWith("/void") ? "void " : "book ") + label);
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(Json.write(Map.of("label", label)).getBytes(UTF_8));
    }
  }

  @Override
  public void close() {
    client.close();
    nodes.parallelStream().forEach(Node::close);
    setUp.close();
    carrier.stop(0);
    if (neededResume) {
      throw new AssertionError("A group started only with a resume");
    }
  }

  void noteToken(String principal, String reason) {
    operator.noteToken(setUp.token(principal, Role.OPERATOR), reason).join();
  }
}
