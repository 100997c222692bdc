package dev.unpick.cli.attach;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.attach.feed.Blocker;
import dev.unpick.attach.feed.Feeder;
import dev.unpick.attach.feed.Reading;
import dev.unpick.attach.journal.Inbox;
import dev.unpick.attach.journal.Packer;
import dev.unpick.attach.setup.Installation;
import dev.unpick.attach.setup.Sessions;
import dev.unpick.attach.setup.Verifier;
import dev.unpick.attach.undo.Undoer;
import dev.unpick.client.wire.Batches;
import dev.unpick.core.Settings;
import dev.unpick.core.inspect.Viewer;
import dev.unpick.model.Catalog;
import dev.unpick.model.Json;
import dev.unpick.model.api.Caller;
import dev.unpick.model.api.Command;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.Receipt;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.api.Reply;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.attach.Synced;
import dev.unpick.model.store.MemoryStore;
import dev.unpick.model.store.Store;
import dev.unpick.model.view.Decided;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Inspector;
import dev.unpick.model.view.Page;
import dev.unpick.postgres.Sql;
import dev.unpick.sdk.Field;
import dev.unpick.sdk.Service;
import dev.unpick.sdk.Table;
import dev.unpick.testkit.Group;
import dev.unpick.testkit.TestCluster;
import dev.unpick.verify.ClusterCopy;
import dev.unpick.verify.DatabaseCheck;
import dev.unpick.verify.RepairVerifier;
import dev.unpick.verify.Verification;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** A real database and the real adapter, stepped by hand, beside the engine on this thread. */
final class Shop implements AutoCloseable {
  static final Table RATES = Table.of("bank", "rates");
  static final Field<Long> RATE = RATES.integer("rate");

  static final Service BANK = Service.named("bank").tables(RATES).build();

  final TestCluster unpick;
  final Map<String, Receipt> receipts = new HashMap<>();
  final Sql admin;
  private final String url;
  private final String installer;
  private final List<Connection> connections = new ArrayList<>();
  private final Map<String, Sql> sessions = new HashMap<>();
  private Blocker blocker;
  private Feeder feeder;
  private Undoer undoer;

  /** Turns each of Unpick's answers into what the adapter hears. */
  UnaryOperator<Synced> network = state -> state;

  /** The same for its requests. */
  UnaryOperator<Sync> requests = sync -> sync;

  Shop(String url, String schema) throws Exception {
    this(url, schema, "test");
  }

  /** The installation and the adapter have a role of their own. */
  Shop(String url, String schema, String installer) throws Exception {
    this(url, schema, installer, new Catalog().add(Attached.service("shop"), 1).add(BANK, 1));
  }

  Shop(String url, String schema, String installer, Catalog catalog) throws Exception {
    unpick = TestCluster.of(catalog, Settings.defaults("test"));
    this.url = url;
    this.installer = installer;
    admin = connect("test");
    admin.script("alter default privileges grant all on tables to public;" + schema);
    Installation.install(own(), "shop", List.of("pool"), List.of());
    // The schema may be a dump of another cluster's database.
    Installation.setOwner(admin, null);
    restartAdapter();
    settle();
  }

  /** Another cluster, which takes a database over. */
  Shop(Shop earlier, Catalog catalog) throws SQLException {
    unpick = TestCluster.of(catalog, Settings.defaults("other"));
    url = earlier.url;
    installer = earlier.installer;
    admin = connect("test");
    Installation.setOwner(admin, null);
    restartAdapter();
    settle();
  }

  Sql connect(String role) throws SQLException {
    connections.add(
        DriverManager.getConnection(url.replace("user=test", "sslmode=disable"), role, ""));
    return new Sql(connections.getLast());
  }

  Sql own() throws SQLException {
    return Sessions.prepare(connect(installer).connection());
  }

  private Sql ownInTransaction() throws SQLException {
    Sql sql = own();
    sql.connection().setAutoCommit(false);
    return sql;
  }

  void restartAdapter() throws SQLException {
    long journal = Installation.require(admin, "shop").journal();
    blocker = new Blocker(own(), "shop", this::answer, _ -> {});
    var packer = new Packer(ownInTransaction());
    Sql feed = own();
    var reading = new Reading(feed, packer, journal, this::sync);
    feeder = new Feeder(feed, packer, reading, blocker);
    undoer = new Undoer(ownInTransaction(), packer, journal, reading::sync, Duration.ZERO);
  }

  Synced sync(Sync sync) {
    return network.apply(answer(requests.apply(sync)));
  }

  private Synced answer(Sync sync) {
    var cited = new TreeMap<Long, List<Receipt>>();
    for (Sync.Entry entry : sync.entries()) {
      cited.put(
          entry.number(),
          entry.receipts().stream()
              .map(it -> receipts.getOrDefault(it, Receipt.UNVERIFIED))
              .toList());
    }
    String body = Json.write(sync);
    assertThat(body.getBytes(StandardCharsets.UTF_8).length).isLessThan(Batches.MAX_BYTES);
    Sync sent = Json.read(body, Sync.class);
    Reply reply =
        unpick
            .cluster()
            .call(unpick.cluster().group(1), new Command.Report(Caller.of("adapter"), sent, cited));
    if (reply instanceof Reply.Refused refusal) {
      throw new IllegalStateException(refusal.detail());
    }
    return ((Reply.Reported) reply).state();
  }

  /** Each statement is a transaction. */
  void as(String role, String... statements) throws SQLException {
    if (!sessions.containsKey(role)) {
      sessions.put(role, connect(role));
    }
    for (String statement : statements) {
      requireNonNull(sessions.get(role)).script(statement);
    }
  }

  /** As {@code psql -c} does, where the driver would send each statement by itself. */
  void inWholeQueries(String role, String... queries) throws SQLException {
    try (var connection =
        DriverManager.getConnection(
            url.replace("user=test", "sslmode=disable&preferQueryMode=simple"), role, "")) {
      for (String query : queries) {
        new Sql(connection).script(query);
      }
    }
  }

  /** Gives the entries that wait another time. */
  void redate(String at, Object... parameters) throws SQLException {
    admin.run(
        "with moved as (delete from unpick.small_entries) insert into unpick.inbox (xid, %1$s) select xid, %1$s from unpick.waiting where place ^@ '+'"
            .formatted(Inbox.COLUMNS));
    admin.run("update unpick.inbox set at = " + at, parameters);
  }

  /** Reports all that there is, and undoes nothing. */
  void feed() throws SQLException {
    for (int idle = 0; idle < 4; idle = feeder.work() ? 0 : idle + 1) {
      unpick.cluster().timeline().runFor(Duration.ofMillis(200));
      blocker.work();
    }
  }

  /** Carries out the steps that there are, and reports no transaction. */
  void undo() throws SQLException {
    for (int idle = 0; idle < 2; ) {
      idle = undoer.work() ? 0 : idle + 1;
    }
  }

  void undoOnce() throws SQLException {
    var _ = undoer.work();
  }

  void settle() throws SQLException {
    for (int idle = 0; idle < 2; idle = undoer.work() ? 0 : idle + 1) {
      feed();
    }
  }

  RepairView revoke(String principal) throws SQLException {
    RepairView repair = unpick.startRevoking(principal);
    settle();
    assertThat(unpick.show(repair).state()).isEqualTo(RepairView.State.DONE);
    return repair;
  }

  RepairView order(Control order) throws SQLException {
    RepairView repair = unpick.order(order);
    settle();
    return repair;
  }

  Inspector inspect() {
    return unpick.cluster().inspector(Viewer.operator("olga"));
  }

  List<Decision> asked(String cause) {
    var all = new ArrayList<Decision>();
    for (DecisionGroup group : inspect().decisionGroups(DecisionFilter.OPEN)) {
      if (group.cause().equals(cause)) {
        Page.forEach(
            paging -> inspect().decisions(new DecisionFilter(null, group.id(), null), paging),
            all::add);
      }
    }
    return all;
  }

  /** The reasons for which undos were refused. */
  List<String> refusals() {
    return asked("refused").stream().map(Decision::detail).toList();
  }

  Decided decide(String choice, Decision decision, String input) throws SQLException {
    Decided decided =
        inspect()
            .decide(
                DecisionOrder.of(choice, "test", List.of(decision.id()))
                    .asSeen(decision.seen())
                    .withInput(input.isEmpty() ? null : Json.read(input, ObjectNode.class)));
    settle();
    return decided;
  }

  /** Answers all refusals at once. */
  void sendRefused() throws SQLException {
    List<String> ids = asked("refused").stream().map(Decision::id).toList();
    var _ = inspect().decide(DecisionOrder.of("send", "test", ids));
    settle();
  }

  List<String> rows(String table) throws SQLException {
    return admin.texts("select t::text from " + table + " t order by 1");
  }

  List<String> faults() throws SQLException {
    return Verifier.verify(own()).faults();
  }

  ClusterCopy copy() {
    var stores = new ArrayList<Store>();
    for (Group group : unpick.cluster().groups()) {
      var store = new MemoryStore();
      group.log().forEach(store::apply);
      stores.add(store);
    }
    return new ClusterCopy(unpick.now(), unpick.cluster().catalog(), stores);
  }

  static Verification verify(ClusterCopy copy, long repair, List<DatabaseCheck> databases) {
    var verifier = new RepairVerifier(copy, repair, null).withDatabases(databases);
    return verifier.verify(verifier.oracle());
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : connections) {
      connection.close();
    }
  }
}
