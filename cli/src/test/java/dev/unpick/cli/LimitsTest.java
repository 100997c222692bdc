package dev.unpick.cli;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.wire.Orders;
import dev.unpick.client.wire.Webhooks;
import dev.unpick.model.Json;
import dev.unpick.model.webhook.EventType;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.PeerProof;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Tokens;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.Ports;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Takes the limits of docs/reference/limits.md to their largest, and then one further, on three
 * node processes with the default heap. JSON is written with ' for ".
 */
@SuppressWarnings("NullAway.Init")
@Timeout(600)
class LimitsTest {
  /** 48 take over a minute. See journal/bugs/K141-largest-actions-stop-nodes.md. */
  private static final int LARGE_ACTIONS = Integer.getInteger("largeActions", 1);

  private static final String GET =
      "{'op':'get','service':'warehouse','table':'box','key':'none'}".replace('\'', '"');

  private static LocalCluster nodes;
  private static HttpClient http;
  private static String token;

  interface Attempt {
    HttpResponse<String> at(int size) throws Exception;
  }

  record Limit(String what, int most, int refusal, Attempt attempt) {
    @Override
    public String toString() {
      return what;
    }
  }

  @BeforeAll
  static void up(@TempDir Path folder) throws Exception {
    Path classes = Path.of(Cafe.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    var file = new StringBuilder("name: limits\nservices: [{name: warehouse, partitions: 16}]\n");
    file.append("jars: [{path: '%s', settings: {warehouse: only}}]\nnodes:\n".formatted(classes));
    for (int node = 1; node <= 3; node++) {
      file.append(
          "  - {name: n%d, port: %d, peerPort: %d}\n"
              .formatted(node, Ports.reserve(), Ports.reserve()));
    }
    nodes = LocalCluster.of(Files.writeString(folder.resolve("cluster.yaml"), file));
    http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    nodes.up(_ -> {});
    token =
        new Tokens("limits", KeyRing.open(nodes.cluster().secrets()))
            .mint(Identity.of("admin", Role.OPERATOR, Duration.ofHours(1)));
  }

  @AfterEach
  void noNodeHasStopped() throws Exception {
    for (URI node : nodes.cluster().urls()) {
      assertThat(send(HttpRequest.newBuilder(node.resolve("/v1/whoami"))).statusCode())
          .isEqualTo(200);
    }
  }

  @AfterAll
  static void down() {
    nodes.kill();
    http.shutdownNow();
  }

  static List<Limit> limits() {
    return List.of(
        new Limit("a key", 255, 413, size -> upsert("k".repeat(size), "")),
        new Limit(
            "an idempotency key",
            255,
            413,
            size ->
                post(
                    "upsert",
                    "'table':'box','key':'i','idempotencyKey':'" + "i".repeat(size) + "'")),
        new Limit("an input", 262_144, 413, LimitsTest::input),
        new Limit(
            "a number's digits", 100, 413, size -> upsert("n", "'weight':" + "9".repeat(size))),
        new Limit("a decimal's places", 100, 413, size -> upsert("d", "'weight':1e-" + size)),
        new Limit("a value", 262_144, 500, size -> work("v", "text", size, 1)),
        new Limit("an exponent's digits", 9, 413, LimitsTest::exponent),
        new Limit("a counter", 0, 422, size -> upsert("c", "'count':100000000000000000" + size)),
        new Limit("context operations", 100_000, 500, size -> work("o", "operate", 0, size)),
        new Limit("calls", 4096, 500, size -> work("c", "call", 0, size)),
        new Limit("look-ups", 256, 500, size -> work("l", "lookUp", 0, size)),
        new Limit("receipts", 256, 413, LimitsTest::receipts),
        new Limit("a scan", 10_000, 500, size -> work("s", "scan", 0, size)),
        new Limit("full texts written", 16, 500, size -> work("w" + size, "write", 0, size)),
        new Limit("wide texts read", 16, 500, size -> work(stocked("r", size), "read", 0, size)),
        new Limit(
            "wide texts deleted", 16, 500, size -> work(stocked("d", size), "delete", 0, size)),
        new Limit("wide texts in a row", 21, 500, LimitsTest::wideRow),
        new Limit("a body", 8 << 20, 413, size -> batch(1, size)),
        new Limit("a deployment's upload", 64 << 20, 413, LimitsTest::upload),
        new Limit("webhooks", 16, 409, LimitsTest::webhooks),
        new Limit("a batch", 4096, 413, size -> batch(size, 1 << 20)),
        new Limit(
            "KiB of a request line",
            15,
            413,
            size -> send(request("whoami?" + "&".repeat(size << 10)))),
        new Limit(
            "KiB of headers",
            15,
            413,
            size -> send(request("whoami").header("Padding", "p".repeat(size << 10)))));
  }

  @ParameterizedTest
  @MethodSource("limits")
  void theLargestWorks_andOneMoreIsRefusedForGood(Limit limit) throws Exception {
    succeeds(limit.attempt.at(limit.most));

    HttpResponse<String> refused = limit.attempt.at(limit.most + 1);
    assertThat(refused.statusCode()).as(refused.body()).isEqualTo(limit.refusal);
  }

  /**
   * Each reads, replaces and writes seven wide texts, and saves their rows. An eighth is too much.
   */
  @Test
  void soItIsWithAllThatAnActionSaves() throws Exception {
    var keys = new ArrayList<String>();
    for (int action = 0; action < LARGE_ACTIONS; action++) {
      keys.add(stocked("large" + action + "-", 8));
    }
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      for (Future<HttpResponse<String>> action :
          keys.stream().map(key -> threads.submit(() -> work(key, "wideSwap", 0, 7))).toList()) {
        succeeds(action.get());
      }
    }
    assertThat(work(keys.getFirst(), "wideSwap", 0, 8).body()).contains("too large");
  }

  @Test
  void andWithALineOfAStream() throws Exception {
    assertThat(statusOfALine(8 << 20)).isEqualTo(200);
    assertThat(statusOfALine((8 << 20) + 1)).isEqualTo(413);
  }

  @Test
  void andWithATablesFields() throws Exception {
    String texts = IntStream.range(0, 61).mapToObj(it -> ",'t" + it + "':'x'").collect(joining());
    succeeds(upsert("full", "'count':1,'weight':1" + texts));
    String row = post("get", "'table':'box','key':'full'").body();
    assertThat(Json.read(row, JsonNode.class).required("fields")).hasSize(63);

    Table wide = Table.of("warehouse", "wide");
    IntStream.range(0, 63).forEach(it -> wide.text("t" + it));
    assertThatThrownBy(() -> wide.text("more")).hasMessageContaining("more than 63 fields");
  }

  private static int statusOfALine(int bytes) throws Exception {
    var line = HttpRequest.BodyPublishers.ofString(GET + " ".repeat(bytes - GET.length()) + "\n");
    int status;
    do {
      String result = send(request("stream").POST(line)).body();
      JsonNode answer = Json.read(result.strip(), JsonNode.class);
      status = answer.has("receipt") ? 200 : answer.findPath("status").asInt();
    } while (status == 429 || status == 503);
    return status;
  }

  private static HttpResponse<String> upload(int bytes) throws Exception {
    for (int offset = 0; ; offset += Orders.Upload.PIECE_BYTES) {
      int size = Math.min(Orders.Upload.PIECE_BYTES, bytes - offset);
      String piece = Base64.getEncoder().encodeToString(new byte[size]);
      String proof = PeerProof.of(nodes.cluster().secrets(), PeerProof.uploading(1, offset, piece));
      String body = Json.write(new Orders.Upload(1, offset, piece, proof));
      HttpResponse<String> response =
          send(request("deployments/upload").POST(HttpRequest.BodyPublishers.ofString(body)));
      if (offset + size == bytes) {
        return response;
      }
      succeeds(response);
    }
  }

  private static HttpResponse<String> input(int chars) throws Exception {
    int frame = Json.write(new Warehouse.Job("i", "", 0, 0)).length();
    return work("i", "x".repeat(chars - frame), 0, 0);
  }

  /** No decimal field can hold such a number, but an input can. */
  private static HttpResponse<String> exponent(int digits) throws Exception {
    return post(
        "invoke", "'handler':'weigh','input':{'key':'e','grams':1e-" + "1".repeat(digits) + "}");
  }

  private static HttpResponse<String> receipts(int count) throws Exception {
    var receipts = new ArrayList<JsonNode>();
    for (int row = 0; row < count; row++) {
      receipts.add(
          Json.read(post("get", "'table':'box','key':'cited" + row + "'").body(), JsonNode.class)
              .required("receipt"));
    }
    return post("upsert", "'table':'box','key':'citing','receipts':" + Json.write(receipts));
  }

  /** They name the cluster's own node, and an event that does not happen here. */
  private static HttpResponse<String> webhooks(int count) throws Exception {
    String url = nodes.cluster().urls().getFirst().toString();
    var add = new Webhooks.Add("hook" + count, url, List.of(EventType.DECISION_OPENED), "a test");
    if (count > 1) {
      succeeds(webhooks(count - 1));
    }
    return send(
        request("webhooks")
            .header("Idempotency-Key", add.name())
            .POST(HttpRequest.BodyPublishers.ofString(Json.write(add))));
  }

  private static HttpResponse<String> wideRow(int fields) throws Exception {
    for (int field = 0; field < fields - 1; field += 4) {
      succeeds(work("row" + fields, "wideFields", field, Math.min(4, fields - 1 - field)));
    }
    return work("row" + fields, "wideFields", fields - 1, 1);
  }

  private static HttpResponse<String> batch(int lines, int bytes) throws Exception {
    String body = String.join("\n", Collections.nCopies(lines, GET));
    return send(
        request("batch")
            .expectContinue(true)
            .POST(HttpRequest.BodyPublishers.ofString(body + " ".repeat(bytes - body.length()))));
  }

  private static String stocked(String name, int rows) throws Exception {
    for (int row = 0; row < rows; row += 8) {
      succeeds(work(name + rows, "wideRows", row, Math.min(8, rows - row)));
    }
    return name + rows;
  }

  private static HttpResponse<String> work(String key, String step, int from, int times)
      throws Exception {
    return post(
        "invoke",
        "'handler':'work','idempotencyKey':'%s','input':%s"
            .formatted(UUID.randomUUID(), Json.write(new Warehouse.Job(key, step, from, times))));
  }

  private static HttpResponse<String> upsert(String key, String fields) throws Exception {
    return post("upsert", "'table':'box','key':'%s','fields':{%s}".formatted(key, fields));
  }

  private static HttpResponse<String> post(String op, String members) throws Exception {
    String body = ("{'service':'warehouse'," + members + "}").replace('\'', '"');
    return send(request(op).POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  private static HttpRequest.Builder request(String path) {
    return HttpRequest.newBuilder(nodes.cluster().urls().getFirst().resolve("/v1/" + path));
  }

  /** It is repeated for as long as it is told to retry. */
  private static HttpResponse<String> send(HttpRequest.Builder request) throws Exception {
    HttpRequest whole = request.header("Authorization", "Bearer " + token).build();
    while (true) {
      HttpResponse<String> response = http.send(whole, HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() != 429 && response.statusCode() != 503) {
        return response;
      }
      assertThat(nodes.nodes()).allMatch(node -> node.process().isPresent());
      Thread.sleep(100);
    }
  }

  private static void succeeds(HttpResponse<String> response) {
    assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
  }
}
