package dev.unpick.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.model.Json;
import dev.unpick.model.attach.Sync;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.PeerProof;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Scope;
import dev.unpick.testsupport.Ports;
import io.modelcontextprotocol.json.McpJsonDefaults;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Holds a running node to its OpenAPI description: the endpoints, their bodies and their roles. */
@SuppressWarnings("NullAway.Init")
@Timeout(120)
class ContractTest {
  private static final List<Operation> OPERATIONS = new ArrayList<>();
  private static ShopCluster shop;
  private static JsonNode description;
  private static String operator;

  private final Set<String> succeeded = new TreeSet<>();

  private record Operation(String method, String path, JsonNode spec) {
    String id() {
      return spec.path("operationId").asText();
    }

    String url(String pathValue) {
      return path.replaceAll("\\{\\w+}", pathValue);
    }
  }

  @BeforeAll
  static void start(@TempDir Path folder) throws Exception {
    String layout = ShopCluster.onEveryNode(1).replace("]", ", {name: db, attached: true}]");
    shop = new ShopCluster(folder, 1, "", layout).start();
    operator = shop.token("admin", Role.OPERATOR);
    description =
        Json.read(shop.send(operator, "GET", "/v1/openapi.json", "").body(), JsonNode.class);
    for (var path : description.path("paths").properties()) {
      for (var method : path.getValue().properties()) {
        OPERATIONS.add(
            new Operation(
                method.getKey().toUpperCase(Locale.ROOT), path.getKey(), method.getValue()));
      }
    }
  }

  @AfterAll
  static void stop() {
    shop.close();
  }

  private static List<Operation> guarded() {
    return OPERATIONS.stream().filter(operation -> operation.spec().has("x-roles")).toList();
  }

  @Test
  void describesExactlyTheEndpointsThatAreMounted() {
    assertThat(shop.node("n1").endpoints())
        .extracting(route -> route.method() + " " + route.path().replaceAll(":(\\w+)", "{$1}"))
        .containsExactlyInAnyOrderElementsOf(
            guarded().stream().map(it -> it.method() + " " + it.path()).toList());
  }

  @Test
  void eachRoleReachesItsEndpointsAndNoOther() throws Exception {
    for (Operation operation : guarded()) {
      assertThat(status(null, operation)).as(operation.id()).isEqualTo(401);
      assertThat(status(operator + "x", operation)).as(operation.id()).isEqualTo(401);
      for (Role role : Role.values()) {
        boolean allowed =
            operation
                .spec()
                .path("x-roles")
                .valueStream()
                .anyMatch(
                    it ->
                        it.asText().equals(role.toString())
                            || (role == Role.ON_CALL && it.asText().equals("auditor")));
        int status = status(shop.token("someone", role), operation);
        assertThat(status).as("%s as %s", operation.id(), role).isLessThan(500).isNotEqualTo(401);
        assertThat(status != 403).as("%s as %s", operation.id(), role).isEqualTo(allowed);
      }
    }
  }

  @Test
  void whoeverIsOnCallCanBlockButNotApply() throws Exception {
    String token = shop.token("pager", Role.ON_CALL);
    String order = "{\"targets\":[{\"principal\":\"runaway\"}],\"reason\":\"Paged\",\"apply\":%s}";

    assertThat(shop.send(token, "POST", "/v1/revocations", order.formatted(true)).body())
        .contains("\"status\":403", "Nobody was blocked");
    assertThat(shop.send(token, "POST", "/v1/revocations", order.formatted(false)).statusCode())
        .isEqualTo(200);
  }

  private static int status(@Nullable String token, Operation operation) throws Exception {
    return shop.send(token, operation.method(), operation.url("999"), "").statusCode();
  }

  @Test
  void everyEndpointOfTheApiRefusesAQueryParameterThatItDoesNotHave() throws Exception {
    for (Operation operation : OPERATIONS) {
      String answer =
          shop.send(operator, operation.method(), operation.url("999") + "?since=1", "").body();
      assertThat(answer.contains("There is no query parameter \\\"since\\\""))
          .as("%s: %s", operation.id(), answer)
          .isEqualTo(operation.path().startsWith("/v1/"));
    }
  }

  @Test
  void aWriteWithItsKeyInTheQueryIsNotSaved() throws Exception {
    String row = "{'service':'shop','table':'items','key':'misplaced'}";

    JsonNode refusal = exchange(operator, "insert", "?idempotencyKey=a", row);

    assertThat(refusal.path("status").asInt()).isEqualTo(400);
    assertThat(call(operator, "get", "", row).path("fields").isNull()).isTrue();
  }

  @Test
  void rightsHoldInABatchAndForHistory() throws Exception {
    String narrow =
        shop.token(
            Identity.of("narrow", Role.STAFF, Duration.ofHours(1))
                .withScope(Scope.parse("sales:write")));
    String row = "'service':'shop','table':'items','key':'k'";

    for (String op : List.of("set", "insert", "upsert", "save", "delete")) {
      for (String token : List.of(narrow, shop.token("auditor", Role.AUDITOR))) {
        assertThat(
                call(token, "batch", "", "{'op':'%s',%s}".formatted(op, row))
                    .at("/problem/status")
                    .asInt())
            .isEqualTo(403);
      }
    }
    String bundle = "{'service':'shop','key':'k','receipts':[]}";
    for (String token : List.of(narrow, shop.token("auditor", Role.AUDITOR))) {
      assertThat(exchange(token, "cite", "", bundle).path("status").asInt()).isEqualTo(403);
    }
    assertThat(exchange(narrow, "feed", "", "{'service':'shop'}").path("status").asInt())
        .isEqualTo(403);
    for (String path : List.of("/v1/cells/history?key=k&", "/v1/export/rows?")) {
      assertThat(shop.send(narrow, "GET", path + "service=shop&table=items", "").statusCode())
          .isEqualTo(403);
    }
  }

  @Test
  void everyOperationAnswersAsDescribed() throws Exception {
    call(operator, "syncAttached", "db", Json.write(Sync.detaching()));
    String rogue = shop.token("rogue", Role.AGENT);
    String tea = "'service':'shop','table':'items','key':'tea'";
    call(operator, "insert", "", "{%s,'fields':{'price':1.10}}".formatted(tea));
    call(rogue, "set", "", "{%s,'fields':{'price':99}}".formatted(tea));
    String jam = "{'service':'shop','table':'items','key':'jam','fields':{'sold':%d}}";
    call(operator, "insert", "", jam.formatted(5));
    call(rogue, "set", "", jam.formatted(0));
    call(
        operator,
        "invoke",
        "",
        "{'service':'shop','handler':'sell','input':{'item':'jam','count':5}}");
    JsonNode receipt = call(operator, "get", "", "{%s}".formatted(tea)).path("receipt");
    String quote =
        call(
                operator,
                "invoke",
                "",
                "{'service':'sales','handler':'quote','input':{'id':1,'item':'tea'}}")
            .path("action")
            .asText();
    call(
        operator,
        "save",
        "",
        "{%s,'fields':{'price':99,'note':'dear','sold':0},'receipts':[%s]}"
            .formatted(tea, receipt));
    call(operator, "batch", "", "{'op':'insert','service':'shop','table':'items','key':'gone'}");
    call(operator, "stream", "", "{'op':'get','service':'shop','table':'items','key':'gone'}");
    call(operator, "delete", "", "{'service':'shop','table':'items','key':'gone'}");
    String cursor = call(operator, "feed", "", "{'service':'shop'}").path("cursor").asText();
    call(operator, "feed", "", "{'service':'shop','cursor':'%s'}".formatted(cursor));
    call(operator, "upsert", "", "{'service':'shop','table':'items','key':'new','clear':['note']}");
    call(operator, "cite", "", "{'service':'shop','key':'new','receipts':[]}");
    call(operator, "delegate", "", "{'name':'helper'}");
    call(operator, "mcp", "", "{'jsonrpc':'2.0','id':1,'method':'ping'}");

    String repair =
        call(
                operator,
                "revoke",
                "",
                "{'targets':[{'principal':'rogue','since':'2020-01-01T00:00:00+01:00'}],'reason':'r'}")
            .path("id")
            .asText();
    call(operator, "apply", repair, "{'reason':'r','outsideLimit':5}");
    awaitDone(repair);
    String question = call(operator, "questions", "", "").at("/0/id").asText();
    var values =
        Map.of(
            "question",
            question,
            "service",
            "shop",
            "table",
            "items",
            "key",
            "tea",
            "principal",
            "admin",
            "detail",
            "true");
    for (Operation operation : OPERATIONS) {
      if (operation.method().equals("GET")) {
        var query = new StringJoiner("&", "?", "");
        for (JsonNode parameter : operation.spec().path("parameters")) {
          String name =
              description.at(parameter.path("$ref").asText("#").substring(1)).path("name").asText();
          if (values.containsKey(name)) {
            query.add(name + "=" + values.get(name));
          }
        }
        String id = operation.path().startsWith("/v1/actions") ? quote : repair;
        boolean isAttached = operation.path().startsWith("/v1/attached");
        call(operator, operation.id(), (isAttached ? "db" : id) + query, "");
      }
    }
    call(
        operator,
        "closeQuestion",
        "",
        "{'question':'%s','seen':1,'reason':'r'}".formatted(question));
    JsonNode decision = call(operator, "decisions", "", "").at("/items/0/id");
    String keep = "{'choice':'keep','reason':'r','ids':[%s]}".formatted(decision);
    String decided = call(operator, "decide", "", keep).path("repair").asText();
    awaitDone(decided);
    call(operator, "cost", decided, "");
    call(operator, "release", decided, "{'reason':'r'}");
    awaitDone(call(operator, "reopen", decided, "{'reason':'r'}").path("repair").asText());
    call(
        operator,
        "discard",
        call(operator, "reinstate", "", "{'principal':'rogue','reason':'r'}").path("id").asText(),
        "{'reason':'r'}");
    String again = "{'principal':'rogue','reason':'r'}";
    call(
        operator,
        "stop",
        call(operator, "reinstate", "", again).path("id").asText(),
        "{'reason':'r'}");
    call(operator, "unblock", "", again);
    call(
        operator,
        "amend",
        "",
        "{'amendments':[{'action':'%s','undo':true}],'reason':'r'}".formatted(quote));
    call(
        operator,
        "patch",
        "",
        "{'service':'sales','handler':'quote','from':1,'to':1,'reason':'r'}");
    call(operator, "noteToken", "", "{'token':'%s','reason':'r'}".formatted(rogue));
    call(
        operator,
        "addWebhook",
        "",
        "{'name':'h','url':'%s/nowhere','events':['repair.needs_approval'],'reason':'r'}"
            .formatted(shop.cluster.urls().getFirst()));
    call(operator, "backup", "", "");
    call(operator, "lastRestore", "", "");
    call(operator, "effectsOpenAtRestore", "", "");
    call(operator, "releaseRestore", "", "{'reason':'r'}");
    String proof = PeerProof.of(shop.cluster.secrets(), PeerProof.COPYING);
    String snapshots = "{'reason':'r','proof':'%s'}";
    String contents =
        call(operator, "cutSnapshots", "", snapshots.formatted(proof))
            .asText()
            .lines()
            .findFirst()
            .orElseThrow();
    String log =
        "{'after':"
            + Json.read(contents, JsonNode.class).at("/snapshots/0")
            + ",'through':1,'proof':'%s'}";
    call(operator, "cutLog", "", log.formatted(proof));
    assertThat(
            exchange(operator, "cutSnapshots", "", snapshots.formatted("00"))
                .path("status")
                .asInt())
        .isEqualTo(403);
    assertThat(exchange(operator, "cutLog", "", log.formatted("00")).path("status").asInt())
        .isEqualTo(403);
    call(
        operator,
        "noteVerification",
        "1",
        "{'result':'wrong','report':'%1$s','signer':'%1$s','reason':'r'}"
            .formatted("0".repeat(64)));
    assertThat(call(operator, "listVerifications", "1", "").path("entries")).hasSize(1);
    call(operator, "checkErasure", "", "{'places':['shop'],'keys':['nobody'],'reason':'r'}");
    call(operator, "erase", "", "{'places':['shop'],'keys':['nobody'],'reason':'r'}");
    call(operator, "listErasures", "", "");
    call(operator, "listWebhooks", "", "");
    call(operator, "removeWebhook", "h", "{'reason':'r'}");
    call(operator, "move", "1", "{'reason':'r'}");

    // A healthy group has not halted, so this is seen only as a refusal.
    JsonNode refusal = exchange(operator, "resume", "1", "{'gone':['n1'],'reason':'r'}");
    assertThat(refusal.path("status").asInt()).isBetween(400, 409);
    assertThat(exchange(operator, "found", "", "{'reason':'r'}").toString()).contains("already");
    call(operator, "skipBackup", "", "{'reason':'r'}");
    assertThat(call(operator, "choose", "", "{'winners':['n1'],'reason':'r'}").path("groups"))
        .isEmpty();
    assertThat(exchange(operator, "choose", "", "{'winners':['n9'],'reason':'r'}").toString())
        .contains("undrain");
    while (call(operator, "listNodes", "", "").path("version").asLong() == 0) {
      Thread.sleep(50);
    }
    call(operator, "undrainNode", "n1", "{'reason':'r'}");
    for (String order : List.of("drainNode", "removeNode")) {
      assertThat(exchange(operator, order, "n1", "{'reason':'r'}").path("detail").asText())
          .contains("Add a node first");
    }
    // UpgradeCommandTest has two builds.
    assertThat(exchange(operator, "upgrade", "", "{'build':'../next','reason':'r'}").toString())
        .contains("It is no path");
    assertThat(exchange(operator, "cancelUpgrade", "", "{'reason':'r'}").toString())
        .contains("No upgrade");
    // Nor has this cluster a provider.
    assertThat(call(operator, "signOnProvider", "", "")).isEmpty();
    assertThat(exchange(operator, "startSignOn", "", "{}").toString()).contains("no oidc");
    assertThat(exchange(operator, "finishSignOn", "", "{'secret':'s'}").toString())
        .contains("no oidc");
    // These need jars, which KeptCodeTest has.
    assertThat(
            exchange(operator, "upload", "", "{'release':1,'offset':0,'bytes':'','proof':'00'}")
                .path("status")
                .asInt())
        .isEqualTo(403);
    assertThat(
            exchange(
                    operator,
                    "deploy",
                    "",
                    "{'release':1,'bytes':1,'file':'','reason':'r','proof':'00'}")
                .path("status")
                .asInt())
        .isEqualTo(403);
    String join =
        "{'host':'127.0.0.1','peerPort':"
            + Ports.reserve()
            + ",'port':%d,'reason':'r','proof':'%s'}";
    int port = Ports.reserve();
    assertThat(
            exchange(operator, "joinNode", "n2", join.formatted(port, "00")).path("status").asInt())
        .isEqualTo(403);
    call(
        operator,
        "joinNode",
        "n2",
        join.formatted(
            port,
            PeerProof.of(shop.cluster.secrets(), PeerProof.joining("n2", "127.0.0.1", port))));
    assertThat(OPERATIONS.stream().map(Operation::id).filter(id -> !succeeded.contains(id)))
        .containsExactlyInAnyOrder(
            "upload",
            "deploy",
            "upgrade",
            "cancelUpgrade",
            "startSignOn",
            "finishSignOn",
            "drainNode",
            "removeNode",
            "resume",
            "found");
  }

  private void awaitDone(String repair) throws Exception {
    String state = "";
    while (!state.equals("done")) {
      state = call(operator, "showRepair", repair, "").path("state").asText();
    }
  }

  private JsonNode call(String token, String id, String target, String body) throws Exception {
    JsonNode answer = exchange(token, id, target, body);
    assertThat(answer.has("retryable")).as("%s: %s", id, answer).isFalse();
    return answer;
  }

  /** The target is the path's parameter and then any query. Both bodies are checked. */
  private JsonNode exchange(String token, String id, String target, String quoted)
      throws Exception {
    Operation operation =
        OPERATIONS.stream().filter(it -> it.id().equals(id)).findFirst().orElseThrow();
    String body = quoted.replace('\'', '"');
    String pathValue = target.replaceFirst("\\?.*", "");
    HttpResponse<String> response =
        shop.send(
            token,
            operation.method(),
            operation.url(pathValue) + target.substring(pathValue.length()),
            body);
    if (!body.isEmpty()) {
      conform(
          id,
          operation.spec().at("/requestBody/content").iterator().next(),
          Json.read(body, JsonNode.class));
    }
    String type =
        response.headers().firstValue("Content-Type").orElseThrow().replaceFirst(";.*", "");
    JsonNode answer =
        List.of("text/plain", "application/octet-stream").contains(type)
            ? Json.MAPPER.valueToTree(List.of(response.body())).get(0)
            : Json.read(response.body(), JsonNode.class);
    JsonNode described =
        response.statusCode() == 200
            ? operation.spec().at("/responses/200")
            : description.at("/components/responses/Refused");
    assertThat(described.path("content").has(type)).as("%s answered with %s", id, type).isTrue();
    if (!answer.isTextual()) {
      conform(id, described.path("content").path(type), answer);
    }
    if (response.statusCode() == 200) {
      succeeded.add(id);
    }
    return answer;
  }

  private static void conform(String id, JsonNode media, JsonNode value) {
    ObjectNode schema = ((ObjectNode) requireNonNull(media.get("schema"))).deepCopy();
    schema.set("components", description.get("components"));
    var result =
        McpJsonDefaults.getSchemaValidator()
            .validate(
                Json.MAPPER.convertValue(schema, new TypeReference<Map<String, Object>>() {}),
                value);
    assertThat(result.valid()).as("%s: %s in %s", id, result.errorMessage(), value).isTrue();
  }
}
