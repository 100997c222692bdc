package dev.unpick.cli.attach;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.attach.journal.Journal;
import dev.unpick.attach.journal.Layouts;
import dev.unpick.attach.rules.RuleShares;
import dev.unpick.lab.attach.Billing;
import dev.unpick.lab.attach.Night;
import dev.unpick.lab.attach.ShopSql;
import dev.unpick.model.api.Attempt;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.postgres.Sql;
import dev.unpick.testkit.Group;
import dev.unpick.verify.ClusterCopy;
import dev.unpick.verify.DatabaseCheck;
import dev.unpick.verify.Verification;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A night's damage crosses from the database into billing. The judge is a second database, which
 * gets the same requests without those that are revoked, and knows no journal and no rules.
 */
class NightTest extends WithRules {
  private static final int ORDERS = 60;

  private record Request(String principal, String sql) {}

  private final List<Request> requests = new ArrayList<>();
  private String before = "";

  private Night play(long seed) throws Exception {
    var night = new Night(Night.someOrders(ORDERS, seed), seed);
    before = ShopSql.SCHEMA + String.join("", night.before());
    open(before, ShopSql.RULES);
    night.play(this::serve);
    shop.settle();
    assertRight();
    assertThat(paid()).isNotEqualTo(owed(judge(Set.of(Night.AGENT))));
    return night;
  }

  private void serve(String principal, String sql) throws SQLException {
    run(principal, sql);
    requests.add(new Request(principal, sql));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void everyRowInvoiceAndChargeEndsRight_alsoAfterAReinstatement(long seed) throws Exception {
    Night night = play(seed);
    Map<String, Long> wronglyPaid = paid();
    RepairView plan = shop.unpick.startRevoking(Night.AGENT);
    for (int turn = 0; turn < 3; turn++) {
      night.orderLate(this::serve);
      shop.feed();
    }
    shop.settle();
    night.orderLate(this::serve);
    shop.settle();
    assertThat(groups())
        .containsKey("+explained")
        .allSatisfy((group, _) -> assertThat(group).matches("\\+.*|shop.items.pence"))
        .hasSizeLessThanOrEqualTo(6);
    keepAll();
    assertRight(Night.AGENT);
    assertThat(shop.unpick.show(plan).settled()).isTrue();
    Map<String, Long> corrections =
        shop.unpick.receivers().log().stream()
            .filter(it -> it.payload().contains(Billing.CORRECTION))
            .collect(groupingBy(Attempt::reference, counting()));
    assertThat(corrections.values()).containsOnly(1L);
    wronglyPaid.entrySet().removeAll(paid().entrySet());
    assertThat(corrections.keySet()).containsAll(wronglyPaid.keySet());
    shop.unpick.questions().forEach(shop.unpick::close);
    ClusterCopy copy = shop.copy();
    assertThat(Shop.verify(copy, plan.id(), List.of(DatabaseCheck.of(copy, shop.own()))).result())
        .isEqualTo(Verification.Result.VERIFIED);

    shop.order(new Control.Reinstate(shop.unpick.author(), Night.AGENT, true));
    keepAll();
    assertRight();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoRevocationsEndAlikeInEitherOrder_whileTheAdapterAndLeadersStartAgain(boolean agentFirst)
      throws Exception {
    Night night = play(4);
    List<String> revoked = List.of(Night.AGENT, "clerk-3");
    for (String principal : agentFirst ? revoked : revoked.reversed()) {
      shop.unpick.startRevoking(principal);
      for (Group group : shop.unpick.cluster().groups()) {
        night.orderLate(this::serve);
        shop.feed();
        group.restart();
        shop.restartAdapter();
      }
      shop.settle();
    }
    keepAll();
    // The second repair now moves the first one's refunds too, which may be more than it had
    // planned.
    for (RepairView repair : shop.unpick.repairs()) {
      if (repair.state() == RepairView.State.NEEDS_APPROVAL) {
        assertThat(repair.hasCausedTooMuch()).isTrue();
        shop.unpick.apply(repair);
      }
    }
    assertRight(Night.AGENT, "clerk-3");
  }

  @ParameterizedTest
  @ValueSource(longs = {7, 8})
  void noAnswerToAnOpenDecisionChangesABillThatHasBeenRefunded(long seed) throws Exception {
    var night =
        new Night(
            Night.someOrders(ORDERS, seed).stream()
                .map(it -> new ShopSql.Order(it.id(), it.id(), it.lines()))
                .toList(),
            seed);
    open(ShopSql.SCHEMA + String.join("", night.before()), ShopSql.RULES);
    night.play(this::serve);
    shop.settle();
    Map<String, Long> charged = paid();
    shop.revoke(Night.AGENT);
    var random = new Random(seed);
    var asked = new ArrayList<>(shop.asked("wrong-row").stream().map(Decision::id).toList());
    Collections.shuffle(asked, random);
    List<String> open = asked.subList(0, asked.size() / 5);
    var _ =
        shop.inspect()
            .decide(DecisionOrder.of("keep", "test", asked.subList(open.size(), asked.size())));
    shop.settle();
    shop.unpick.settle();
    Map<String, Long> refunded = paid();
    refunded.entrySet().removeAll(charged.entrySet());
    assertThat(refunded).isNotEmpty();

    for (String id : open) {
      for (Decision decision : shop.asked("wrong-row")) {
        if (decision.id().equals(id)) {
          String as = List.of("", "rows", "rules", "adds").get(random.nextInt(4));
          shop.decide(
              as.isEmpty() ? "undo" : "replace",
              decision,
              as.isEmpty() ? "" : "{\"as\": \"%s\"}".formatted(as));
        }
      }
      refunded.forEach(
          (order, pence) ->
              assertThat(shop.unpick.get(Billing.TOTAL, order + "/" + order))
                  .as(order)
                  .isEqualTo(pence));
    }
  }

  @Test
  void checkCountsTheWritesThatEachRuleExplains() throws Exception {
    play(1);
    long agreed = requests.stream().filter(it -> it.principal.equals("clerk-4")).count();
    long summed = requests.stream().filter(it -> it.sql.contains("sum(")).count();
    List<RuleShares.Share> shares = RuleShares.of(shop.own(), RuleShares.installed(shop.own()));
    assertThat(shares.getFirst())
        .isEqualTo(new RuleShares.Share("bills.pence", ORDERS, ORDERS, null));
    assertThat(shares.getLast().writes()).isEqualTo(summed + agreed);
    assertThat(shares.getLast().explained()).isEqualTo(summed);
    assertThat(shares.getLast().example()).contains("got 777");

    var mistaken = compile("derive: {bills.pence: orders.total + 1}").byTable();
    assertThat(RuleShares.of(shop.own(), mistaken).getFirst().explained()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void withEightCompetingWriters_eachOrderThatEndsWrongIsNamedToAPerson(long seed)
      throws Exception {
    var night = new Night(Night.someOrders(4 * ORDERS, seed), seed);
    before = ShopSql.SCHEMA + String.join("", night.before());
    open(before, ShopSql.RULES);
    var waiting = new ConcurrentLinkedQueue<Request>();
    night.play((principal, sql) -> waiting.add(new Request(principal, sql)));
    var byXid = new ConcurrentHashMap<Long, Request>();
    try (var threads = Executors.newCachedThreadPool()) {
      var writers = new ArrayList<Callable<Boolean>>();
      while (writers.size() < 8) {
        Sql pool = shop.connect("pool");
        writers.add(() -> compete(pool, waiting, byXid));
      }
      for (Future<Boolean> writer : threads.invokeAll(writers)) {
        writer.get();
      }
    }
    shop.settle();
    Sql own = shop.own();
    new Journal(own, new Layouts(own))
        .scan(
            0,
            Long.MAX_VALUE,
            null,
            commit -> requests.add(requireNonNull(byXid.get(commit.xid()))));
    shop.revoke(Night.AGENT);

    var named = new StringBuilder();
    shop.unpick
        .questions()
        .forEach(it -> shop.unpick.listed(it).forEach(item -> named.append(item.note() + "\n")));
    Map<String, List<String>> judge = judge(Set.of(Night.AGENT));
    var wrong = new TreeSet<String>();
    for (String table : List.of("orders", "lines", "bills")) {
      var held = Set.copyOf(shop.rows(table));
      var right = Set.copyOf(judge.getOrDefault(table, List.of()));
      Stream.concat(held.stream(), right.stream())
          .filter(row -> held.contains(row) != right.contains(row))
          .forEach(row -> wrong.add(row.split("[(,]", -1)[1]));
    }
    assertThat(wrong)
        .allSatisfy(
            order -> assertThat(named).containsPattern("No rule explains .* of " + order + "\\b"))
        .hasSizeLessThan(ORDERS);
    assertThat(shop.rows("items")).isEqualTo(judge.get("items"));
    keepAll();
    assertBilled(Map.of("bills", shop.rows("bills")));
  }

  private static boolean compete(Sql pool, Queue<Request> waiting, Map<Long, Request> byXid)
      throws SQLException {
    for (Request request; (request = waiting.poll()) != null; ) {
      // An edit that misses its order, and commits after it, fits no serial judge.
      Matcher order = Pattern.compile("^(?!insert into orders).*?'(o\\d+)'").matcher(request.sql);
      if (order.find()
          && pool.texts("select id from orders where id = ?", order.group(1)).isEmpty()) {
        waiting.add(request);
        continue;
      }
      pool.script("begin; set local unpick.principal = " + Sql.literal(request.principal));
      byXid.put(pool.number("select pg_current_xact_id()"), request);
      try {
        pool.script(request.sql + "commit");
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as("only a deadlock").isEqualTo("40P01");
        pool.script("rollback");
        waiting.add(request);
      }
    }
    return true;
  }

  private Map<String, List<String>> judge(Set<String> revoked) throws Exception {
    try (var connection = DriverManager.getConnection(server.newDatabase())) {
      var sql = new Sql(connection);
      sql.script(before);
      for (Request request : requests) {
        if (!revoked.contains(request.principal)) {
          sql.script(request.sql);
        }
      }
      var tables = new TreeMap<String, List<String>>();
      for (String table : ShopSql.TABLES) {
        tables.put(table, sql.texts("select t::text from " + table + " t order by 1"));
      }
      return tables;
    }
  }

  private static List<String[]> bills(Map<String, List<String>> judge) {
    return judge.getOrDefault("bills", List.of()).stream()
        .map(it -> it.split("[(),]", -1))
        .toList();
  }

  private static Map<String, Long> owed(Map<String, List<String>> judge) {
    var owed = new TreeMap<String, Long>();
    bills(judge).forEach(bill -> owed.merge(bill[2], Long.parseLong(bill[4]), Long::sum));
    return owed;
  }

  private void assertRight(String... revoked) throws Exception {
    Map<String, List<String>> judge = judge(Set.of(revoked));
    for (String table : ShopSql.TABLES) {
      assertThat(shop.rows(table)).as(table).isEqualTo(judge.get(table));
    }
    assertBilled(judge);
  }

  private void assertBilled(Map<String, List<String>> judge) {
    for (String[] bill : bills(judge)) {
      assertThat(shop.unpick.get(Billing.TOTAL, bill[2] + "/" + bill[3])).hasToString(bill[4]);
    }
    assertThat(paid()).isEqualTo(owed(judge));
  }
}
