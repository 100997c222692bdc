package dev.unpick.cli;

import static dev.unpick.client.UnpickClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.unpick.client.Operator;
import dev.unpick.client.Request;
import dev.unpick.client.UnpickClient;
import dev.unpick.client.wire.Orders;
import dev.unpick.model.Json;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.Page;
import dev.unpick.node.Node;
import dev.unpick.node.auth.Founders;
import dev.unpick.node.auth.Identity;
import dev.unpick.node.auth.KeyRing;
import dev.unpick.node.auth.Role;
import dev.unpick.node.auth.Tokens;
import dev.unpick.node.config.Cluster;
import dev.unpick.node.config.ClusterFile;
import dev.unpick.sdk.Context;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Handler;
import dev.unpick.sdk.Rejection;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testsupport.Ports;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In every client, a write that rests on a wrong read is refused or asked about. */
@SuppressWarnings("NullAway.Init")
@ParameterizedClass
@EnumSource(NoReadIsLostTest.Way.class)
@Timeout(180)
class NoReadIsLostTest {
  enum Way {
    JAVA,
    PYTHON,
    MCP,
    COMMAND_LINE
  }

  private static final String STALE = "stale-receipt";
  private static final Table ITEMS = Table.of("shop", "items");
  private static final Field<Long> PRICE = ITEMS.integer("price");
  private static final Field<String> NOTE = ITEMS.text("note");
  private static final Table CREDITS = Table.of("shop", "credits");
  private static final Service SHOP =
      Service.named("shop")
          .tables(ITEMS, CREDITS)
          .handler(
              Handler.of(
                  Worker.endpoint("credit"),
                  1,
                  (context, of) -> context.row(CREDITS, of.item()).insert()))
          .handler(
              Handler.answering(Worker.endpoint("answer"), 1, NoReadIsLostTest::price).readOnly())
          .handler(
              Handler.answering(
                      Worker.endpoint("answerNull"),
                      1,
                      (context, of) -> price(context, of) > 1 ? null : "cheap")
                  .readOnly())
          .handler(
              Handler.of(
                      Worker.endpoint("rejectIfDear"), 1, (context, of) -> reject(context, of, 1))
                  .readOnly())
          .handler(
              Handler.of(Worker.endpoint("reject"), 1, (context, of) -> reject(context, of, 0))
                  .readOnly())
          .handler(Handler.of(Worker.endpoint("buy"), 1, (context, of) -> reject(context, of, 0)))
          .handler(Handler.answering(Worker.endpoint("sell"), 1, NoReadIsLostTest::price))
          .handler(
              Handler.of(Worker.endpoint("buyIfCheap"), 1, (context, of) -> reject(context, of, 1)))
          .handler(
              Handler.answering(
                  Worker.endpoint("sellAndAnswerNull"),
                  1,
                  (context, of) -> {
                    context.row(ITEMS, of.item()).set(NOTE, "sold");
                    return price(context, of) > 1 ? null : "cheap";
                  }))
          .build();

  private static Cluster cluster;
  private static Tokens tokens;
  private static Node node;
  private static UnpickClient client;
  private static HttpClient http;
  private static String home;
  private static int numbers;

  private final String agent = "agent" + ++numbers;
  private final String tea = "tea" + numbers;
  private final String jam = "jam" + numbers;
  private final Worker worker;

  NoReadIsLostTest(Way way) throws IOException {
    assumeTrue(way != Way.PYTHON || Boolean.getBoolean("otherClients"));
    URI url = cluster.urls().getFirst();
    String token = token(agent, Role.AGENT);
    worker =
        switch (way) {
          case JAVA -> new Worker.InJava(client.session(token));
          case PYTHON -> Worker.InPython.start(url, token);
          case MCP -> new Worker.OverMcp(http, url, token);
          case COMMAND_LINE -> new Worker.OnTheCommandLine(cluster.file(), agent);
        };
    for (String item : List.of(tea, jam)) {
      put("owner", item, 1);
      put("spoiler-of-" + item, item, 99);
    }
  }

  @BeforeAll
  static void start(@TempDir Path folder) throws IOException {
    home = System.setProperty("user.home", folder.toString());
    String file =
        "{name: reads, replicas: 1, services: [{name: shop, partitions: 2}], nodes: [{name: n1, port: %d, peerPort: %d}]}"
            .formatted(Ports.reserve(), Ports.reserve());
    cluster = ClusterFile.read(Files.writeString(folder.resolve("cluster.yaml"), file));
    tokens = new Tokens(cluster.name(), KeyRing.createIfMissing(cluster.secrets()));
    Founders.permit(cluster);
    node = Node.start(cluster, "n1", List.of(SHOP), () -> {});
    client = UnpickClient.connect(cluster.urls(), token("admin", Role.OPERATOR));
    http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  }

  @AfterEach
  void endWork() throws IOException {
    worker.close();
  }

  @AfterAll
  static void stop() {
    System.setProperty("user.home", home);
    http.close();
    client.close();
    node.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"row", "answer", "answerNull", "rejectIfDear", "reject"})
  void aWrongReadIsAskedAbout_andStopsWritesUntilTheSameIsReadAgain(String kind) throws Exception {
    credit();
    look(kind, tea);
    List<String> misled = List.of(credit(), credit());
    revoke("spoiler-of-" + tea);
    assertThat(asked()).hasSameElementsAs(misled);

    assertRefused();
    assertRefused();
    look(kind, jam);
    assertRefused();
    look(kind, tea);
    credit();
    assertThat(asked()).hasSameElementsAs(misled);
  }

  @Test
  void soIsARowThatShouldNotBeThere() throws Exception {
    put("inserter-for-" + agent, agent, 5);
    worker.read(agent);
    String misled = credit();
    revoke("inserter-for-" + agent);

    assertThat(asked()).containsExactly(misled);
    assertRefused();
    worker.read(agent);
    credit();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWrongReadStaysCitedThoughItsValueComesAgain(boolean seesOthers) throws Exception {
    int step = 0;
    for (int price : List.of(10, 50, 10, 70, 10)) {
      put(++step == 3 ? "third-for-" + agent : "owner", tea, price);
      if (seesOthers || price == 10) {
        worker.read(tea);
      }
    }
    String misled = credit();
    revoke("third-for-" + agent);

    assertThat(asked()).containsExactly(misled);
  }

  @ParameterizedTest
  @ValueSource(strings = {"row", "answer"})
  void readingAgainCountsOnlyAfterTheRefusal(String kind) throws Exception {
    look(kind, tea);
    revoke("spoiler-of-" + tea);
    look(kind, tea);

    assertRefused();
    worker.read(jam);
    assertRefused();
    look(kind, tea);
    credit();
  }

  @Test
  void aRefusalForOneReadDropsNoSoundValueOfAnother() throws Exception {
    worker.read(tea);
    worker.read(jam);
    put("owner", jam, 50);
    revoke("spoiler-of-" + tea);
    assertRefused();
    worker.read(tea);
    worker.read(jam);
    String difference = credit();

    revoke("spoiler-of-" + jam);

    assertThat(asked()).containsExactly(difference);
  }

  @Test
  void aReadBehindMoreThanARequestCanCarryIsStillCited() throws Exception {
    for (int price = 100; price < 360; price++) {
      worker.read(tea);
      put("owner", tea, price);
    }
    List<String> misled = List.of(credit(), credit());
    revoke("spoiler-of-" + tea);

    assertThat(asked()).hasSameElementsAs(misled);
    assertRefused();
    worker.read(jam);
    assertRefused();
  }

  @Test
  void aStaleAnswerThatFitsNoBundleCanBeAskedForAgain() throws Exception {
    var note = Json.MAPPER.createObjectNode().put(NOTE.name(), "x".repeat(250_000));
    await(client.write(token("owner", Role.AGENT), Request.set("shop", "items", jam, note)));
    look("answer", tea);
    look("answer", tea);
    revoke("spoiler-of-" + tea);
    for (int read = 0; read < 14; read++) {
      worker.read(jam);
    }

    assertRefused();
    assertThat(worker.call("answer", tea)).matches("[\\d-]+");
  }

  @ParameterizedTest
  @ValueSource(strings = {"buy", "buyIfCheap", "sell", "sellAndAnswerNull"})
  void whatAWriteWasToldIsARead_andMakingThatWriteAgainEndsItsRefusal(String handler)
      throws Exception {
    look(handler, tea);
    String misled = credit();
    revoke("spoiler-of-" + tea);
    assertThat(asked()).containsExactly(misled);

    assertRefused();
    worker.read(tea);
    assertRefused();
    look(handler, tea);
    credit();
    assertThat(asked()).containsExactly(misled);
  }

  @Test
  void aWriteThatIsMadeAgainIsFirstToldOfItsStaleAnswer() throws Exception {
    look("sell", tea);
    look("sell", jam);
    revoke("spoiler-of-" + tea);
    revoke("spoiler-of-" + jam);

    assertThat(worker.call("sell", tea)).isEqualTo(STALE);
    assertThat(worker.call("sell", tea)).isEqualTo(STALE);
    assertRefused();
  }

  @Test
  void twoStaleRejectionsDoNotKeepEachOtherFromBeingMadeAgain() throws Exception {
    assumeTrue(!(worker instanceof Worker.OverMcp), "There, listing decisions ends it");
    look("buyIfCheap", tea);
    look("buyIfCheap", jam);
    revoke("spoiler-of-" + tea);
    revoke("spoiler-of-" + jam);

    assertThat(worker.call("buyIfCheap", tea)).isEqualTo(STALE);
    look("buyIfCheap", jam);
    assertRefused();
    look("buyIfCheap", tea);
    credit();
  }

  @Test
  void theRejectionOfAnEditIsAReadOfItsRow() throws Exception {
    put("inserter-for-" + agent, agent, 5);
    assertThat(worker.insert(agent)).isEqualTo("rejected");
    String misled = credit();
    revoke("inserter-for-" + agent);

    assertThat(asked()).containsExactly(misled);
    assertRefused();
    worker.read(jam);
    assertRefused();
    worker.read(agent);
    credit();
  }

  @Test
  void moreRejectionsThanARequestCanCarryAreAllCited() throws Exception {
    look("buy", tea);
    for (int item = 0; item < 260; item++) {
      look("buy", "missing" + item);
    }
    String misled = credit();
    revoke("spoiler-of-" + tea);

    assertThat(asked()).containsExactly(misled);
  }

  @ParameterizedTest
  @ValueSource(strings = {"answer", "reject"})
  void aStaleBundleThatAQueryHasMetIsNoRefusal(String query) throws Exception {
    look("answer", tea);
    for (int answer = 0; answer < 255; answer++) {
      look("answer", jam);
    }
    revoke("spoiler-of-" + tea);
    look(query, jam);
    look(query, jam);
    look("answer", tea);

    assertRefused();
    look(query, jam);
    look("answer", tea);
    credit();
  }

  @Test
  void aStaleBundleOfRejectionsGoesOnceEachWriteIsMadeAgain() throws Exception {
    assumeTrue(worker instanceof Worker.InJava || worker instanceof Worker.InPython);
    look("buyIfCheap", tea);
    look("buyIfCheap", jam);
    put("owner", agent, 1);
    for (int answer = 0; answer < 260; answer++) {
      look("answer", agent);
    }
    revoke("spoiler-of-" + tea);
    revoke("spoiler-of-" + jam);

    assertThat(worker.call("buyIfCheap", tea)).isEqualTo(STALE);
    look("answer", agent);
    look("buyIfCheap", jam);
    assertRefused();
    look("buyIfCheap", tea);
    credit();
  }

  private void look(String kind, String item) throws Exception {
    if (kind.equals("row")) {
      worker.read(item);
    } else {
      assertThat(worker.call(kind, item)).matches("rejected|[\\d-]+");
    }
  }

  private String credit() throws Exception {
    String action = worker.call("credit", "c" + ++numbers);
    assertThat(action).matches("[\\d-]+");
    return action;
  }

  private void assertRefused() throws Exception {
    assertThat(worker.call("credit", "c" + ++numbers)).isEqualTo(STALE);
  }

  private List<String> asked() {
    var own = new DecisionFilter(null, null, agent);
    return Page.all(paging -> client.inspect().decisions(own, paging)).stream()
        .map(Decision::id)
        .toList();
  }

  private static void put(String principal, String item, int price) {
    var fields = Json.MAPPER.createObjectNode().put("price", price);
    await(
        client.write(token(principal, Role.AGENT), Request.upsert("shop", "items", item, fields)));
  }

  private static void revoke(String principal) throws InterruptedException {
    Operator operator = client.operator(token("admin", Role.OPERATOR));
    var order = new Orders.Revoke(List.of(Orders.Target.of(principal)), "a test", true);
    long id = await(operator.revoke(order)).id();
    while (!await(operator.show(id)).settled()) {
      Thread.sleep(5);
    }
  }

  private static String token(String principal, Role role) {
    return tokens.mint(Identity.of(principal, role, Duration.ofHours(1)));
  }

  private static long price(Context context, Worker.Of of) {
    return context.row(ITEMS, of.item()).get(PRICE);
  }

  private static void reject(Context context, Worker.Of of, long above) {
    if (price(context, of) > above) {
      throw new Rejection("It costs " + price(context, of));
    }
  }
}
