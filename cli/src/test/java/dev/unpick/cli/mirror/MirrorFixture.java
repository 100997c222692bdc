package dev.unpick.cli.mirror;

import static dev.unpick.cli.mirror.TestPostgres.ask;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.client.wire.Schema;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Json;
import dev.unpick.model.view.FeedPage;
import dev.unpick.node.http.Schemas;
import dev.unpick.postgres.Postgres;
import dev.unpick.postgres.Sql;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.terminal.Terminal;
import dev.unpick.testkit.TestCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** A cluster in memory, and a database of a real PostgreSQL to mirror it to. */
@SuppressWarnings("NullAway.Init")
@Timeout(180)
abstract class MirrorFixture {
  static final Table THING = Table.of("Shop", "order");
  static final Field<String> NOTE = THING.text("select");
  static final Table SECRET = Table.of("Shop", "secret");

  static {
    THING.integer("xmin");
    THING.decimal("Price");
    THING.flag("key");
    THING.bytes("photo-1");
    THING.counter("sold");
  }

  static TestPostgres server;
  static final Table EXCLUDED = Table.of("later", "excluded");
  final TestCluster test =
      TestCluster.of(
          Service.named("Shop").tables(THING, SECRET).build(),
          Service.named("later").tables(EXCLUDED).build());
  volatile Supplier<List<Schema.Service>> schema = () -> List.of(described("Shop"));
  String cluster = "test";
  long origin = 1;
  int partition = 1;

  /** How much later than the other one the second service began. */
  volatile long laterBy;

  String database;
  final StringWriter said = new StringWriter();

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

  Schema.Service described(String service) {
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
          ObjectNode json = Json.MAPPER.valueToTree(page);
          // Only real nodes have one.
          json.putObject("origins")
              .put("" + partition, origin + (service.equals("later") ? laterBy : 0));
          return Json.read(Json.escapeSurrogates(Json.write(json)), FeedPage.class);
        }
      };

  long mirror(String... names) throws Exception {
    return mirror(true, names);
  }

  long mirror(boolean once, String... names) throws Exception {
    return mirror(once, false, names);
  }

  long mirror(boolean once, boolean recopy, String... names) throws Exception {
    var quiet = new PrintWriter(said, true);
    while (!ask(database, "select 1 from pg_locks where locktype = 'advisory'").isEmpty()) {
      Thread.sleep(10); // The server ends the last run's session a moment after it was closed.
    }
    var terminal = new Terminal(quiet, quiet, false, false);
    return new Mirrors(source, new Postgres("mirror", database, null), terminal)
        .run(List.of(names), once, recopy);
  }

  List<String> keys(String table) throws SQLException {
    return ask(database, "select _key from \"Shop\".%s order by 1".formatted(table));
  }

  void sql(String statements) throws SQLException {
    TestPostgres.run(database, statements);
  }

  List<String> things() throws SQLException {
    return ask(
        database,
        "select jsonb_strip_nulls(to_jsonb(o) - '_copy') from \"Shop\".order o order by _key");
  }

  String awaitRow(String service, String table) throws Exception {
    String name = Sql.quote(service) + "." + table;
    while (ask(database, "select 1 where to_regclass('" + name + "') is not null").isEmpty()
        || ask(database, "select _key from " + name).isEmpty()) {
      Thread.sleep(50);
    }
    return ask(database, "select _key from " + name).getFirst();
  }
}
