package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.attach.ShopSql;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.postgres.Sql;
import dev.unpick.testkit.Group;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A night of the events that lie beside an ordinary one, in a random order. After the repair, rows
 * and cards must be those of a second database that never got the agent's work, but for the orders
 * that a decision names. Each order has a customer of its own name.
 */
@SuppressWarnings("NullAway.Init") // Each test opens its databases first.
final class RandomNightsTest extends WithRules {
  private static final String SCHEMA =
      ShopSql.SCHEMA
          + CATALOGUE
          + """
          alter table items add listed timestamptz default '2027-01-01 00:00Z'; alter table lines add listed timestamptz;
          """;

  private static final String RULES =
      ShopSql.RULES.replace("derive:", "derive:\n  lines.listed: items.listed");

  private static final List<String> ZONES = List.of("UTC", "Asia/Kathmandu", "America/Lima");

  private enum Event {
    WRONG_PRICE,
    WRONG_LINES,
    ORDER,
    LARGE_BILLING_RUN,
    LONG_ORDER,
    OVERLAP,
    MIGRATION,
    WRONG_CLOCK,
    RESTORE,
    TAKE_OVER
  }

  private final List<String> story = new ArrayList<>();
  private final List<String> orders = new ArrayList<>();

  /** What the clusters that were taken over have charged. */
  private final Map<String, Long> paidBefore = new TreeMap<>();

  private Random random;
  private Sql judge;
  private List<Group.Point> backup;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("nightSeeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyDifferenceIsGoneOrAwaitsADecision(int seed) throws Exception {
    random = new Random(seed * 7919L);
    open(SCHEMA, RULES);
    backUp();
    try (var second = DriverManager.getConnection(server.newDatabase())) {
      judge = new Sql(second);
      judge.script(SCHEMA);
      var events = new ArrayList<>(List.of(Event.values()));
      events.addAll(Collections.nCopies(6, Event.ORDER));
      events.addAll(Collections.nCopies(2, Event.WRONG_PRICE));
      events.addAll(List.of(Event.WRONG_LINES, Event.OVERLAP));
      Collections.shuffle(events, random);
      events.addAll(0, List.of(Event.WRONG_PRICE, Event.ORDER));
      for (Event event : events) {
        story.add(event + " after " + orders.size() + " orders");
        play(event);
      }
      settleAndAnswer();
      assertThat(cards()).as("%s", story).isEqualTo(billed(shop.admin)).isNotEqualTo(billed(judge));

      shop.revoke("bot");
      String asked = unexplained();
      answerAll();
      List<String> excused = orders.stream().filter(asked::contains).toList();
      assertThat(excused).as("%s", story).allMatch(it -> it.startsWith("long"));
      for (String table : ShopSql.TABLES) {
        assertThat(rowsBut(excused, shop.admin, table))
            .as("%s after %s", table, story)
            .isEqualTo(rowsBut(excused, judge, table));
      }
      assertThat(cards()).as("%s", story).isEqualTo(billed(shop.admin));
    }
  }

  private void play(Event event) throws Exception {
    switch (event) {
      case WRONG_PRICE ->
          write(
              "bot",
              "update items set pence = pence + %d, listed = '2027-02-%02d 12:00' where sku = '%s'"
                  .formatted(1000 + random.nextInt(900), 1 + story.size(), sku()));
      case WRONG_LINES ->
          write("bot", ShopSql.tripleLines(orders.get(random.nextInt(orders.size()))));
      case ORDER -> write("biller", ShopSql.bill(place("o", 1 + random.nextInt(3))));
      case LONG_ORDER -> write("biller", ShopSql.bill(place("long", 501)));
      case LARGE_BILLING_RUN -> {
        String first = ShopSql.bill(place("o", 1));
        String last = ShopSql.bill(place("o", 2));
        write(
            "biller",
            first
                + "insert into items select 'pad' || n, 1, 1 from generate_series(1, 900) n;"
                + last
                + "update bills set id = 'INV-' || id where id >= '%s'"
                    .formatted(orders.get(orders.size() - 2)));
      }
      case OVERLAP -> overlap();
      case MIGRATION -> {
        String change = "alter table lines alter qty type bigint; alter table bills add memo text";
        shop.admin.script(change);
        judge.script(change);
      }
      case WRONG_CLOCK -> shop.redate("at + ? * interval '15 minutes'", random.nextInt(2) * 2 - 1);
      case RESTORE -> restore();
      case TAKE_OVER -> takeOver();
    }
    if (random.nextInt(3) == 0) {
      settleAndAnswer();
    }
  }

  /** The first order meets the first wrong price. */
  private String sku() {
    return orders.isEmpty() || random.nextBoolean() ? "tea" : "jam";
  }

  private void write(String principal, String sql) throws SQLException {
    String work = "set local timezone = '%s'; %s".formatted(ZONES.get(random.nextInt(3)), sql);
    run(principal, work);
    if (!principal.equals("bot")) {
      judge.script("begin; %s; commit".formatted(work));
    }
  }

  /** It changes no item, so it waits for no correction. */
  private String place(String kind, int lines) throws SQLException {
    String id = "%s%03d".formatted(kind, orders.size());
    String sku = sku();
    orders.add(id);
    write(
        "web",
        """
        insert into orders (id, customer) values ('%s', '%1$s');
        insert into lines (ord, n, sku, qty, pence, listed)
          select '%1$s', n, sku, %d, pence, listed from items, generate_series(1, %d) n where sku = '%s';
        """
                .formatted(id, 1 + random.nextInt(5), lines, sku)
            + ShopSql.total(id));
    return id;
  }

  /** An order is placed and billed while a correction of both prices is open. */
  private void overlap() throws SQLException {
    String correction =
        "update items set pence = %d where sku in ('tea', 'jam')".formatted(10 + story.size());
    String role = random.nextBoolean() ? "origin" : "replica";
    shop.as("test", "begin; set local session_replication_role = " + role, correction);
    write("biller", ShopSql.bill(place("o", 2)));
    shop.as("test", "commit");
    judge.script(correction);
  }

  private void backUp() throws SQLException {
    shop.settle();
    backup = shop.unpick.cluster().groups().stream().map(Group::point).toList();
  }

  private void restore() throws SQLException {
    shop.unpick.settle();
    List<Group> groups = shop.unpick.cluster().groups();
    groups.forEach(group -> group.resumeFrom(backup.get(group.number())));
    groups.forEach(Group::start);
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(2));
    shop.restartAdapter();
    settleAndAnswer();
  }

  private void takeOver() throws SQLException {
    shop.unpick.settle();
    paid().forEach((customer, pence) -> paidBefore.merge(customer, pence, Long::sum));
    shop.close();
    shop = new Shop(shop, catalog());
    settleAndAnswer();
    backUp();
  }

  /** Every charge that was read has been made, so one that is asked about in vain is missed. */
  private void settleAndAnswer() throws SQLException {
    shop.settle();
    shop.unpick.settle();
    List<String> unknown = shop.asked("outcome-unknown").stream().map(Decision::id).toList();
    if (!unknown.isEmpty()) {
      var _ = shop.inspect().decide(DecisionOrder.of("happened", "test", unknown));
      shop.settle();
    }
  }

  /** No refund has left before, whatever a restore or a take-over has made doubtful. */
  private void answerAll() throws SQLException {
    for (int round = 0; round < 5; round++) {
      for (DecisionGroup group : shop.inspect().decisionGroups(DecisionFilter.OPEN)) {
        assertThat(group.cause()).isIn("wrong-row", "maybe-sent", "key-unknown");
        String answer = group.cause().equals("wrong-row") ? "keep" : "send";
        var _ =
            shop.inspect()
                .decide(DecisionOrder.ofGroup(answer, "test", group.id()).asSeen(group.seen()));
      }
      shop.settle();
      shop.unpick.settle();
    }
    keepAll();
  }

  private String unexplained() {
    return shop.asked("wrong-row").stream()
        .filter(it -> it.group().contains("+unexplained"))
        .map(Decision::detail)
        .toList()
        .toString();
  }

  private Map<String, Long> cards() {
    var all = new TreeMap<>(paidBefore);
    paid().forEach((customer, pence) -> all.merge(customer, pence, Long::sum));
    return all;
  }

  private static Map<String, Long> billed(Sql database) throws SQLException {
    var sums = new TreeMap<String, Long>();
    database.forEach(
        "select customer, sum(pence) from bills group by 1",
        row -> sums.put(row.getString(1), row.getLong(2)));
    return sums;
  }

  /** An unknown sum excuses its total and its bill, and not its lines. */
  private static List<String> rowsBut(List<String> excused, Sql database, String table)
      throws SQLException {
    return database.texts("select t::text from " + table + " t order by 1").stream()
        .filter(row -> table.equals("lines") || excused.stream().noneMatch(row::contains))
        .toList();
  }
}
