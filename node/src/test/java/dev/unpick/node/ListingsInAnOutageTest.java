package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.Json;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Inspector;
import dev.unpick.node.auth.Role;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Ann and Ben each have a decision in both of the shop's partitions, and the first is down. */
@Timeout(180)
@SuppressWarnings("NullAway.Init")
class ListingsInAnOutageTest {
  private static final List<String> KEYS = List.of("d", "a");

  @AutoClose private static ShopCluster shop;
  @AutoClose private static UnpickClient client;
  private static String olga;

  @BeforeAll
  static void repairAndStopANode(@TempDir Path folder) throws Exception {
    String layout =
        """
        replicas: 1
        coordinator: {placement: [n1]}
        services:
          - {name: shop, partitions: 2, placement: [[n2], [n1]]}
          - {name: sales, placement: [[n2]]}
        """;
    shop = new ShopCluster(folder, 2, "", layout).start();
    client = shop.client();
    olga = shop.token("olga", Role.OPERATOR);
    for (String key : KEYS) {
      write("olga", Request.insert("shop", "items", key, price("1.10")));
      write("bot", Request.set("shop", "items", key, price("9.90")));
      for (String name : List.of("ann", "ben")) {
        String token = shop.token(name, Role.AGENT);
        var read = client.get(token, Request.get("shop", "items", key)).join();
        Request.Write write =
            name.equals("ann")
                ? Request.insert("shop", "items", key + "/ann", price("9.90"))
                : Request.invoke("shop", "sell", Json.write(new Shop.Sell(key, 1, null)));
        write(name, write.citing(List.of(read.receipt())));
      }
    }
    var order = new Orders.Revoke(List.of(new Orders.Target("bot", null, null)), "Wrong", true);
    long id = client.operator(olga).revoke(order).join().id();
    while (client.operator(olga).show(id).join().state() != RepairView.State.DONE) {
      Thread.sleep(20);
    }
    shop.stop("n2");
  }

  private static ObjectNode price(String amount) {
    return Json.MAPPER.valueToTree(Map.of("price", new BigDecimal(amount)));
  }

  private static void write(String principal, Request.Write write) {
    client.write(shop.token(principal, Role.AGENT), write).join();
  }

  private static void assertHasAnnsOneDecision(String problem) {
    JsonNode partial = Json.read(problem, JsonNode.class).path("partial");
    assertThat(partial.path("missing")).hasToString("[\"shop/0\",\"sales/0\"]");
    assertThat(partial.at("/known/items")).hasSize(1);
    assertThat(problem).contains("a/ann", "1.10");
  }

  @Test
  void theApiRefusesWithWhatIsKnown() throws Exception {
    var answer = shop.send(shop.token("ann", Role.AGENT), "GET", "/v1/decisions", "");

    assertThat(answer.statusCode()).isEqualTo(503);
    assertHasAnnsOneDecision(answer.body());
  }

  @Test
  void soDoesMcp() throws Exception {
    String call =
        """
        {"jsonrpc":"2.0","id":1,"method":"tools/call","params":{"name":"decisions_list"}}
        """;
    var answer =
        shop.send(
            shop.token("ann", Role.AGENT),
            "POST",
            "/mcp",
            call,
            "MCP-Protocol-Version",
            "2025-11-25",
            "Content-Type",
            "application/json");

    JsonNode result = Json.read(answer.body(), JsonNode.class).path("result");
    assertThat(result.path("isError").asBoolean()).as(answer.body()).isTrue();
    assertHasAnnsOneDecision(result.at("/content/0/text").asText());
  }

  @Test
  void whatWasShownOfAGroupCanBeDecided() {
    var missing = new ArrayList<String>();
    Inspector inspector = client.inspect(olga, missing::addAll);

    DecisionGroup group =
        inspector.decisionGroups(new DecisionFilter(null, null, "ben")).getFirst();
    var order = DecisionOrder.ofGroup("keep", "Fine", group.id()).asSeen(group.seen());

    assertThat(missing).containsExactly("shop/0", "sales/0");
    assertThat(inspector.decide(order).count()).isEqualTo(1);
  }

  @Test
  void theConsoleShowsWhatIsKnownUnderABanner() {
    try (var browser = new Browser()) {
      browser.open(shop.cluster.urls().getFirst());
      browser.type("token", olga);
      browser.click("Sign in");

      browser.sees("This page is incomplete: shop/0, sales/0 did not answer.", "bot");
      browser.run("location.hash = '#/declarations'");
      browser.sees("shop.sell", "items.sold", "This page is incomplete");
    }
  }
}
