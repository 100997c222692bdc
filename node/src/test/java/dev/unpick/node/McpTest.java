package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.model.Json;
import dev.unpick.node.auth.Role;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the specification demands of a Streamable HTTP server. Bodies are written with ' for ". */
@SuppressWarnings("NullAway.Init")
@Timeout(60)
class McpTest {
  private static final String GET = "'name':'shop-get','arguments':{'table':'items','key':'x'}";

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

  /** In the body, RPC, META and GET stand for the members that a good request has. */
  private static HttpResponse<String> post(
      @Nullable String version, @Nullable String method, String body) throws Exception {
    var headers = new ArrayList<>(List.of("Mcp-Name", "shop-get"));
    if (version != null) {
      headers.addAll(List.of("MCP-Protocol-Version", version));
    }
    if (method != null) {
      headers.addAll(List.of("Mcp-Method", method));
    }
    String json =
        body.replace("RPC", "'jsonrpc':'2.0'")
            .replace("META", meta(version == null ? "2026-07-28" : version))
            .replace("GET", GET)
            .replace('\'', '"');
    return shop.send(agent, "POST", "/mcp", json, headers.toArray(String[]::new));
  }

  private static String meta(String version) {
    return "'_meta':{'io.modelcontextprotocol/protocolVersion':'"
        + version
        + "','io.modelcontextprotocol/clientCapabilities':{}}";
  }

  private static JsonNode json(HttpResponse<String> response) {
    return Json.read(response.body(), JsonNode.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          2026-07-28 | tools/call | {RPC,'id':7,'method':'tools/call','params':{GET}} | 400 | -32602 | 7
          2099-01-01 | tools/call | {RPC,'id':7,'method':'tools/call','params':{GET}} | 400 | -32022 | 7
          2099-01-01 | tools/call | {RPC,'id':7,'method':'tools/call','params':{GET,META}} | 400 | -32022 | 7
                     | tools/call | {RPC,'id':7,'method':'tools/call','params':{GET,META}} | 400 | -32020 | 7
          2026-07-28 |            | {RPC,'id':7,'method':'tools/call','params':{GET,META}} | 400 | -32020 | 7
          2026-07-28 | =?base64?dG9vbHMvY2FsbA==?= | {RPC,'id':7,'method':'tools/call','params':{GET,META}} | 400 | -32020 | 7
          2026-07-28 | tools/call | {RPC,'id':7,'method':'tools/call','params':{'name':'shop-edit',META}} | 400 | -32020 | 7
          2026-07-28 | initialize | {RPC,'id':7,'method':'initialize','params':{META}} | 404 | -32601 | 7
          2026-07-28 | a/b        | {RPC,'id':7,'method':'a/b','params':{META}} | 404 | -32601 | 7
          2026-07-28 | tools/list | {RPC,'id':7,'method':'tools/list','params':{'cursor':'x',META}} | 400 | -32602 | 7
          2026-07-28 | tools/call | {RPC,'method':'tools/call','params':{GET,META}} | 400 | -32600 |
          2026-07-28 | tools/call | {RPC,'id':null,'method':'tools/call','params':{GET,META}} | 400 | -32600 |
          2026-07-28 | tools/call | {RPC,'id':1.5,'method':'tools/call','params':{GET,META}} | 400 | -32600 |
          2025-11-25 | | {RPC,'method':'tools/call','params':{GET}} | 400 | -32600 |
          2025-11-25 | | {'jsonrpc':'1.0','id':7,'method':'tools/call','params':{GET}} | 400 | -32600 | 7
          2025-11-25 | | {RPC,'id':7,'method':'tools/list','params':[]} | 400 | -32600 | 7
          2025-11-25 | | {RPC,'id':7} | 400 | -32600 | 7
          2025-11-25 | | {RPC,'id':7,'method':'tools/call'} | 200 | -32602 | 7
          2025-11-25 | | {RPC,'id':7,'method':'tools/call','params':{'name':'shop-get','arguments':[]}} | 200 | -32602 | 7
          2025-11-25 | | {RPC,'id':7,'method':'tools/list','params':{'cursor':'x'}} | 200 | -32602 | 7
                     | | {RPC,'id':7,'method':'initialize'} | 200 | -32602 | 7
          1999-01-01 | | {RPC,'method':'notifications/initialized'} | 400 | -32022 |
                     | | null | 400 | -32600 |
                     | | [] | 400 | -32600 |
                     | | { | 400 | -32700 |
          """)
  void aMistakeGetsItsErrorCode(
      @Nullable String version,
      @Nullable String method,
      String body,
      int status,
      int code,
      @Nullable Integer id)
      throws Exception {
    HttpResponse<String> response = post(version, method, body);

    assertThat(json(response).at("/error/code").asInt()).as(response.body()).isEqualTo(code);
    assertThat(response.statusCode()).isEqualTo(status);
    assertThat(json(response).path("id")).hasToString(id == null ? "" : id.toString());
    assertThat(response.headers().firstValue("Content-Type")).hasValue("application/json");
  }

  @Test
  void everyVersionThatIsNamedIsServed() throws Exception {
    String discover = "{RPC,'id':1,'method':'server/discover','params':{META}}";
    JsonNode found = json(post("2026-07-28", "server/discover", discover)).path("result");
    JsonNode versions = found.path("supportedVersions");

    assertThat(versions).extracting(JsonNode::asText).startsWith("2026-07-28", "2025-11-25");
    assertThat(found.has("ttlMs") && found.has("cacheScope")).isTrue();
    assertThat(json(post("2099-01-01", "server/discover", discover)).at("/error/data/supported"))
        .isEqualTo(versions);
    for (JsonNode version : versions) {
      String call = "{RPC,'id':1,'method':'tools/call','params':{GET,META}}";
      assertThat(post(version.asText(), "tools/call", call).body()).contains("receipt");
    }
  }

  @Test
  void anOlderClientIsServedWithoutASession() throws Exception {
    String initialize =
        "{RPC,'id':1,'method':'initialize','params':{'protocolVersion':'2099-01-01',"
            + "'capabilities':{},'clientInfo':{'name':'test','version':'1'}}}";

    assertThat(json(post("2099-01-01", null, initialize)).at("/result/protocolVersion").asText())
        .isEqualTo("2025-11-25");
    for (String quiet :
        List.of("{RPC,'method':'notifications/initialized'}", "{RPC,'id':1,'result':{}}")) {
      assertThat(post("2025-11-25", null, quiet).statusCode()).isEqualTo(202);
    }
    assertThat(post(null, null, "{RPC,'id':'a','method':'tools/call','params':{GET}}").body())
        .contains("receipt");
    for (String method : List.of("GET", "DELETE")) {
      assertThat(shop.send(agent, method, "/mcp", "").statusCode()).isEqualTo(405);
    }
  }

  /** No token is sent, so 401 means that the origin has passed. */
  @ParameterizedTest
  @CsvSource({
    "POST, 127.0.0.1:7100, http://127.0.0.1:7100, 401",
    "POST, [::1]:7100, http://[::1]:7100, 401",
    "POST, localhost:7100, http://localhost:7100, 401",
    "POST, localhost:7100, http://localhost:3000, 403",
    "POST, localhost:7100, null, 403",
    "POST, rebound.example:7100, http://rebound.example:7100, 403",
    "GET, localhost:7100, http://other.example, 403"
  })
  void aPageMustComeFromTheNodeItself(String method, String host, String origin, int status)
      throws IOException {
    URI node = shop.cluster.urls().getFirst();
    String request =
        "%s /mcp HTTP/1.1\r\nHost: %s\r\nOrigin: %s\r\nConnection: close\r\n\r\n"
            .formatted(method, host, origin);
    try (var socket = new Socket(node.getHost(), node.getPort())) {
      socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));

      assertThat(socket.getInputStream())
          .asString(StandardCharsets.UTF_8)
          .startsWith("HTTP/1.1 " + status);
    }
  }

  @Test
  void callsThatWaitForAGroupWithoutALeaderCrowdNothingOut(@TempDir Path folder) throws Exception {
    String call =
        ("{'jsonrpc':'2.0','id':1,'method':'tools/call','params':{" + GET + "}}")
            .replace('\'', '"');
    try (var down = new ShopCluster(folder, 3, "");
        var _ = Node.start(down.cluster, "n1", Shop.SERVICES, () -> {});
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      String token = down.token("agent", Role.AGENT);
      Callable<HttpResponse<String>> read = () -> down.send(token, "POST", "/mcp", call);
      assertThat(down.send(token, "POST", "/mcp", call.replace("call", "list")).statusCode())
          .isEqualTo(200);

      assertThat(threads.invokeAll(Collections.nCopies(1200, read)))
          .extracting(answer -> answer.resultNow().statusCode())
          .containsOnly(200);

      Callable<HttpResponse<String>> poll = () -> down.send(token, "GET", "/v1/decisions", "");
      assertThat(threads.invokeAll(Collections.nCopies(1200, poll)))
          .extracting(answer -> answer.resultNow().statusCode())
          .containsOnly(503);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          shop-call-sell | 'input':{'item':'a','count':1,'tags':null},WRITE
          shop-call-sell | 'input':{'item':'b','count':2.0},WRITE
          shop-call-sell | 'input':{'item':'c','count':1e1},WRITE
          shop-edit      | 'table':'items','key':'d','op':'insert','fields':{},'clear':[],WRITE
          shop-edit      | 'table':'items','key':'d','op':'delete','fields':{},'clear':null,WRITE
          shop-get       | 'table':'items','key':'d','select':null
          decisions_list | 'cursor':''
          decisions_list | 'cursor':null
          """)
  void aToolTakesWhatClientsFillIn(String tool, String arguments) throws Exception {
    String write = "'receipts':[],'idempotencyKey':'" + arguments.hashCode() + "'";
    String call =
        "{RPC,'id':1,'method':'tools/call','params':{'name':'%s','arguments':{%s}}}"
            .formatted(tool, arguments);

    JsonNode answer = json(post("2025-11-25", null, call.replace("WRITE", write)));

    assertThat(answer.at("/result/isError")).as("%s", answer).hasToString("false");
  }
}
