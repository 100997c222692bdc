package dev.unpick.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.unpick.client.Operator;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.HeapShare;
import dev.unpick.model.Json;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Scope;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.KnownBug;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Agents that never pass a receipt. Arguments are written with ' for ". */
@SuppressWarnings("NullAway.Init")
@Timeout(180)
class McpCitingTest {
  private static final String ONE_NODE_EACH =
      """
      replicas: 1
      coordinator: {nodes: [n3]}
      services: [{name: shop, nodes: [n2]}, {name: sales, nodes: [n1]}]
      """;

  private static ShopCluster shop;
  private static UnpickClient client;
  private static Operator operator;

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    shop = new ShopCluster(folder, 3, "", ONE_NODE_EACH).start();
    client = shop.client();
    operator = client.operator(shop.token("admin", Role.OPERATOR));
  }

  @AfterAll
  static void stop() {
    client.close();
    shop.close();
  }

  @Test
  void everyWriteAfterAWrongReadIsAskedAbout_butNoneOfAnotherTask() throws Exception {
    spoil("tea");
    var agent = new Model("a", "Unpick-Task", "1");
    agent.quote("before");
    agent.readItem("tea");
    List<String> later = List.of(agent.quote("first"), agent.quote("second"));
    new Model("a", "Unpick-Task", "2").quote("other");
    new Model("a", "Unpick-Task", "1", "Unpick-Cite", "receipts").quote("vouched");

    repair("tea");

    assertThat(agent.decisions()).containsExactlyElementsOf(later);
  }

  @Test
  void aStaleReadIsNamedAndStopsWritesUntilItIsMadeAgain_andTheSoundOnesStayCited()
      throws Exception {
    spoil("jam");
    spoil("ham");
    var agent = new Model("b");
    agent.readItem("jam");
    agent.readItem("ham");
    String saved = agent.quote("b1");
    repair("jam");

    assertThat(agent.quote("b2")).contains("stale-receipt", "shop.items jam").doesNotContain("ham");
    agent.readItem("bolt");
    assertThat(agent.decisions()).containsExactly(saved);
    assertThat(agent.quote("b3")).contains("stale-receipt");
    assertThat(agent.quote("b1")).isEqualTo(saved);
    agent.readItem("jam");
    String reconsidered = agent.quote("b2");
    assertThat(agent.decisions()).containsExactly(saved);
    repair("ham");

    assertThat(agent.decisions()).containsExactly(saved, reconsidered);
  }

  @Test
  void aProgramMayPassItsOwnReceipts() throws Exception {
    spoil("gin");
    var agent = new Model("h", "Unpick-Cite", "receipts");
    String receipt = agent.readItem("gin").get("receipt").asText();
    String write =
        agent.write(
            "sales-edit",
            "'op':'insert','table':'quotes','key':'h1','receipts':['" + receipt + "']");

    repair("gin");

    assertThat(agent.decisions()).containsExactly(write);
  }

  @Test
  void aReadIsCitedAlsoIfItsTokenCouldNotWrite() throws Exception {
    spoil("fig");
    Identity reader =
        Identity.of("f", Role.AGENT, Duration.ofHours(1)).withScope(Scope.parse("shop:read"));
    new Model(shop.token(reader), List.of()).readItem("fig");
    var agent = Model.stock("f");
    String write = agent.quote("f1");

    repair("fig");

    assertThat(agent.decisions()).containsExactly(write);
  }

  @Test
  void aPersonIsAskedAboutTheWritesOfASharedTaskThatHadAStaleRead() throws Exception {
    spoil("nut");
    var one = Model.stock("g");
    var other = Model.stock("g");
    String earlier = one.quote("g0");
    one.readItem("nut");
    repair("nut");
    assertThat(other.quote("g1")).contains("stale-receipt");
    other.readItem("nut");

    List<String> writes = List.of(one.quote("g2"), other.quote("g1"));

    assertThat(one.quote("g2")).isEqualTo(writes.getFirst());
    assertThat(writes).noneMatch(it -> it.contains("stale-receipt"));
    new Model("g").quote("g3");
    Model.stock("g-other").quote("g4");
    while (one.decisions().size() < 2) {
      Thread.sleep(50);
    }
    assertThat(one.decisions()).containsExactlyInAnyOrderElementsOf(writes).doesNotContain(earlier);
    for (JsonNode asked : one.call(0, "decisions_list", "").required("items")) {
      assertThat(asked.toString()).contains("maybe-stale", "shop.items");
      String id = asked.get("id").asText();
      String answer =
          "'id':'%s','seen':'%s','choice':'%s','reason':'r'"
              .formatted(
                  id, asked.get("seen").asText(), id.equals(writes.get(0)) ? "undo" : "keep");
      assertThat(one.write("decisions_answer", answer)).doesNotContain("detail");
    }
    while (!one.decisions().isEmpty()) {
      Thread.sleep(50);
    }
    assertThat(one.call(0, "sales-get", "'table':'quotes','key':'g1'").hasNonNull("fields"))
        .isTrue();
    assertThat(one.call(0, "sales-get", "'table':'quotes','key':'g2'").hasNonNull("fields"))
        .isFalse();
  }

  @Test
  void aReadBehindHundredsOfOthersIsStillCited() throws Exception {
    spoil("oil");
    var agent = new Model("c");
    agent.readItem("oil");
    spoil("lard");
    agent.readItem("lard");
    try (var threads = Executors.newFixedThreadPool(16)) {
      for (Future<JsonNode> read :
          threads.invokeAll(
              IntStream.range(0, 320)
                  .<Callable<JsonNode>>mapToObj(item -> () -> agent.readItem("item" + item))
                  .toList())) {
        assertThat(read.get().has("receipt")).isTrue();
      }
    }
    List<String> writes = List.of(agent.quote("c1"), agent.quote("c2"));

    repair("oil");

    assertThat(agent.decisions()).containsExactlyElementsOf(writes);
    assertThat(agent.quote("c3"))
        .contains("stale-receipt", "what you read up to", "decisions_list");
    agent.readItem("bolt");
    assertThat(agent.quote("c3")).contains("stale-receipt");
    assertThat(agent.decisions()).containsExactlyElementsOf(writes);
    agent.heed(agent.quote("c3"));
    String reconsidered = agent.quote("c3");
    assertThat(agent.decisions()).containsExactlyElementsOf(writes);

    repair("lard");
    assertThat(agent.decisions()).contains(reconsidered);
  }

  @Test
  void anAnswerIsCitedToo_andAnAgentThatCannotReadGoesOnAfterListingItsDecisions()
      throws Exception {
    spoil("rye");
    Identity caller =
        Identity.of("d", Role.AGENT, Duration.ofHours(1)).withScope(Scope.parse("sales:call"));
    var agent = new Model(shop.token(caller), List.of());
    String first = agent.write("sales-call-quote", "'input':{'id':1,'item':'rye'}");
    repair("rye");

    assertThat(agent.write("sales-call-quote", "'input':{'id':2,'item':'rye'}"))
        .contains("the answer of action " + first, "decisions_list");
    assertThat(agent.call(0, "decisions_list", "").at("/doNotRelyOn/0").asText()).endsWith(first);
    assertThat(agent.decisions()).isEmpty();
    assertThat(agent.write("sales-call-quote", "'input':{'id':2,'item':'rye'}")).matches("[\\d-]+");
  }

  @Test
  void aReadIsCitedAfterEachGroupHasBeenDownInTurn() throws Exception {
    new Model("owner").quote("base");
    new Model("rogue-base")
        .write("sales-edit", "'op':'set','table':'quotes','key':'base','fields':{'amount':9}");
    var agent = new Model("e");

    shop.stop("n3");
    agent.call(1, "sales-get", "'table':'quotes','key':'base'");
    shop.start("n3");
    shop.restart("n1", Shop.SERVICES);
    shop.stop("n2");
    String write = agent.quote("e1");
    shop.start("n2");
    repair("base");

    assertThat(agent.decisions()).containsExactly(write);
  }

  @Test
  void anEditTakesAWholeNumberWithAFraction() throws Exception {
    var agent = new Model("w");
    String row = "'table':'items','key':'whole','op':'upsert','fields':{'sold':%s}";

    agent.write("shop-edit", row.formatted("2.0"));

    assertThat(agent.readItem("whole").at("/fields/sold")).hasToString("2");
    assertThat(agent.write("shop-edit", row.formatted("2.5"))).contains("cannot hold");
    assertThat(agent.write("shop-edit", row.formatted("9.1e15"))).contains("cannot hold");
  }

  @Test
  void aReadOfATableThatARollbackHasTakenAwayCanBeDropped() throws Exception {
    Service newer = Service.named("shop").tables(Shop.ITEMS, Table.of("shop", "offers")).build();
    deploy(List.of(newer, Shop.SERVICES.getLast()));
    var agent = new Model("r");
    assertThat(agent.call(1, "shop-get", "'table':'offers','key':'o'").has("receipt")).isTrue();
    deploy(Shop.SERVICES);

    assertThat(agent.quote("r1")).contains("stale-receipt", "decisions_list");
    assertThat(agent.decisions()).isEmpty();
    assertThat(agent.quote("r1")).matches("[\\d-]+");
  }

  @Test
  void anIndependentFieldIsNotAskedAbout_alsoBehindABundle() throws Exception {
    Service declaring =
        Service.named("shop").tables(Shop.ITEMS).independent(Shop.NOTE, Shop.PRICE).build();
    deploy(List.of(declaring, Shop.SERVICES.getLast()));
    spoil("ale");
    var agent = new Model("i");
    String edit = "'op':'set','table':'items','key':'ale','fields':{'note':'%s'}";
    agent.readItem("ale");
    new Model("rogue-hop").write("shop-edit", "'op':'insert','table':'items','key':'hop'");
    agent.readItem("hop");
    String early = agent.write("shop-edit", edit.formatted("early"));
    for (int item = 0; item < 60; item++) {
      agent.readItem("other" + item);
    }
    String late = agent.write("shop-edit", edit.formatted("late"));
    String wider = agent.write("shop-edit", edit.formatted("wider") + ",'clear':['sold']");
    String upsert = agent.write("shop-edit", edit.formatted("upsert").replace("'set'", "'upsert'"));

    repair("ale");
    List<String> asked = agent.decisions();
    repair("hop");
    List<String> askedLater = agent.decisions();
    deploy(Shop.SERVICES);

    assertThat(asked).doesNotContain(early, late).contains(wider);
    assertThat(askedLater).contains(early, late);
    KnownBug.stillBreaks(() -> assertThat(asked).doesNotContain(upsert));
  }

  @Test
  void aWrongReadStaysCitedThoughItsValueComesAgain() throws Exception {
    var agent = new Model("v");
    int step = 0;
    for (int price : List.of(10, 50, 10, 70, 10)) {
      new Model(++step == 3 ? "rogue-soy" : "owner" + step)
          .write(
              "shop-edit",
              "'table':'items','key':'soy','op':'upsert','fields':{'price':" + price + "}");
      agent.readItem("soy");
    }
    String write = agent.quote("v1");

    repair("soy");

    assertThat(agent.decisions()).containsExactly(write);
  }

  @Test
  void aReadOfARowThatARepairRemovedCanBeMadeAgain() throws Exception {
    new Model("rogue-yam").write("shop-edit", "'table':'items','key':'yam','op':'insert'");
    var agent = new Model("y");
    agent.readItem("yam");
    repair("yam");
    assertThat(agent.quote("y1")).contains("stale-receipt");

    agent.readItem("yam");

    assertThat(agent.quote("y1")).matches("[\\d-]+");
  }

  @Test
  void anyReadOfItsRowEndsARefusalForAnEditsRejection() throws Exception {
    String insert = "'table':'items','key':'oat','op':'insert'";
    new Model("rogue-oat").write("shop-edit", insert);
    var agent = new Model("x");
    assertThat(agent.write("shop-edit", insert)).contains("rejected");
    repair("oat");
    assertThat(agent.quote("x1")).contains("stale-receipt");
    new Model("owner").write("shop-edit", insert);

    agent.call(1, "shop-get", "'table':'items','key':'oat','select':['note']");

    assertThat(agent.quote("x1")).matches("[\\d-]+");
  }

  @Test
  void anEditsRejectionTakesNoStaleReadOfItsRowWithIt() throws Exception {
    String insert = "'table':'items','key':'kelp','op':'insert'";
    new Model("rogue-kelp").write("shop-edit", insert);
    var agent = new Model("kelp");
    agent.readItem("kelp");
    assertThat(agent.write("shop-edit", insert)).contains("rejected");
    repair("kelp");

    for (int listing = 0; listing < 3; listing++) {
      assertThat(agent.quote("kelp1")).contains("stale-receipt");
      agent.decisions();
    }

    agent.readItem("kelp");
    assertThat(agent.quote("kelp1")).matches("[\\d-]+");
  }

  @Test
  void listingDecisionsDoesNotDropAStaleAnswer() throws Exception {
    spoil("cod");
    var agent = new Model("l");
    agent.write("sales-call-quote", "'input':{'id':70,'item':'cod'}");
    repair("cod");
    assertThat(agent.quote("l1")).contains("stale-receipt");

    agent.decisions();

    agent.heed(agent.quote("l2"));
    assertThat(agent.quote("l2")).matches("[\\d-]+");
  }

  @Test
  void largeTasksThatWaitForADeadServiceHoldUpNobody() throws Exception {
    var owner = new Model("owner");
    String large = "x".repeat(250_000);
    List<Model> heavy = IntStream.range(0, 3).mapToObj(it -> new Model("heavy" + it)).toList();
    for (int row = 0; row < 4; row++) {
      owner.write(
          "shop-edit",
          "'table':'items','key':'big%d','op':'insert','fields':{'note':'%s'}"
              .formatted(row, large));
      for (Model agent : heavy) {
        agent.readItem("big" + row);
      }
    }
    long room = HeapShare.CITED_READS.of(Runtime.getRuntime().maxMemory());
    String edit = "'table':'items','key':'late','op':'upsert','idempotencyKey':'late'";
    shop.stop("n2");
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(owner.callOnce(0, "shop-edit", edit).toString()).contains("unavailable");
      var waiting = new ArrayList<Future<JsonNode>>();
      for (int write = 0; write < Math.min(300, 30 + room / 1_000_000); write++) {
        Model agent = heavy.get(write % heavy.size());
        waiting.add(threads.submit(() -> agent.callOnce(0, "shop-edit", edit)));
      }

      // Not even each other, though their reads would overfill the room of a heap of up to 16 GB.
      for (Future<JsonNode> write : waiting) {
        assertThat(write.get().toString()).doesNotContain("Too many reads");
      }
    } finally {
      shop.start("n2");
    }
  }

  @Test
  void pollingALargeRowLosesNoRead() throws Exception {
    spoil("log");
    new Model("owner")
        .write(
            "shop-edit",
            "'table':'items','key':'log','op':'set','fields':{'note':'%s'}"
                .formatted("x".repeat(50_000)));
    var agent = new Model("p");
    for (int read = 0; read < 60; read++) {
      agent.readItem("log");
    }
    String write = agent.quote("p1");

    repair("log");

    assertThat(agent.decisions()).containsExactly(write);
  }

  @Test
  void aWriteDoesNotNeedAServiceThatItsTaskHasPolled() throws Exception {
    spoil("feed");
    new Model("owner")
        .write(
            "shop-edit",
            "'table':'items','key':'feed','op':'set','fields':{'note':'%s'}"
                .formatted("x".repeat(50_000)));
    // After this, sales takes receipts of the shop's items without asking.
    shop.restart("n1", Shop.SERVICES);
    var earlier = new Model("n");
    for (String quote : List.of("n1", "n2")) {
      earlier.readItem("feed");
      assertThat(earlier.quote(quote)).matches("[\\d-]+");
    }
    var agent = new Model("o");
    for (int read = 0; read < 60; read++) {
      agent.readItem("feed");
    }

    shop.stop("n2");
    try {
      String edit = "'op':'insert','table':'quotes','key':'o1','idempotencyKey':'o1'";
      String write = agent.callOnce(0, "sales-edit", edit).toString();
      assertThat(write).doesNotContain("unavailable");
    } finally {
      shop.start("n2");
    }
    repair("feed");
    assertThat(agent.decisions()).hasSize(1);
  }

  @Test
  void aRowIsReadAgainWhole_thoughARollbackHasTakenAFieldAway() throws Exception {
    Table wider = Table.of("shop", "items");
    wider.decimal("price");
    wider.text("note");
    wider.counter("sold");
    wider.text("colour");
    spoil("pea");
    deploy(List.of(Service.named("shop").tables(wider).build(), Shop.SERVICES.getLast()));
    var agent = new Model("k");
    agent.readItem("pea");
    deploy(Shop.SERVICES);
    repair("pea");
    assertThat(agent.quote("k1")).contains("stale-receipt");

    agent.readItem("pea");

    assertThat(agent.quote("k1")).matches("[\\d-]+");
  }

  @Test
  void aProgramThatKnowsNoCodeGoesOnOnceItHasBeenToldTwice() throws Exception {
    spoil("eel");
    var agent = new Model("m");
    agent.write("sales-call-quote", "'input':{'id':71,'item':'eel'}");
    repair("eel");

    for (int round = 0; round < 2; round++) {
      assertThat(agent.quote("m1")).contains("stale-receipt");
      agent.decisions();
      agent.decisions();
    }
    assertThat(agent.quote("m1")).matches("[\\d-]+");
  }

  private static void deploy(List<Service> services) throws IOException {
    for (String node : List.of("n1", "n2", "n3")) {
      shop.restart(node, services);
    }
  }

  private static void spoil(String item) throws Exception {
    String row = "'table':'items','key':'" + item + "','op':'upsert'";
    new Model("owner").write("shop-edit", row + ",'fields':{'price':1}");
    new Model("rogue-" + item).write("shop-edit", row + ",'fields':{'price':99}");
  }

  private static void repair(String item) {
    var order = new Orders.Revoke(List.of(Orders.Target.of("rogue-" + item)), "a test", true);
    long id = operator.revoke(order).join().id();
    while (!operator.show(id).join().settled()) {
      LockSupport.parkNanos(5_000_000);
    }
  }

  /** It reads through the second node, and writes through the first. */
  private record Model(String token, List<String> headers) {
    Model(String name, String... headers) {
      this(
          shop.token(name, Role.AGENT),
          headers.length == 0 ? List.of("Unpick-Task", "1") : List.of(headers));
    }

    /** Its client sends no header. */
    static Model stock(String name) {
      return new Model(shop.token(name, Role.AGENT), List.of());
    }

    JsonNode readItem(String key) throws Exception {
      return call(1, "shop-get", "'table':'items','key':'" + key + "'");
    }

    String quote(String key) throws Exception {
      return write("sales-edit", "'op':'insert','table':'quotes','key':'" + key + "'");
    }

    /** Its action, or else its problem. */
    String write(String tool, String arguments) throws Exception {
      JsonNode result =
          call(0, tool, arguments + ",'idempotencyKey':'" + arguments.hashCode() + "'");
      return result.has("type") ? result.toString() : result.path("action").asText();
    }

    void heed(String refusal) throws Exception {
      String code = refusal.replaceFirst(".*stale-receipt.*staleCode (\\w+).*", "'$1'");
      assertThat(code).startsWith("'");
      call(0, "decisions_list", "'staleCode':" + code);
    }

    List<String> decisions() throws Exception {
      return call(0, "decisions_list", "")
          .required("items")
          .valueStream()
          .map(it -> it.path("id").asText())
          .toList();
    }

    JsonNode call(int node, String tool, String arguments) throws Exception {
      JsonNode result;
      do {
        result = callOnce(node, tool, arguments);
      } while (result.path("retryable").asBoolean());
      return result;
    }

    JsonNode callOnce(int node, String tool, String arguments) throws Exception {
      String body =
          "{'jsonrpc':'2.0','id':1,'method':'tools/call','params':{'name':'%s','arguments':{%s}}}"
              .formatted(tool, arguments)
              .replace('\'', '"');
      String answer =
          shop.send(node, token, "POST", "/mcp", body, headers.toArray(String[]::new)).body();
      return Json.read(
          Json.read(answer, JsonNode.class).at("/result/content/0/text").asText(), JsonNode.class);
    }
  }
}
