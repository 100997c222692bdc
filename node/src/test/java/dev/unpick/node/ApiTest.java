package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Batches;
import dev.unpick.model.Json;
import dev.unpick.model.Limits;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Scope;
import dev.unpick.node.auth.Tokens;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The HTTP API as curl sees it. Bodies are written with ' for ". */
@SuppressWarnings("NullAway.Init")
@Timeout(60)
class ApiTest {
  private static ShopCluster shop;
  private static String agent;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    shop = new ShopCluster(folder, 1, "").start();
    agent = shop.token("agent", Role.AGENT);
  }

  @AfterAll
  static void stop() {
    shop.close();
  }

  private static HttpResponse<String> post(String token, String op, String body, String... headers)
      throws Exception {
    return shop.send(token, "POST", "/v1/" + op, body.replace('\'', '"'), headers);
  }

  private static JsonNode ok(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
    return Json.read(response.body(), JsonNode.class);
  }

  private static JsonNode item(String key) throws Exception {
    return ok(post(agent, "get", "{'service':'shop','table':'items','key':'%s'}".formatted(key)));
  }

  private static void assertProblem(HttpResponse<String> response, String type, String detail) {
    JsonNode problem = Json.read(response.body(), JsonNode.class);
    assertThat(problem.path("type").asText())
        .as(response.body())
        .isEqualTo("urn:unpick:problem:" + type);
    assertThat(problem.path("detail").asText()).contains(detail);
    assertThat(problem.path("status").asInt()).isEqualTo(response.statusCode());
    assertThat(response.headers().firstValue("Content-Type")).hasValue("application/problem+json");
    assertThat(response.headers().firstValue("Retry-After").isPresent())
        .isEqualTo(problem.path("retryable").asBoolean());
  }

  @Test
  void editsKeepValuesExactly() throws Exception {
    String row = "'service':'shop','table':'items','key':'tëa/😀'";
    assertThat(item("tëa/😀").get("fields").isNull()).isTrue();

    ok(
        post(
            agent,
            "insert",
            "\uFEFF{%s,\r\n'fields':{'price':1.10,'note':'a\\nb'}}".formatted(row)));
    JsonNode read = item("tëa/😀");
    assertThat(read.get("fields")).hasToString("{\"price\":1.10,\"note\":\"a\\nb\",\"sold\":0}");

    ok(post(agent, "set", "{%s,'fields':{'price':2.500}}".formatted(row)));
    ok(
        post(
            agent,
            "save",
            "{%s,'fields':{'price':1.10,'note':null,'sold':0},'receipts':[%s]}"
                .formatted(row, read.get("receipt"))));
    assertThat(item("tëa/😀").get("fields"))
        .hasToString("{\"price\":2.500,\"note\":null,\"sold\":0}");

    ok(post(agent, "delete", "{%s}".formatted(row)));
    assertThat(item("tëa/😀").get("fields").isNull()).isTrue();
  }

  @Test
  void aSavedWriteKeepsItsAnswerWhereItsReceiptCannotBeVerified() throws Exception {
    String sell =
        "{'input':{'count':2,'item':'rotated'},'service':'shop','handler':'sell','receipts':['%s']}";
    String receipt = item("rotated").get("receipt").asText();
    String foreign = (receipt.startsWith("A") ? "B" : "A") + receipt.substring(1);
    JsonNode first = ok(post(agent, "invoke", sell.formatted(receipt), "Idempotency-Key", "r1"));

    assertThat(ok(post(agent, "invoke", sell.formatted(foreign), "Idempotency-Key", "r1")))
        .isEqualTo(first);
    assertProblem(
        post(agent, "invoke", sell.formatted(foreign), "Idempotency-Key", "r2"),
        "stale-receipt",
        "retired key");
    assertThat(item("rotated").at("/fields/sold").asInt()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({
    "price, 1e101, too-large",
    "price, -1e-101, too-large",
    "price, 1e2147483647, too-large",
    "price, 1e-2147483647, too-large",
    "price, 1e99999999999, too-large",
    "sold, 1000000000000000001, rejected",
    "sold, 9223372036854775808, bad-request",
    "sold, 1e999999999, bad-request",
  })
  void anOversizedNumberIsTheSendersFault(String field, String number, String problem)
      throws Exception {
    String edit =
        "{'service':'shop','table':'items','key':'huge','fields':{'%s':%s}}"
            .formatted(field, number);
    assertProblem(post(agent, "insert", edit), problem, "");
  }

  @Test
  void aRepeatedKeyGetsTheFirstAnswer() throws Exception {
    String sell = "{'input':{'count':2,'item':'once'},'service':'shop','handler':'sell'}";
    JsonNode first = ok(post(agent, "invoke", sell, "Idempotency-Key", "k"));

    assertThat(ok(post(agent, "invoke", sell, "Idempotency-Key", "k"))).isEqualTo(first);
    assertProblem(
        post(agent, "invoke", sell.replace('2', '3'), "Idempotency-Key", "k"), "key-reused", "");
    assertThat(item("once").at("/fields/sold").asInt()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          invoke | [] | bad-request | must be a JSON object
          invoke | {'service':'shop' | bad-request | end-of-input
          invoke | {'service':'shop','service':'sales'} | bad-request | Duplicate field
          invoke | {'service':'shop','principal':'root'} | bad-request | no member "principal"
          invoke | {'service':'shops'} | not-found | no service shops
          invoke | {'service':'shop','handler':'buy','input':{}} | not-found | It has: [sell]
          invoke | {'service':'shop','handler':'audit','input':{'item':'x','count':1}} | forbidden | internal
          invoke | {'service':'shop','handler':'sell','input':{'count':1}} | bad-request | needs its key, item
          invoke | {'service':'shop','handler':'sell','input':{'item':'x','count':'1'}} | bad-request | count
          invoke | {'service':'shop','handler':'sell','input':{'item':'x','count':0}} | rejected | Sell one or more
          invoke | {'service':'shop','handler':'sell','input':{'item':'x','count':1},'receipts':['?']} | bad-request | not a receipt
          insert | {'service':'shop','table':'things','key':'x'} | not-found | It has: [items]
          insert | {'service':'shop','table':'items','key':7} | bad-request | key must be a string
          insert | {'service':'shop','table':'items','key':'x','fields':{'price':'1'}} | bad-request | price
          insert | {'service':'shop','table':'items','key':'x','fields':{'cost':1}} | bad-request | cost
          delete | {'service':'shop','table':'items','key':'x','fields':{}} | bad-request | delete takes no fields
          erase | {} | not-found | no endpoint POST /v1/erase
          """)
  void aMistakeIsNamedAndChangesNothing(String op, String body, String type, String detail)
      throws Exception {
    assertProblem(post(agent, op, body), type, detail);
    assertThat(item("x").get("fields").isNull()).isTrue();
  }

  @Test
  void inputPastALimitIsRefused() throws Exception {
    String sell = "{'service':'shop','handler':'sell','input':{'item':'%s','count':1,'tags':%s}}";

    assertProblem(post(agent, "invoke", sell.formatted("k".repeat(256), "[]")), "too-large", "key");
    assertProblem(
        post(agent, "invoke", sell.formatted("k", "[".repeat(10_000))),
        "too-large",
        "nesting depth");
    assertProblem(
        post(agent, "invoke", sell.formatted("k", "['" + "x".repeat(Limits.INPUT_CHARS) + "']")),
        "too-large",
        "input");
    assertProblem(
        post(agent, "batch", "{}\n".repeat(Batches.MAX_REQUESTS + 1)), "too-large", "4096");
    assertProblem(post(agent, "batch", " ".repeat(Batches.MAX_BYTES + 1)), "too-large", "bytes");
  }

  @Test
  void aHeadPastItsLimitGetsAProblemDocument() throws Exception {
    assertProblem(shop.send(agent, "GET", "/" + "x".repeat(20_000), ""), "too-large", "line");
    assertProblem(post(agent, "get", "{}", "Cookie", "x".repeat(70_000)), "too-large", "header");
  }

  @ParameterizedTest
  @CsvSource({"/v1/audit?limit=%zz, Accept: */*", "/v1/schema, Content-Length: x"})
  void aMalformedHeadIsNotWorthRetrying(String target, String header) throws IOException {
    URI node = shop.cluster.urls().getFirst();
    String request =
        String.join(
            "\r\n",
            "GET " + target + " HTTP/1.1",
            "Host: localhost",
            "Connection: close",
            "Authorization: Bearer " + shop.token("auditor", Role.AUDITOR),
            header,
            "\r\n");
    try (var socket = new Socket(node.getHost(), node.getPort())) {
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));

      assertThat(socket.getInputStream())
          .asString(StandardCharsets.UTF_8)
          .contains(" 400 ", "urn:unpick:problem:bad-request");
    }
  }

  @Test
  void bodiesThatStallWithoutATokenKeepNobodyOut() throws Exception {
    URI node = shop.cluster.urls().getFirst();
    int most = Batches.MAX_BYTES;
    long room = Math.clamp(Runtime.getRuntime().maxMemory() / 16, 2L * most, 256 << 20);
    byte[] head =
        "POST /v1/batch HTTP/1.1\r\nHost: localhost\r\nContent-Length: %s\r\n\r\n"
            .formatted(most)
            .getBytes(StandardCharsets.UTF_8);
    var body = new byte[most];
    var sockets = new ArrayList<Socket>();
    try {
      for (; room > 0; room -= most - 1) {
        sockets.add(new Socket(node.getHost(), node.getPort()));
        sockets.getLast().getOutputStream().write(head);
        sockets.getLast().getOutputStream().write(body, 0, (int) Math.min(room, most - 1));
      }
      // The node reads the last of those bodies while it answers these.
      for (int attempt = 0; attempt < 50; attempt++) {
        item("any");
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  @Test
  void aSemicolonInAQueryIsPartOfItsValue() throws Exception {
    String insert = "{'service':'shop','table':'items','key':'%s','fields':{'note':'%s'}}";
    ok(post(agent, "insert", insert.formatted("semi", "another row")));
    ok(post(agent, "insert", insert.formatted("semi;colon", "this row")));
    String history = "/v1/cells/history?service=shop&table=items&key=semi;colon";

    assertThat(shop.send(shop.token("sam", Role.STAFF), "GET", history, "").body())
        .contains("this row")
        .doesNotContain("another row");
  }

  @Test
  void aBatchOfLargeReadsIsAnsweredInPartAndTheClientFetchesTheRest() throws Exception {
    String row = "'service':'shop','table':'items','key':'large'";
    String note = "x".repeat(200_000);
    ok(post(agent, "insert", "{%s,'fields':{'note':'%s'}}".formatted(row, note)));

    assertThat(
            post(agent, "batch", "{'op':'get',%s}\n".formatted(row).repeat(50))
                .body()
                .lines()
                .map(line -> Json.read(line, JsonNode.class).at("/problem/status").asInt(200)))
        .hasSize(50)
        .containsOnly(200, 429);
    try (UnpickClient client = shop.client()) {
      var reads =
          Stream.generate(() -> client.get(agent, Request.get("shop", "items", "large", "note")))
              .limit(50)
              .toList();
      assertThat(reads)
          .allMatch(read -> String.valueOf(UnpickClient.await(read).fields()).contains(note));
    }
  }

  @Test
  void aConnectionOutlivesARefusalOfABodyThatWasNeverRead() throws Exception {
    for (int i = 0; i < 3; i++) {
      assertProblem(
          post("nonsense", "invoke", " ".repeat(Batches.MAX_BYTES)), "unauthenticated", "token");
      item("x");
    }
  }

  @Test
  void answeredBodiesNoLongerCountAgainstTheNodesMemory() throws Exception {
    String padded =
        "{'service':'shop','table':'items','key':'x'}" + " ".repeat(Batches.MAX_BYTES / 2);
    for (long sent = 0; sent < 300_000_000; sent += padded.length()) {
      ok(post(agent, "get", padded));
    }
  }

  @Test
  void aPrincipalPastItsRateIsToldToRetry(@TempDir Path folder) throws Exception {
    try (var strict = new ShopCluster(folder, 1, "limits: {requestsPerSecond: 20}").start()) {
      String get =
          "{'token':'%s','op':'get','service':'shop','table':'items','key':'x'}\n"
              .replace('\'', '"');
      String body =
          get.formatted(strict.token("greedy", Role.AGENT)).repeat(1000)
              + get.formatted(strict.token("modest", Role.AGENT));

      List<String> results = strict.send(null, "POST", "/v1/batch", body).body().lines().toList();

      assertThat(results)
          .anyMatch(
              line -> line.contains("greedy may send") && line.contains("\"retryable\":true"));
      assertThat(results).anyMatch(line -> line.startsWith("{\"index\":1000,\"fields\""));
    }
  }

  @Test
  void eachLineOfABatchHasItsOwnPrincipalAndResult() throws Exception {
    String reader =
        shop.token(
            Identity.of("reader", Role.AGENT, Duration.ofHours(1))
                .withScope(Scope.parse("shop:read")));
    String sell =
        "{'token':'%s','op':'invoke','service':'shop','handler':'sell','input':{'item':'lines','count':1}}";
    String body =
        String.join(
            "\r\n",
            sell.formatted(agent),
            sell.formatted(reader),
            "",
            "{'op':",
            sell.formatted("nonsense"),
            "{'op':'get','service':'shop','table':'items','key':'lines'}",
            "{'token':'%s','op':'get','service':'sales','table':'quotes','key':'1'}"
                .formatted(reader),
            sell.formatted(agent));

    List<JsonNode> results =
        shop.send(null, "POST", "/v1/batch", body.replace('\'', '"'))
            .body()
            .lines()
            .map(line -> Json.read(line, JsonNode.class))
            .sorted(Comparator.comparingInt(result -> result.path("index").asInt()))
            .toList();

    assertThat(results)
        .extracting(result -> result.at("/problem/status").asInt(200))
        .containsExactly(200, 403, 400, 401, 401, 403, 200);
    assertThat(item("lines").at("/fields/sold").asInt()).isEqualTo(2);
  }

  @Test
  void theSchemaShowsOnlyWhatTheTokenReaches() throws Exception {
    String narrow =
        shop.token(
            Identity.of("narrow", Role.AGENT, Duration.ofHours(1))
                .withScope(Scope.parse("shop:read")));
    JsonNode services = ok(shop.send(narrow, "GET", "/v1/schema", "")).path("services");

    assertThat(services).hasSize(1);
    assertThat(services.at("/0/handlers")).hasSize(1);
    assertThat(services.at("/0/handlers/0/input/required")).hasToString("[\"item\",\"count\"]");
    assertThat(services.at("/0/handlers/0/input/properties/tags/items/type").asText())
        .isEqualTo("string");
  }

  @Test
  void metricsCountWritesAndRefusals() throws Exception {
    ok(
        post(
            agent,
            "invoke",
            "{'service':'shop','handler':'sell','input':{'item':'metric','count':1}}"));
    post(agent, "get", "{}");

    assertThat(shop.send(shop.token("prometheus", Role.AUDITOR), "GET", "/metrics", "").body())
        .containsPattern("unpick_write_duration_seconds_count [1-9]")
        .containsPattern("(?s)(unpick_write_stage_seconds_count\\S+ [1-9].*){4}")
        .containsPattern("unpick_refusals_total\\{problem=\"bad-request\"} [1-9]")
        .contains("unpick_replica_leader{group=\"shop/1\"} 1.0");
  }

  @ParameterizedTest
  @CsvSource({"batch", "stream"})
  void aKeyForAWholeBatchIsRefused(String path) throws Exception {
    String sell =
        "{'op':'invoke','input':{'count':2,'item':'keyed'},'service':'shop','handler':'sell'}";

    assertProblem(post(agent, path, sell, "Idempotency-Key", "k"), "bad-request", "each line");
    assertThat(item("keyed").path("fields").isNull()).isTrue();
  }

  @Test
  void aLineOfABatchThatIsNotUtf8FailsAlone() throws Exception {
    String lines =
        "\u00e9\n{\"op\":\"get\",\"service\":\"shop\",\"table\":\"items\",\"key\":\"x\"}";
    var request =
        HttpRequest.newBuilder(shop.cluster.urls().getFirst().resolve(Batches.PATH))
            .header("Authorization", "Bearer " + agent)
            .POST(HttpRequest.BodyPublishers.ofString(lines, StandardCharsets.ISO_8859_1));

    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      assertThat(http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body().lines())
          .satisfiesExactlyInAnyOrder(
              bad -> assertThat(bad).contains("\"index\":0", "not UTF-8"),
              good -> assertThat(good).contains("\"index\":1", "receipt"));
    }
  }

  @Test
  void aGrantThatIsRepeatedUnderItsKeyIsTheSameGrant() throws Exception {
    var ids = new ArrayList<JsonNode>();
    for (String key : List.of("one", "one", "two")) {
      ids.add(ok(post(agent, "grants", "{'name':'scout'}", "Idempotency-Key", key)).get("id"));
    }
    String other = "{'name':'scout','scope':'shop:read'}";
    ids.add(ok(post(agent, "grants", other, "Idempotency-Key", "one")).get("id"));

    assertThat(ids.getFirst()).isEqualTo(ids.get(1)).isNotIn(ids.get(2), ids.get(3));
  }

  @Test
  void aGrantEndsWithTheKeyOfTheTokenThatAskedForIt(@TempDir Path folder) throws Exception {
    try (ShopCluster own = new ShopCluster(folder, 1, "").start()) {
      Path secrets = own.cluster.secrets();
      String leaked = own.token("agent", Role.AGENT);
      String fresh =
          new Tokens(own.cluster.name(), KeyRing.rotate(secrets))
              .mint(Identity.of("agent", Role.AGENT, Duration.ofHours(1)));
      ok(own.send(fresh, "GET", "/v1/whoami", ""));
      String grant =
          ok(own.send(leaked, "POST", "/v1/grants", "{\"name\":\"x\"}")).get("token").asText();

      var retired = new Tokens(own.cluster.name(), KeyRing.retireOlder(secrets));

      assertThatThrownBy(() -> retired.verify(grant, Instant.now()))
          .hasMessageContaining("retired");
    }
  }

  @Test
  void theQuotesAroundAKeyAreNoPartOfIt() throws Exception {
    String sell = "{'input':{'count':2,'item':'quoted'},'service':'shop','handler':'sell'%s}";
    String keyed = sell.formatted(",'idempotencyKey':'q'");
    JsonNode first = ok(post(agent, "invoke", sell.formatted(""), "Idempotency-Key", "\"q\""));

    assertThat(ok(post(agent, "invoke", keyed))).isEqualTo(first);
    assertThat(ok(post(agent, "invoke", keyed, "Idempotency-Key", "\"q\""))).isEqualTo(first);
    assertThat(item("quoted").at("/fields/sold").asInt()).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"/health/live", "/health/ready", "/v1/schema", "/console/"})
  void headIsAnsweredAsGetIs(String path) throws Exception {
    var response = shop.send(agent, "HEAD", path, "");

    assertThat(response.statusCode()).isEqualTo(200);
    assertThat(response.body()).isEmpty();
  }

  @Test
  void aKeyThatIsOnRecordWithQuotesIsStillFound() throws Exception {
    String sell = "{'input':{'count':2,'item':'kept'},'service':'shop','handler':'sell'}";
    JsonNode first = ok(post(agent, "invoke", sell, "Idempotency-Key", "\"\\\"old\\\"\""));

    assertThat(ok(post(agent, "invoke", sell, "Idempotency-Key", "\"old\""))).isEqualTo(first);
  }
}
