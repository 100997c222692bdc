package dev.unpick.lab.attach;

import dev.unpick.attach.setup.Sessions;
import dev.unpick.attach.setup.Survey;
import dev.unpick.client.UnpickClient;
import dev.unpick.lab.bench.Figures;
import dev.unpick.lab.bench.JarsEntry;
import dev.unpick.lab.postgres.Programs;
import dev.unpick.model.api.Question;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.Page;
import dev.unpick.postgres.Sql;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * A shop in PostgreSQL, attached with no superuser, and its billing in Unpick. The judge is a
 * second database. It gets the same requests without the agent's, and knows no journal and no
 * rules.
 */
final class Firm implements AutoCloseable {
  static final String SHOP = "shop";
  private static final String JUDGE = "judge";
  private static final String OWNER = "owner";
  private static final String POOL = "app";
  private static final String RULES_FILE = "rules.yaml";
  private static final Duration BETWEEN_ORDERS = Duration.ofMillis(50);
  private static final Duration COST_ROUND = Duration.ofSeconds(2);

  private final Site site;
  private final Receivers receivers;
  private final Figures figures;
  private final Night night;
  private final Queue<String> unjudged = new ConcurrentLinkedQueue<>();
  private final Queue<Connection> connections = new ConcurrentLinkedQueue<>();

  /** The customers who had been charged wrongly when the agent was revoked. */
  private Set<String> wronged = Set.of();

  Firm(Site site, Receivers receivers, Figures figures, Night night) {
    this.site = site;
    this.receivers = receivers;
    this.figures = figures;
    this.night = night;
  }

  void open(String rules, boolean backedUp) throws Exception {
    site.startServer(List.of(OWNER, POOL));
    Server server = site.primary();
    figures.put("postgres", server.ask("postgres", "show server_version").getFirst());
    for (String database : List.of(SHOP, JUDGE)) {
      server.run("postgres", "create database %s owner %s".formatted(database, OWNER));
      Sql sql = connect(database, OWNER);
      sql.script(
          ShopSql.SCHEMA
              + "grant all on all tables in schema public to app; set synchronous_commit = off");
      for (String transaction : night.before()) {
        sql.script(transaction);
      }
      server.run(database, "analyze");
    }
    site.installer = OWNER;
    site.startNodes(
        JarsEntry.of(new Billing())
            + receivers.connectors()
            + (backedUp
                ? "backup: {url: %s}\n".formatted(Files.createDirectory(site.backup()))
                : "")
            + "services:\n"
            + "  - {name: shop, attached: true, calls: [billing.bill]}\n"
            + "  - {name: billing, partitions: 2}\n");
    Files.writeString(site.folder.resolve(RULES_FILE), rules);
    attach();
  }

  void attach() throws Exception {
    // What the check asks for is what a host has given its customer's role.
    Sql owner = Sessions.prepare(connect(SHOP, OWNER).connection());
    for (String lacking : Survey.of(owner, List.of(), List.of()).obstacles()) {
      site.primary().run(SHOP, lacking.replaceFirst("^.*(Run|once):", ""));
    }
    ProcessBuilder install = site.attachCommand("install", SHOP);
    install
        .command()
        .addAll(List.of("--pool=" + POOL, "--rules=" + site.folder.resolve(RULES_FILE)));
    Programs.run(install);
    site.startAdapter(SHOP);
  }

  private Sql connect(String database, String role) throws SQLException {
    Connection connection = site.primary().connect(database, role);
    connections.add(connection);
    return new Sql(connection);
  }

  private Night.Till till() throws SQLException {
    Sql pool = connect(SHOP, POOL);
    return (principal, sql) -> {
      pool.script(named(principal, sql));
      if (!principal.equals(Night.AGENT)) {
        unjudged.add(sql);
      }
    };
  }

  private static String named(String principal, String sql) {
    return "begin; set local unpick.principal = %s; %s commit"
        .formatted(Sql.literal(principal), sql);
  }

  void playNight() throws Exception {
    night.play(till());
    awaitBills();
    Map<String, Long> owed = owed();
    Map<String, Long> paid = receivers.paid();
    wronged = differing(owed, paid);
    figures
        .put("lines_wrong_before", wrongRows("lines"))
        .put("customers_wrong_before", wronged.size())
        .put("pence_wrong_before", sum(paid) - sum(owed));
  }

  /** Returns their ids once they have been charged. */
  List<String> orderLate(int count) throws Exception {
    Night.Till till = till();
    var ids = new ArrayList<String>();
    while (ids.size() < count) {
      ids.add(night.orderLate(till));
    }
    site.await("the charges", () -> receivers.paid().keySet().containsAll(ids));
    return ids;
  }

  private void awaitBills() throws Exception {
    long bills = Long.parseLong(site.primary().ask(SHOP, "select count(*) from bills").getFirst());
    site.await(
        "the invoices",
        () ->
            receivers.invoices() >= bills
                && site.inspect().backlogs().partitions().stream()
                    .allMatch(it -> it.outbox().count() == 0));
  }

  /** The operator revokes, and keeps each group. Customers go on ordering until all is settled. */
  void repair(int writers, boolean faults) throws Exception {
    var late = new AtomicLong();
    meanwhile(
        writers,
        () -> {
          Night.Till till = till();
          return () -> {
            night.orderLate(till);
            late.incrementAndGet();
            Thread.sleep(BETWEEN_ORDERS);
          };
        },
        () -> {
          long start = System.nanoTime();
          long repair = site.revoke(Night.AGENT);
          for (int group = 1; faults && group <= 2; group++) {
            site.killLeaderOf(group);
            site.startAdapter(SHOP);
          }
          site.awaitSettled(repair);
          figures.put("rows_right_s", secondsSince(start));
          RepairView view = UnpickClient.await(site.operator().show(repair));
          figures.put(
              "published_s", Math.round((view.doneMicros() - view.createdMicros()) / 1e5) / 10.0);
          List<DecisionGroup> groups = site.inspect().decisionGroups(DecisionFilter.OPEN);
          figures.put("groups", groups.size());
          figures.put("decisions", groups.stream().mapToLong(DecisionGroup::count).sum());
          figures.put(
              "decisions_by_group", groups.stream().map(it -> it.id() + "=" + it.count()).toList());
          figures.put("keeps_s", keepAll(groups));
          figures.put("repair_s", secondsSince(start));
        });
    awaitBills();
    keepAll(site.inspect().decisionGroups(DecisionFilter.OPEN));
    figures.put("orders_during_repair", late.get());
  }

  private static double secondsSince(long nanos) {
    return Math.round((System.nanoTime() - nanos) / 1e8) / 10.0;
  }

  /** Returns how long each took to settle. */
  private List<Double> keepAll(List<DecisionGroup> groups) throws Exception {
    var seconds = new ArrayList<Double>();
    for (DecisionGroup group : groups) {
      if (!group.outside()) {
        long start = System.nanoTime();
        var order = DecisionOrder.ofGroup("keep", "A benchmark", group.id()).asSeen(group.seen());
        site.awaitSettled(Objects.requireNonNull(site.inspect().decide(order).repair()));
        seconds.add(secondsSince(start));
      }
    }
    return seconds;
  }

  private interface Step {
    void run() throws Exception;
  }

  /** Some threads each repeat a step of their own, until the main one ends. */
  private static void meanwhile(int threads, Callable<Step> maker, Step main) throws Exception {
    var ended = new AtomicBoolean();
    var running = new ArrayList<Future<Boolean>>();
    try (var pool = Executors.newCachedThreadPool()) {
      try {
        while (running.size() < threads) {
          Step step = maker.call();
          running.add(
              pool.submit(
                  () -> {
                    while (!ended.get()) {
                      step.run();
                    }
                    return true;
                  }));
        }
        main.run();
      } finally {
        ended.set(true);
      }
    }
    for (Future<Boolean> each : running) {
      each.get();
    }
  }

  void check() throws Exception {
    long outOfPocket = outOfPocket();
    for (String table : ShopSql.TABLES) {
      figures.error("wrong_" + table, wrongRows(table));
    }
    Map<String, Long> corrections = receivers.corrections();
    List<RepairView> repairs = UnpickClient.await(site.operator().list(Long.MAX_VALUE, 100));
    figures
        .error("wrong_invoices", wrongInvoices())
        .error("customers_out_of_pocket", outOfPocket)
        .error(
            "customers_not_told",
            wronged.stream().filter(it -> !corrections.containsKey(it)).count())
        .error("customers_told_twice", corrections.values().stream().filter(it -> it > 1).count())
        .error("unsettled_repairs", repairs.stream().filter(it -> !it.settled()).count())
        .error("open_decisions", site.inspect().decisionGroups(DecisionFilter.OPEN).size())
        .error(
            "journal_faults",
            site.launch(site.attachCommand("verify", SHOP), "verify.log").waitFor())
        .put("corrections", corrections.size());
  }

  long outOfPocket() throws SQLException {
    return differing(owed(), receivers.paid()).size();
  }

  long wrongInvoices() throws SQLException {
    var invoices = new HashMap<String, Long>();
    Page.forEach(
        paging -> site.inspect().exportRows("billing", "invoices", paging),
        row -> invoices.put(row.key(), row.fields().path("total").asLong()));
    return differing(judged("customer || '/' || ord"), invoices).size();
  }

  /** The operator accepts that other readers are not traced, and has the repair signed. */
  void verify() throws Exception {
    List<Question> questions = site.inspect().questions();
    figures.put("questions", questions.stream().map(it -> it.id() + "=" + it.count()).toList());
    questions.forEach(it -> site.inspect().closeQuestion(it.id(), null, "A benchmark"));
    long start = System.nanoTime();
    ProcessBuilder command =
        site.command(
            "verify",
            "1",
            site.dbOption(SHOP),
            "--folder=" + site.folder,
            "--out=" + site.folder.resolve("report.json"));
    int exit = site.launch(command, "signing.log").waitFor();
    figures.put("verify_s", secondsSince(start)).error("unverified", exit == 0 ? 0 : 1);
  }

  private Map<String, Long> owed() throws SQLException {
    return judged("customer");
  }

  /** Brings the judge up to date first. */
  private Map<String, Long> judged(String by) throws SQLException {
    var sums = new HashMap<String, Long>();
    try (Connection connection = site.primary().connect(JUDGE, POOL)) {
      var judge = new Sql(connection);
      judge.run("set synchronous_commit = off");
      for (String sql; (sql = unjudged.poll()) != null; ) {
        judge.script(sql);
      }
      judge.forEach(
          "select %s, sum(pence) from bills group by 1".formatted(by),
          row -> sums.put(row.getString(1), row.getLong(2)));
    }
    return sums;
  }

  /** Those that are missing or differ, or else those that are too many. */
  private long wrongRows(String table) throws SQLException {
    String query = "select t::text from " + table + " t";
    var right = new HashSet<>(site.primary().ask(JUDGE, query));
    List<String> found = site.primary().ask(SHOP, query);
    long same = found.stream().filter(right::contains).count();
    return Math.max(right.size(), found.size()) - same;
  }

  private static Set<String> differing(Map<String, Long> one, Map<String, Long> other) {
    return Set.copyOf(
        Stream.concat(one.keySet().stream(), other.keySet().stream())
            .filter(key -> !Objects.equals(one.get(key), other.get(key)))
            .toList());
  }

  private static long sum(Map<String, Long> pence) {
    return pence.values().stream().mapToLong(Long::longValue).sum();
  }

  /** The same orders are placed and billed in each database in turn, as fast as they can be. */
  void measureCost(List<ShopSql.Order> orders, int writers, int rounds) throws Exception {
    var shares = new ArrayList<Double>();
    for (int round = 0; round < rounds; round++) {
      double plain = placed(JUDGE, orders, writers, round);
      shares.add(Math.round(100 * placed(SHOP, orders, writers, round) / plain) / 100.0);
      awaitBills();
    }
    figures.put("throughput_shares", shares);
    figures.put("throughput_share", shares.stream().sorted().toList().get(rounds / 2));
  }

  private long placed(String database, List<ShopSql.Order> orders, int writers, int round)
      throws Exception {
    var count = new AtomicLong();
    meanwhile(
        Math.max(1, writers),
        () -> {
          Sql pool = connect(database, POOL);
          return () -> {
            long number = count.incrementAndGet();
            ShopSql.Order like = orders.get((int) (number % orders.size()));
            var order =
                new ShopSql.Order("cost-" + round + "-" + number, like.customer(), like.lines());
            pool.script(named("web", ShopSql.place(order)));
            pool.script(named("biller", ShopSql.bill(order.id())));
          };
        },
        () -> Thread.sleep(COST_ROUND));
    close();
    return count.get();
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection; (connection = connections.poll()) != null; ) {
      connection.close();
    }
  }
}
