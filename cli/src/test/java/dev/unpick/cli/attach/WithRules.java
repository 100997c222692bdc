package dev.unpick.cli.attach;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;
import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.attach.rules.RuleFile;
import dev.unpick.attach.rules.RuleSet;
import dev.unpick.attach.setup.Installation;
import dev.unpick.lab.attach.Billing;
import dev.unpick.lab.attach.ShopSql;
import dev.unpick.model.Catalog;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.attach.Attached;
import dev.unpick.model.view.DecisionFilter;
import dev.unpick.model.view.DecisionGroup;
import dev.unpick.model.view.DecisionOrder;
import dev.unpick.model.view.QuestionItem;
import dev.unpick.node.http.Schemas;
import dev.unpick.postgres.Sql;
import dev.unpick.verify.DatabaseCheck;
import dev.unpick.verify.VerifyException;
import java.io.IOException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;

/** A shop whose database has rules, and sends its bills to a service. */
abstract class WithRules extends OnPostgres {
  static final String BAD_TEA = ShopSql.triplePrice("tea");
  static final String CATALOGUE = "insert into items values ('tea', 100, 99), ('jam', 50, 99);";

  /** Whatever a test has done, the second opinion must agree with what the rules did. */
  @AfterEach
  void auditRules() throws SQLException {
    if (shop != null) {
      assertThat(faultsOfRules()).isEmpty();
    }
  }

  /** None if the cluster does not follow this journal. */
  List<String> faultsOfRules() throws SQLException {
    try {
      return DatabaseCheck.of(shop.copy(), shop.own()).result().faults().stream()
          .filter(it -> it.matches("xid \\d+ (is given|keeps|makes|wrote no) .*"))
          .toList();
    } catch (VerifyException _) {
      return List.of();
    }
  }

  void open() throws Exception {
    open(ShopSql.SCHEMA + CATALOGUE, ShopSql.RULES);
  }

  void open(String schema, String rules) throws Exception {
    openAsItIs(schema);
    install(rules);
  }

  void openAsItIs(String schema) throws Exception {
    shop = new Shop(server.newDatabase(), schema, "test", catalog());
  }

  static Catalog catalog() {
    return new Catalog()
        .add(Attached.service("shop", List.of("billing.bill")), 1)
        .add(Shop.BANK, 1)
        .add(Billing.service(), 2);
  }

  RuleSet compile(String rules) throws IOException, SQLException {
    Catalog catalog = shop.unpick.cluster().catalog();
    return RuleSet.compile(
        shop.own(),
        RuleFile.parse(rules.getBytes(UTF_8)),
        List.of(),
        () -> Schemas.callees(catalog, catalog.serviceOrThrow("shop")));
  }

  void install(String rules) throws Exception {
    Installation.install(shop.own(), "shop", List.of("pool"), List.of(), compile(rules).script());
  }

  /** One transaction, through the pool. */
  void run(String principal, String sql) throws SQLException {
    shop.as(
        "pool",
        "begin; set local unpick.principal = %s; %s; commit"
            .formatted(Sql.literal(principal), sql));
  }

  /** One of each item, for a customer of the order's name. */
  static String order(String id, String... skus) {
    return ShopSql.place(
        new ShopSql.Order(
            id, id, Arrays.stream(skus).map(it -> new ShopSql.Line(it, 1, 0)).toList()));
  }

  void orderAndBill(String id, String... skus) throws SQLException {
    run("web", order(id, skus));
    run("biller", ShopSql.bill(id));
  }

  /** By customer, all that their cards have been charged and refunded. */
  Map<String, Long> paid() {
    return shop.unpick.receivers().sent(Billing.CHARGE).stream()
        .collect(
            groupingBy(Billing.Charge::customer, TreeMap::new, summingLong(Billing.Charge::pence)));
  }

  String total(String order) throws SQLException {
    return shop.admin.texts("select total from orders where id = ?", order).getFirst();
  }

  /** Each as its subject and its size. */
  Map<String, Long> groups() {
    var sizes = new TreeMap<String, Long>();
    for (DecisionGroup group : shop.inspect().decisionGroups(DecisionFilter.OPEN)) {
      sizes.put(group.id().replace("wrong-row:shop:transaction:", ""), group.count());
    }
    return sizes;
  }

  /** What is under the question of who read a table. */
  List<String> listed(String table) {
    return shop.unpick.questions().stream()
        .filter(it -> it.subject().equals("shop." + table))
        .flatMap(it -> shop.unpick.listed(it).stream())
        .map(QuestionItem::note)
        .toList();
  }

  /** One round is enough, since a keep changes nothing that others have met. */
  void keepAll() throws SQLException {
    for (DecisionGroup group : shop.inspect().decisionGroups(DecisionFilter.OPEN)) {
      var _ =
          shop.inspect()
              .decide(DecisionOrder.ofGroup("keep", "test", group.id()).asSeen(group.seen()));
    }
    // Each of these repairs waits for the adapter, and one settling serves only some.
    for (RepairView repair : shop.unpick.repairs()) {
      shop.settle();
      assertThat(shop.unpick.show(repair).state()).isEqualTo(RepairView.State.DONE);
    }
    shop.unpick.settle();
    assertThat(groups()).isEmpty();
    assertThat(shop.faults()).isEmpty();
  }
}
