package dev.unpick.node;

import static dev.unpick.client.UnpickClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.Request;
import dev.unpick.client.Session;
import dev.unpick.model.Json;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Scope;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What each kind of right allows, and shows. */
@SuppressWarnings("NullAway.Init")
@Timeout(60)
class HandlerScopeTest {
  private static ShopCluster shop;

  record Key(String key) {}

  private static Handler<Key> handler(String name) {
    return Handler.answering(new Endpoint<>("shop", name, Key.class, "key"), 1, (_, _) -> 1);
  }

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    Service service =
        Service.named("shop")
            .tables(Table.of("shop", "notes"), Table.of("shop", "ledger").handlersOnly())
            .handler(handler("pay"))
            .handler(handler("refund"))
            .handler(handler("balance").readOnly())
            .build();
    Service closed = Service.named("sales").tables(Table.of("sales", "log").handlersOnly()).build();
    shop = new ShopCluster(folder, 1, "").start(List.of(service, closed));
  }

  @AfterAll
  static void stop() {
    shop.close();
  }

  private static String token(String principal, String scope) {
    return scope.equals("auditor")
        ? shop.token(principal, Role.AUDITOR)
        : shop.token(
            Identity.of(principal, Role.AGENT, Duration.ofHours(1)).withScope(Scope.parse(scope)));
  }

  private static JsonNode post(String token, String path, String body) throws Exception {
    String method = body.isEmpty() ? "GET" : "POST";
    return Json.read(
        shop.send(token, method, path, body.replace('\'', '"')).body(), JsonNode.class);
  }

  @ParameterizedTest
  @CsvSource({
    "shop:write, pay refund balance get edit",
    "shop:read, balance get",
    "auditor, balance get",
    "shop:call, pay refund balance",
    "*:call, pay refund balance",
    "shop.pay:call, pay",
    "shop.balance:call, balance",
    "shop.pay:call shop:read, pay balance get",
    "sales:write sales.pay:call, ''"
  })
  void aTokenDoesAndIsOfferedExactlyThis(String scope, String expected) throws Exception {
    String token = token("someone", scope);
    var allowed = new ArrayList<String>();
    for (String what : List.of("pay", "refund", "balance", "get", "edit", "ledger")) {
      String op = what.equals("get") ? "get" : what.matches("edit|ledger") ? "upsert" : "invoke";
      String members =
          op.equals("invoke")
              ? "'handler':'%s','input':{'key':'k'}".formatted(what)
              : "'key':'k','table':'%s'".formatted(what.equals("ledger") ? what : "notes");
      int alone =
          post(token, "/v1/" + op, "{'service':'shop'," + members + "}").path("status").asInt(200);
      JsonNode line =
          post(token, "/v1/batch", "{'op':'%s','service':'shop',%s}".formatted(op, members));
      assertThat(alone).isIn(200, 403).isEqualTo(line.at("/problem/status").asInt(200));
      if (alone == 200) {
        allowed.add(what);
      }
    }
    JsonNode tools = post(token, "/mcp", "{'jsonrpc':'2.0','id':1,'method':'tools/list'}");

    assertThat(String.join(" ", allowed)).isEqualTo(expected);
    assertThat(tools.at("/result/tools").valueStream().map(tool -> tool.path("name").asText()))
        .doesNotContain("sales-edit")
        .filteredOn(name -> name.startsWith("shop-"))
        .map(name -> name.substring(name.lastIndexOf('-') + 1))
        .containsExactlyInAnyOrderElementsOf(allowed);
  }

  @Test
  void theSchemaShowsACallerOnlyItsHandlers() throws Exception {
    JsonNode services = post(token("a", "shop.pay:call"), "/v1/schema", "").path("services");

    assertThat(services).hasSize(1);
    assertThat(services.at("/0/tables")).isEmpty();
    assertThat(services.at("/0/handlers").findValuesAsText("name")).containsExactly("pay");
  }

  @ParameterizedTest
  @CsvSource({
    "shop:write, shop:call, true",
    "*:call, shop.pay:call, true",
    "shop.pay:call, shop.pay:call, true",
    "shop.pay:call, shop.refund:call, false",
    "shop.pay:call, shop:call, false",
    "shop:call, shop:read, false",
    "shop:call, *:call, false",
    "shop:read, shop.pay:call, false"
  })
  void delegatingNeverWidens(String own, String wanted, boolean granted) throws Exception {
    JsonNode grant =
        post(token("parent", own), "/v1/grants", "{'name':'child','scope':'" + wanted + "'}");

    assertThat(grant.path("status").asInt(200)).isEqualTo(granted ? 200 : 403);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"shop.pay:write", "shop.pay:read", "*.pay:call", "shop.pay", "shop.:call"})
  void onlyCallingTakesAHandler(String right) {
    assertThatThrownBy(() -> Scope.parse(right)).hasMessageContaining("is not a right");
  }

  @Test
  void aTokenDecidesOnlyAboutHandlersThatItMayCall() throws Exception {
    String operator = shop.token("olga", Role.OPERATOR);
    var ids = new ArrayList<String>();
    try (var client = shop.client()) {
      var row = Json.MAPPER.createObjectNode();
      await(client.write(token("bot", "*:write"), Request.insert("shop", "notes", "bad", row)));
      Session clerk = client.session(token("clerk", "shop:write"));
      await(clerk.get(Request.get("shop", "notes", "bad")));
      for (String handler : List.of("pay", "refund")) {
        ids.add(
            await(clerk.write(Request.invoke("shop", handler, "{\"key\":\"k\"}")))
                .action()
                .toString());
      }
    }
    post(
        operator, "/v1/revocations", "{'targets':[{'principal':'bot'}],'reason':'r','apply':true}");
    while (!post(operator, "/v1/repairs/1", "").path("state").asText().equals("done")) {
      Thread.sleep(10);
    }
    String narrow = token("clerk", "shop.pay:call");
    String undo = "{'choice':'undo','reason':'r','ids':['%s']}";

    assertThat(post(narrow, "/v1/decisions", "").path("items"))
        .map(item -> item.path("id").asText())
        .containsExactly(ids.getFirst());
    assertThat(post(narrow, "/v1/decisions", undo.formatted(ids.getLast())).path("status").asInt())
        .isEqualTo(409);
    assertThat(post(narrow, "/v1/decisions", undo.formatted(ids.getFirst())).has("repair"))
        .isTrue();
  }
}
