package dev.unpick.cli.mirror;

import static dev.unpick.cli.mirror.TestPostgres.ask;
import static dev.unpick.client.UnpickClient.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.cli.Cafe;
import dev.unpick.cli.Unpick;
import dev.unpick.cli.access.Connection;
import dev.unpick.client.Request;
import dev.unpick.client.wire.Schema;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.knownbugs.KnownBug;
import dev.unpick.model.Json;
import dev.unpick.model.view.FeedPage;
import dev.unpick.model.view.Page;
import dev.unpick.node.http.Schemas;
import dev.unpick.node.local.LocalCluster;
import dev.unpick.sdk.Endpoint;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.terminal.Terminal;
import dev.unpick.testkit.TestCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The mirror against a real PostgreSQL. */
@SuppressWarnings("NullAway.Init")
@Timeout(180)
class MirrorTest {
  private static final Table THING = Table.of("Shop", "order");
  private static final Field<String> NOTE = THING.text("select");
  private static final Table SECRET = Table.of("Shop", "secret");

  static {
    THING.integer("xmin");
    THING.decimal("Price");
    THING.flag("key");
    THING.bytes("photo-1");
    THING.counter("sold");
  }

  private static TestPostgres server;
  private static final Table EXCLUDED = Table.of("later", "excluded");
  private final TestCluster test =
      TestCluster.of(
          Service.named("Shop").tables(THING, SECRET).build(),
          Service.named("later").tables(EXCLUDED).build());
  private volatile Supplier<List<Schema.Service>> schema = () -> List.of(described("Shop"));
  private String cluster = "test";
  private String database;
  private final StringWriter said = new StringWriter();

  @BeforeAll
  static void start() throws Exception {
    server = new TestPostgres();
  }

  @AfterAll
  static void stop() throws Exception {
    if (server != null) {
      server.remove();
    }
  }

  @BeforeEach
  void newDatabase() throws SQLException {
    database = server.newDatabase();
  }

  private Schema.Service described(String service) {
    return Schemas.describe(test.cluster().catalog().serviceOrThrow(service));
  }

  private final Mirror.Source source =
      new Mirror.Source() {
        @Override
        public Schema schema() {
          return new Schema(cluster, schema.get());
        }

        @Override
        public synchronized FeedPage feed(String service, @Nullable String cursor) {
          FeedPage page = test.cluster().inspector(Viewer.operator("olga")).feed(service, cursor);
          return Json.read(Json.escapeSurrogates(Json.write(page)), FeedPage.class);
        }
      };

  private long mirror(String... names) throws Exception {
    return mirror(true, names);
  }

  private long mirror(boolean once, String... names) throws Exception {
    var quiet = new PrintWriter(said, true);
    while (!ask(database, "select 1 from pg_locks where locktype = 'advisory'").isEmpty()) {
      Thread.sleep(10); // The server ends the last run's session a moment after it was closed.
    }
    var terminal = new Terminal(quiet, quiet, false, false);
    return new Mirrors(source, new Postgres(database, null), terminal)
        .run(List.of(names), once, false);
  }

  private List<String> keys(String table) throws SQLException {
    return ask(database, "select _key from \"Shop\".%s order by 1".formatted(table));
  }

  private void sql(String statements) throws SQLException {
    TestPostgres.run(database, statements);
  }

  private List<String> things() throws SQLException {
    return ask(
        database,
        "select jsonb_strip_nulls(to_jsonb(o) - '_copy') from \"Shop\".order o order by _key");
  }

  @Test
  void everyTypeAndNameArrivesExactly() throws Exception {
    String tiny = "0." + "1".repeat(100);
    test.as("ann")
        .insert(
            THING,
            "a'\"\\{,}",
            Map.of(
                "select",
                "NULL 😀\n",
                "xmin",
                Long.MIN_VALUE,
                "Price",
                new BigDecimal("1.10"),
                "key",
                true,
                "photo-1",
                "AP8=",
                "sold",
                3));
    test.as("ann").insert(THING, "b", Map.of("Price", new BigDecimal("1E+3"), "select", ""));
    test.as("ann").insert(THING, "c", Map.of("Price", new BigDecimal(tiny)));
    for (String odd : List.of("\0", "\uFFFD", "\uFFFD0000", "\uD83D")) {
      test.as("ann").insert(THING, "z" + odd, Map.of());
    }

    mirror();

    assertThat(things())
        .map(row -> row.replace('"', '`').replace('\uFFFD', '?'))
        .containsExactly(
            "{`key`: true, `_key`: `a'\\`\\\\{,}`, `sold`: 3, `Price`: 1.10, `_xmin`:"
                + " -9223372036854775808, `select`: `NULL 😀\\n`, `photo-1`: `\\\\x00ff`}",
            "{`_key`: `b`, `sold`: 0, `Price`: 1000, `select`: ``}",
            "{`_key`: `c`, `sold`: 0, `Price`: " + tiny + "}",
            "{`_key`: `z?`, `sold`: 0}",
            "{`_key`: `z?0000`, `sold`: 0}",
            "{`_key`: `z?d83d`, `sold`: 0}",
            "{`_key`: `z?fffd0000`, `sold`: 0}");
  }

  @Test
  void aRepairArrivesAsItsChangedRowsAlone() throws Exception {
    for (String key : List.of("kept", "spoiled", "deleted")) {
      test.as("ann").insert(THING, key, Map.of("select", "right"));
    }
    mirror();
    List<String> right = things();
    test.as("bot").set(NOTE, "spoiled", "wrong");
    test.as("bot").delete(THING, "deleted");
    test.as("bot").insert(THING, "made", Map.of());
    assertThat(mirror()).isEqualTo(3);
    assertThat(things()).isNotEqualTo(right);

    test.revoke("bot");

    assertThat(mirror()).isEqualTo(3);
    assertThat(things()).isEqualTo(right);
  }

  @Test
  void whatWasMissedOrDroppedIsCopiedAgainAndWhatIsGoneIsDeleted() throws Exception {
    for (String key : List.of("a", "b", "c")) {
      test.as("ann").insert(THING, key, Map.of("select", key));
    }
    mirror();
    List<String> all = things();
    test.advance(Duration.ofHours(2));
    test.as("ann").delete(THING, "c");
    mirror();
    assertThat(things()).isEqualTo(all.subList(0, 2));

    for (String change : List.of("alter table %s drop \"select\"", "drop table %s")) {
      TestPostgres.run(database, change.formatted("\"Shop\".order"));
      mirror();
      assertThat(things()).isEqualTo(all.subList(0, 2));
    }

    test.as("ann").delete(THING, "b");
    mirror("Shop.secret");
    mirror();
    assertThat(things()).isEqualTo(all.subList(0, 1));
  }

  @Test
  void aNewFieldBecomesAColumnWithoutACopy() throws Exception {
    test.as("ann").insert(SECRET, "old", Map.of());
    mirror("Shop.secret");
    Table wider = Table.of("Shop", "secret");
    wider.counter("uses");
    test.deploy(
        Service.named("Shop").tables(THING, wider).build(),
        Service.named("later").tables(EXCLUDED).build());
    test.as("ann").insert(wider, "new", Map.of("uses", 2));
    test.as("ann").insert(THING, "unwanted", Map.of());

    assertThat(mirror("Shop.secret")).isEqualTo(1);
    assertThat(ask(database, "select _key || uses from \"Shop\".secret order by 1"))
        .containsExactly("new2", "old0");
    assertThat(ask(database, "select tablename from pg_tables where schemaname = 'Shop'"))
        .containsExactly("secret");
  }

  @Test
  void rowsThatARepairRemovedGo_whenTheMirrorsStateWasLost() throws Exception {
    test.as("ann").insert(THING, "kept", Map.of());
    test.as("bot").insert(THING, "ghost", Map.of());
    mirror();
    sql("drop schema unpick_mirror cascade");
    test.revoke("bot");

    mirror();

    assertThat(keys("order")).containsExactly("kept");
  }

  @Test
  void itWritesNothingDuringARestore_andTrustsNoRestoredTable() throws Exception {
    test.as("bot").insert(SECRET, "ghost", Map.of());
    mirror();
    sql("create table dump as select * from \"Shop\".secret");
    test.revoke("bot");
    test.as("ann").insert(SECRET, "kept", Map.of());
    mirror();

    sql("drop table \"Shop\".secret; create table \"Shop\".secret as select * from dump");
    assertThatThrownBy(this::mirror).hasMessageContaining("being restored");
    sql("alter table \"Shop\".secret add primary key (_key)");
    mirror();

    assertThat(keys("secret")).containsExactly("kept");
  }

  @Test
  void aNodeWithAnOlderSchemaMakesItLetGoOfNothing() throws Exception {
    test.as("ann").insert(THING, "tea", Map.of());
    mirror();
    List<String> right = things();
    test.as("bot").set(NOTE, "tea", "bogus");
    test.as("bot").insert(SECRET, "bogus", Map.of());
    mirror();
    Schema.Service older =
        new Schema.Service(
            "Shop", 1, List.of(new Schema.Table("order", List.of(), false)), List.of());
    schema = () -> List.of(older);
    test.revoke("bot");

    assertThat(mirror()).isEqualTo(2);

    assertThat(things()).isEqualTo(right);
    assertThat(keys("secret")).isEmpty();
  }

  @Test
  void aMirrorThatNamesFewerTablesKeepsUpTheOthersUntilTheyAreDropped() throws Exception {
    test.as("bot").insert(THING, "bogus", Map.of());
    mirror("Shop.order");
    test.revoke("bot");

    mirror("Shop.secret");
    assertThat(keys("order")).isEmpty();

    sql("drop table \"Shop\".order");
    mirror("Shop.secret");
    assertThat(ask(database, "select tablename from pg_tables where schemaname = 'Shop'"))
        .containsExactly("secret");
  }

  @Test
  void aRefusedRowIsNamedAndHoldsUpNoOther_untilItOrTheConstraintIsPutRight() throws Exception {
    test.as("ann").insert(THING, "tea", Map.of("select", "short"));
    mirror();
    sql("alter table \"Shop\".order add constraint brief check (length(\"select\") < 10)");
    String currentAt = "select current_at from unpick_mirror.services";
    List<String> before = ask(database, currentAt);
    test.as("bot").set(NOTE, "tea", "far too long");
    test.as("ann").insert(THING, "other", Map.of());

    assertThatThrownBy(this::mirror).hasMessageContaining("the row Shop.order tea");
    assertThat(keys("order")).containsExactly("other", "tea");
    assertThat(ask(database, currentAt)).isEqualTo(before);

    test.revoke("bot");
    mirror();
    assertThat(ask(database, currentAt)).isNotEqualTo(before);

    test.as("ann").set(NOTE, "tea", "long, and meant");
    assertThatThrownBy(this::mirror).hasMessageContaining("brief");
    sql("alter table \"Shop\".order drop constraint brief");
    mirror();
    assertThat(things().getLast()).contains("long, and meant");
  }

  @Test
  void aRunningMirrorFindsANewServiceAndADroppedTable() throws Exception {
    test.as("ann").insert(SECRET, "quiet", Map.of());
    test.as("ann").insert(EXCLUDED, "new", Map.of());
    try (var threads = Executors.newSingleThreadExecutor()) {
      var _ = threads.submit(() -> mirror(false));
      try {
        awaitRow("Shop", "secret");
        sql("drop table \"Shop\".secret");
        schema = () -> List.of(described("Shop"), described("later"));

        assertThat(awaitRow("Shop", "secret")).isEqualTo("quiet");
        assertThat(awaitRow("later", "excluded")).isEqualTo("new");
      } finally {
        threads.shutdownNow();
      }
    }
  }

  @Test
  void aRunningMirrorLeavesAnEmptiedDatabaseToItsRestore() throws Exception {
    test.as("ann").insert(SECRET, "quiet", Map.of());
    try (var threads = Executors.newSingleThreadExecutor()) {
      var _ = threads.submit(() -> mirror(false));
      try {
        awaitRow("Shop", "secret");
        String schemas = "select 1 from pg_namespace where nspname in ('Shop', 'unpick_mirror')";
        sql(
            "alter schema \"Shop\" rename to dumped; alter schema unpick_mirror rename to"
                + " dumped_state");

        while (!said.toString().contains("as before a restore")) {
          assertThat(ask(database, schemas)).isEmpty();
          Thread.sleep(50);
        }
      } finally {
        threads.shutdownNow();
      }
    }
  }

  @Test
  void rowsThatARestoreLoadsIntoANewMirrorsTablesGoAgain() throws Exception {
    test.as("bot").insert(SECRET, "ghost", Map.of());
    mirror();
    sql("create table dump as select * from \"Shop\".secret");
    test.revoke("bot");
    sql("drop schema \"Shop\", unpick_mirror cascade");
    mirror();
    sql("insert into \"Shop\".secret select * from dump");

    mirror();

    List<String> keys = keys("secret");
    KnownBug.stillBreaks(() -> assertThat(keys).isEmpty());
  }

  private String awaitRow(String service, String table) throws Exception {
    String name = Sql.quote(service) + "." + table;
    while (ask(database, "select 1 where to_regclass('" + name + "') is not null").isEmpty()
        || ask(database, "select _key from " + name).isEmpty()) {
      Thread.sleep(50);
    }
    return ask(database, "select _key from " + name).getFirst();
  }

  @Test
  void aStandbyIsPassedOver_andADroppedDatabaseIsWaitedFor() throws Exception {
    try (var postgres = new Postgres(database.replace("?", "_gone?"), null)) {
      assertThatThrownBy(postgres::connect)
          .isInstanceOfSatisfying(
              SQLException.class, e -> assertThat(Postgres.mayPass(e)).isTrue());
    }
    String readOnly = database + "&options=-c%20default_transaction_read_only=on";
    try (var postgres = new Postgres(readOnly, null)) {
      assertThatThrownBy(postgres::connect).hasMessageContaining("primary");
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aStatementOnAPrimaryThatHangsEndsOnceAnotherAnswers() throws Exception {
    int port = URI.create(database.substring("jdbc:".length())).getPort();
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var front = new ServerSocket(0, 50, loopback);
        var back = new Socket(loopback, port);
        var postgres =
            new Postgres(
                database.replace("//", "//127.0.0.1:" + front.getLocalPort() + ",")
                    + "&sslmode=disable",
                null,
                Duration.ofSeconds(2));
        var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<java.sql.Connection> connecting = threads.submit(postgres::connect);
      try (Socket first = front.accept()) {
        var _ = threads.submit(() -> first.getInputStream().transferTo(back.getOutputStream()));
        var _ = threads.submit(() -> back.getInputStream().transferTo(first.getOutputStream()));
        var sql = new Sql(connecting.get());
        back.shutdownInput();
        back.shutdownOutput();

        assertThatThrownBy(() -> sql.texts("select 1"))
            .isInstanceOfSatisfying(
                SQLException.class, e -> assertThat(Postgres.mayPass(e)).isTrue());
        assertThat(new Sql(postgres.connect()).texts("select 1")).containsExactly("1");
      }
    }
  }

  @Test
  void rowsThatOnlyTogetherMeetADeferredConstraintArrive() throws Exception {
    mirror();
    String link =
        "alter table \"Shop\".%s add foreign key (_key) references \"Shop\".%s initially deferred";
    sql(link.formatted("order", "secret"));
    sql(link.formatted("secret", "order"));
    test.as("ann").insert(THING, "pair", Map.of());
    test.as("ann").insert(SECRET, "pair", Map.of());

    assertThat(mirror()).isEqualTo(2);
    assertThat(keys("secret")).containsExactly("pair");
  }

  @Test
  void itOverwritesNeitherAnothersTableNorAnotherClustersRows() throws Exception {
    TestPostgres.run(database, "create schema \"Shop\"; create table \"Shop\".secret as select 7");
    assertThatThrownBy(this::mirror).hasMessageContaining("no mirror made it");
    assertThat(ask(database, "select * from \"Shop\".secret")).containsExactly("7");

    mirror("Shop.order");
    cluster = "staging";
    assertThatThrownBy(() -> mirror("Shop.order")).hasMessageContaining("not of staging");
    assertThatThrownBy(() -> mirror("Shop.orders")).hasMessageContaining("It reaches: Shop, ");
  }

  @Test
  void theCommandAgreesAfterARepairInWhichItPostgresAndANodeWereKilled(@TempDir Path folder)
      throws Exception {
    Path file = clusterFile(folder);
    var nodes = LocalCluster.of(file);
    var mirrors = new ArrayList<Process>();
    try {
      nodes.up(_ -> {});
      try (var till = Connection.asOperator(nodes.cluster(), "till")) {
        unpick(file, "edit", "cafe.menu", "tea", "price=200", "--insert").onExit().join();
        mirrors.add(unpick(file, "mirror", "--to", database));
        unpick(file, "edit", "cafe.menu", "tea", "price=9000", "--as=bot").onExit().join();
        var open = new AtomicBoolean(true);
        var orders = CompletableFuture.supplyAsync(() -> order(till, open));
        awaitOwed("> 900000");
        mirrors.add(unpick(file, "mirror", "--to", database));
        server.crash();
        Process revoke = unpick(file, "revoke", "bot", "--apply", "--reason=Wrong price");
        server.start();
        awaitOwed("is not null");
        nodes.node("n1").kill();
        mirrors.getFirst().destroyForcibly();
        assertThat(revoke.waitFor()).isZero();
        open.set(false);

        awaitOwed("= " + 200L * orders.get());
        var stored = new ArrayList<String>();
        Page.forEach(
            paging -> till.inspector().exportRows("cafe", "tab", paging),
            row -> stored.add(row.key() + " " + row.fields().get("owed")));
        assertThat(ask(database, "select _key || ' ' || owed from cafe.tab"))
            .containsExactlyInAnyOrderElementsOf(stored);
        assertThat(ask(database, "select price from cafe.menu")).containsExactly("200");
        assertThat(ask(database, "select copy from unpick_mirror.services")).containsExactly("1");
      }
    } finally {
      mirrors.forEach(Process::destroyForcibly);
      nodes.kill();
    }
  }

  private static int order(Connection till, AtomicBoolean open) {
    var endpoint = new Endpoint<>("cafe", "order", Cafe.Order.class, "customer");
    int orders = 0;
    for (; open.get(); orders += 20) {
      IntStream.range(orders, orders + 20)
          .mapToObj(each -> Request.invoke(endpoint, new Cafe.Order("c" + each % 500, "tea")))
          .map(request -> till.client().write(till.token(), request))
          .toList()
          .forEach(saved -> await(saved));
    }
    return orders;
  }

  private void awaitOwed(String condition) throws SQLException, InterruptedException {
    while (ask(database, "select 1 from pg_tables where tablename = 'tab'").isEmpty()
        || ask(database, "select 1 from cafe.tab having sum(owed) " + condition).isEmpty()) {
      Thread.sleep(50);
    }
  }

  private static Path clusterFile(Path folder) throws Exception {
    var file = new StringBuilder("name: cafe\nservices: [{name: cafe, partitions: 3}]\n");
    Path classes = Path.of(Cafe.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    file.append("jars: [{path: '").append(classes).append("'}]\nnodes:\n");
    for (int node = 1; node <= 3; node++) {
      file.append(
          "  - {name: n%d, port: %d, peerPort: %d, memory: 256m}\n"
              .formatted(node, TestPostgres.freePort(), TestPostgres.freePort()));
    }
    return Files.writeString(folder.resolve("cluster.yaml"), file);
  }

  private static Process unpick(Path clusterFile, String... arguments) throws IOException {
    Stream<String> java =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-XX:TieredStopAtLevel=1",
            "-Duser.home=" + clusterFile.getParent(),
            "-cp",
            System.getProperty("java.class.path"),
            Unpick.class.getName());
    var command = new ProcessBuilder(Stream.concat(java, Stream.of(arguments)).toList());
    command.environment().put("UNPICK_CLUSTER", clusterFile.toString());
    return command
        .redirectErrorStream(true)
        .redirectOutput(
            ProcessBuilder.Redirect.appendTo(Path.of("target/mirror-test.log").toFile()))
        .start();
  }
}
