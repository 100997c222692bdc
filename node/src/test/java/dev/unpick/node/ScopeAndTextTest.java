package dev.unpick.node;

import static dev.unpick.client.UnpickClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.model.Json;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.Paging;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Scope;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a node shows holds nothing from outside a token's scope, and loses no text. */
@SuppressWarnings("NullAway.Init")
class ScopeAndTextTest {
  private static final Table RATES = Table.of("shop", "rates");
  private static final Field<String> RATE = RATES.text("rate");
  private static final Table NOTES = Table.scannable("sales", "notes");
  private static final Field<String> BODY = NOTES.text("body");
  private static final Endpoint<Key> PRICE = new Endpoint<>("sales", "price", Key.class, "key");
  private static final Endpoint<Key> CHAIN = new Endpoint<>("sales", "chain", Key.class, "key");
  private static final Endpoint<Key> COUNT = new Endpoint<>("sales", "count", Key.class, "key");
  private static final Endpoint<Key> BOOK = new Endpoint<>("shop", "book", Key.class, "key");

  private static ShopCluster shop;
  private static UnpickClient client;
  private static String admin;

  record Key(String key) {}

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    shop =
        new ShopCluster(folder, 1, "")
            .start(
                List.of(
                    Service.named("shop")
                        .tables(RATES)
                        .handler(Handler.of(BOOK, 1, (_, _) -> {}))
                        .build(),
                    Service.named("sales")
                        .tables(NOTES)
                        .handler(Handler.of(PRICE, 1, ScopeAndTextTest::price))
                        .handler(
                            Handler.of(
                                CHAIN,
                                1,
                                (context, _) -> context.lookUp(RATES, rate(context)).get(RATE)))
                        .handler(Handler.answering(COUNT, 1, ScopeAndTextTest::count))
                        .build()));
    client = shop.client();
    admin = shop.token("admin", Role.OPERATOR);
  }

  @AfterAll
  static void stop() {
    client.close();
    shop.close();
  }

  private static String rate(Context context) {
    return context.lookUp(RATES, context.key()).get(RATE);
  }

  private static void price(Context context, Key input) {
    context.call("book", BOOK, new Key("at " + Long.parseLong(rate(context))));
  }

  private static List<Integer> count(Context context, Key input) {
    return Stream.of("/", "/\uffff")
        .map(end -> context.scan(NOTES, input.key() + end, 100).size())
        .toList();
  }

  private static String till(String scope) {
    return shop.token(
        Identity.of("till", Role.AGENT, Duration.ofHours(1)).withScope(Scope.parse(scope)));
  }

  private static String post(String token, String path, String json) throws Exception {
    return shop.send(token, "POST", path, json.replace('\'', '"')).body();
  }

  private static String get(String token, String path) throws Exception {
    return shop.send(token, "GET", path, "").body();
  }

  private static String tool(String token, String name, String arguments) throws Exception {
    return post(
        token,
        "/mcp",
        "{'jsonrpc':'2.0','id':1,'method':'tools/call','params':{'name':'%s','arguments':%s}}"
            .formatted(name, arguments));
  }

  private static void edit(String token, String op, String key, String rate) throws Exception {
    assertThat(
            post(
                token,
                "/v1/" + op,
                "{'service':'shop','table':'rates','key':'%s','fields':{'rate':'%s'}}"
                    .formatted(key, rate)))
        .contains("action");
  }

  @Test
  void aDecisionShowsNoValueFromOutsideTheScope() throws Exception {
    edit(admin, "insert", "d", "confidential");
    edit(shop.token("bot", Role.AGENT), "set", "d", "987654321987");
    post(
        till("sales:write"),
        "/v1/invoke",
        "{'service':'sales','handler':'price','input':{'key':'d'}}");
    String order =
        post(
            admin,
            "/v1/revocations",
            "{'targets':[{'principal':'bot'}],'reason':'r','apply':true}");
    String repair = "/v1/repairs/" + Json.read(order, JsonNode.class).get("id");
    while (!Json.read(get(admin, repair), JsonNode.class).get("state").asText().equals("done")) {
      Thread.onSpinWait();
    }

    for (String shown : decisions(till("sales:write"))) {
      assertThat(shown)
          .contains("now-throws", "shop.rates", "shop.book")
          .doesNotContain("confidential", "987654321987");
    }
    for (String shown : decisions(till("sales:write shop:read"))) {
      assertThat(shown).contains("confidential", "at 987654321987", "NumberFormatException");
    }
  }

  private static List<String> decisions(String token) throws Exception {
    return List.of(
        get(token, "/v1/decisions"),
        get(token, "/v1/decisions/groups"),
        tool(token, "decisions_list", "{}"));
  }

  @Test
  void aRefusalShowsNoValueFromOutsideTheScope() throws Exception {
    edit(admin, "insert", "r", "confidential");
    for (var handler :
        Map.of("price", "handler-failed", "chain", "shop.rates has no row").entrySet()) {
      for (String shown : refusals(till("sales:write"), handler.getKey())) {
        assertThat(shown).contains(handler.getValue()).doesNotContain("confidential");
      }
      for (String shown : refusals(till("sales:write shop:read"), handler.getKey())) {
        assertThat(shown).contains(handler.getValue(), "confidential");
      }
    }
  }

  /** The last is repeated under one key, and so comes from the record. */
  private static List<String> refusals(String token, String handler) throws Exception {
    String call = "'service':'sales','handler':'" + handler + "','input':{'key':'r'}}";
    return List.of(
        post(token, "/v1/invoke", "{" + call),
        post(admin, "/v1/batch", "{'op':'invoke','token':'" + token + "'," + call),
        tool(
            token,
            "sales-call-" + handler,
            "{'input':{'key':'r'},'receipts':[],'idempotencyKey':'" + handler + "'}"));
  }

  @Test
  void oddTextIsScannedAndExportedPageByPage() {
    List<String> keys =
        List.of("u/?", "u/\\\"", "u/\ud800", "u/\ud801", "u/😀", "u/\uffff", "u/\uffffz", "u0");
    for (String key : keys) {
      var fields = Json.MAPPER.createObjectNode().put(BODY.name(), "cut " + key);
      await(client.write(admin, Request.insert("sales", "notes", key, fields)));
    }

    assertThat(
            await(client.write(admin, Request.invoke("sales", "count", "{\"key\":\"u\"}")))
                .answer())
        .isEqualTo("[7,2]");

    var halved = new CellName("sales", "notes", "u/\ud800", null);
    assertThatThrownBy(() -> client.inspect().history(halved, new Paging(null, 1)))
        .hasMessageContaining("surrogate");

    var paged = new ArrayList<String>();
    String cursor = null;
    do {
      var page = client.inspect().exportRows("sales", "notes", new Paging(cursor, 1));
      page.items().forEach(row -> paged.add(row.key() + " " + row.fields().get("body").asText()));
      cursor = page.next();
    } while (cursor != null && paged.size() <= keys.size());

    assertThat(paged)
        .containsExactlyElementsOf(keys.stream().map(key -> key + " cut " + key).toList());
  }
}
