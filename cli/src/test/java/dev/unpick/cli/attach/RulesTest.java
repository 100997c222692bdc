package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.unpick.attach.rules.UnsentRows;
import dev.unpick.lab.attach.Billing;
import dev.unpick.lab.attach.ShopSql;
import dev.unpick.model.Json;
import dev.unpick.model.api.RepairView;
import dev.unpick.model.attach.Sync;
import dev.unpick.model.view.CellName;
import dev.unpick.model.view.Decision;
import dev.unpick.model.view.Diff;
import dev.unpick.model.view.Sources;
import dev.unpick.model.view.Why;
import dev.unpick.terminal.RepairText;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a rule explains is worked out again. Everything else stands. */
class RulesTest extends WithRules {
  @Test
  void moneyWaitsForTheAnswer_andWhyLeadsFromTheInvoiceToTheAgent() throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    orderAndBill("a", "tea", "jam");
    shop.settle();
    shop.revoke("bot");
    assertThat(shop.rows("bills")).containsExactly("(a,a,a,150)");
    assertThat(paid()).isEqualTo(Map.of("a", 350L));
    assertThat(groups()).isEqualTo(Map.of("+explained", 2L));
    Why why = shop.inspect().why(new CellName("billing", "invoices", "a/a", "total"), null);
    assertThat(why.steps().getLast().affected().action().principal()).isEqualTo("bot");
    assertThat(why.steps()).hasSize(4);
    keepAll();
    assertThat(paid()).isEqualTo(Map.of("a", 150L));
  }

  @Test
  void whyFollowsItsOwnRowThroughTransactionsThatWroteMany() throws Exception {
    open();
    shop.as("bot", BAD_TEA, ShopSql.triplePrice("jam"));
    run("web", order("a", "tea") + order("b", "jam"));
    run("biller", "insert into bills select id, customer, id, total from orders order by id");
    shop.revoke("bot");

    for (String[] bought : new String[][] {{"a", "tea"}, {"b", "jam"}}) {
      String id = bought[0];
      Why why =
          shop.inspect().why(new CellName("billing", "invoices", id + "/" + id, "total"), null);
      List<Why.Step> steps = why.steps().subList(1, 4);
      assertThat(steps.subList(0, 2))
          .extracting(it -> it.read().table() + " " + it.read().key())
          .containsExactly("shop.orders " + id, "shop.items " + bought[1]);
      assertThat(steps)
          .flatExtracting(it -> it.affected().diff().cells())
          .extracting(it -> it.table() + " " + it.key())
          .containsExactly(
              "shop.bills " + id,
              "shop.orders " + id,
              "shop.lines " + id + ",0",
              "shop.items " + bought[1]);
      assertThat(steps.getFirst().affected().diff().calls())
          .extracting(Diff.Message::reference)
          .containsExactly(id);
    }
  }

  @Test
  void moneyWaitsOnlyForDecisionsThatCanChangeIt() throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    for (String id : List.of("a", "b", "c")) {
      run("web", order(id, "tea"));
    }
    run("clerk", ShopSql.address("b"));
    run("clerk", ShopSql.oneMore("c") + ShopSql.note("c"));
    for (String id : List.of("a", "b", "c")) {
      run("biller", ShopSql.bill(id));
    }
    shop.settle();
    shop.revoke("bot");
    for (Decision asked : shop.asked("wrong-row")) {
      if (!"clerk".equals(asked.action().principal())) {
        shop.decide("keep", asked, "");
      }
    }
    shop.unpick.settle();
    // With the answer "rows", b's total would be the wrong one again.
    assertThat(paid()).isEqualTo(Map.of("a", 100L, "b", 300L, "c", 600L));
    keepAll();
    assertThat(paid()).isEqualTo(Map.of("a", 100L, "b", 100L, "c", 200L));
  }

  @Test
  void anOrderThatSharesOnlyStockWithAnotherHoldsUpNoneOfItsMoney() throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    run("web", order("a", "tea", "jam"));
    run("web", order("b", "jam"));
    run("web", order("c", "jam"));
    shop.as("bot", ShopSql.tripleLines("c"));
    run("biller", ShopSql.bill("c"));
    shop.revoke("bot");
    shop.decide("keep", shop.asked("wrong-row").getLast(), "");
    shop.unpick.settle();
    assertThat(shop.asked("wrong-row")).hasSize(1);
    assertThat(paid()).isEqualTo(Map.of("c", 50L));
  }

  @Test
  void aCopyGetsTheValueOfItsOwnTime() throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    run("web", order("a", "tea"));
    run("buyer", ShopSql.setPrice("tea", 120));
    run("web", order("b", "tea"));
    shop.revoke("bot");
    assertThat(List.of(total("a"), total("b"))).containsExactly("100", "120");
  }

  @Test
  void whatARuleDoesNotGiveStands_inAGroupOfItsOwn() throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    run("web", order("a", "tea"));
    run(
        "web",
        "insert into orders values ('b'); insert into lines values ('b', 0, 'tea', 1, 270);"
            + ShopSql.total("b"));
    run("clerk", ShopSql.address("a"));
    shop.revoke("bot");
    assertThat(total("b")).isEqualTo("270");
    assertThat(groups())
        .isEqualTo(
            Map.of(
                "+explained",
                1L,
                "+unexplained:shop.lines.pence",
                1L,
                "+beside:shop.orders.address",
                1L));
  }

  @Test
  void aValueThatFitsByChanceCanBeKeptAsItWas() throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    run("web", order("a", "tea") + ShopSql.bill("a"));
    shop.revoke("bot");
    shop.decide("replace", shop.asked("wrong-row").getFirst(), "{\"as\": \"rows\"}");
    assertThat(total("a")).isEqualTo("300");
    assertThat(groups()).isEmpty();
    assertThat(shop.unpick.receivers().sent(Billing.CHARGE)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "delete from lines where n = 1",
        "update lines set ord = 'b' where n = 1",
        "insert into lines values ('a', 7, 'jam', 5, 50)",
        "update lines set qty = qty + 9 where ord = 'a' and n = 1",
        "update lines set qty = null where n = 1"
      })
  void aSumHasTheRowsThatShouldBeThere_thoughTheyAreOlderThanTheJournal(String damage)
      throws Exception {
    open(
        ShopSql.SCHEMA + CATALOGUE + order("a", "tea", "jam", "jam") + order("b", "tea"),
        ShopSql.RULES);
    shop.as("bot", damage);
    run("clerk", ShopSql.oneMore("a") + ShopSql.total("b"));
    shop.revoke("bot");
    assertThat(List.of(total("a"), total("b"))).containsExactly("300", "100");
    keepAll();
  }

  @Test
  void aTotalMayComeBeforeItsLines_orBeKeptByAdding() throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    run(
        "web",
        "insert into orders values ('a', 'a', null, 600); insert into lines values ('a', 0, 'tea',"
            + " 2, 300)");
    run(
        "web",
        "insert into lines values ('a', 1, 'tea', 1, 300); update orders set total = total + 300"
            + " where id = 'a'");
    shop.revoke("bot");
    assertThat(total("a")).isEqualTo("300");
  }

  @Test
  void anAddThatItsRuleExplainsIsNoFixByHand_butAnyOtherMayBe() throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    run("web", order("a", "tea") + order("b", "tea"));
    for (String id : List.of("a", "b")) {
      run(
          "web",
          """
          insert into lines values ('%1$s', 1, 'jam', 1, 50);
          update orders set total = total + 50 where id = '%1$s'
          """
              .formatted(id));
    }
    run("clerk", "update orders set total = total - 200 where id = 'b'");
    shop.revoke("bot");

    assertThat(List.of(total("a"), total("b"))).containsExactly("150", "-50");
    assertThat(groups()).isEqualTo(Map.of("+explained", 3L, "+unexplained:shop.orders.total", 1L));
    assertThat(listed("orders.total")).singleElement().asString().contains("-200");
    assertThat(shop.asked("wrong-row"))
        .allSatisfy(it -> assertThat(it.reads()).doesNotHaveDuplicates());
  }

  @Test
  void anEditOfARowThatShouldNotExistIsGroupedByThat_andNotByItsExplainedTotal() throws Exception {
    open();
    run("web", order("a", "tea"));
    run("bot", "insert into lines values ('a', 1, 'jam', 1, 50);" + ShopSql.total("a"));
    run("clerk", "update lines set qty = 2 where n = 1;" + ShopSql.total("a"));
    shop.revoke("bot");

    assertThat(total("a")).isEqualTo("100");
    assertThat(groups()).isEqualTo(Map.of("shop.lines", 1L));
  }

  @Test
  void theSourcesOfAValueAreTransactions_withoutBaselinesOrTheAdaptersRecords() throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    orderAndBill("a", "tea");
    shop.settle();

    Sources sources = shop.inspect().sources(new CellName("shop", "bills", "a", "pence"));

    assertThat(sources.principals())
        .extracting(Sources.Principal::name)
        .containsExactly("biller", "web", "bot");
    assertThat(sources.steps()).extracting(Sources.Step::input).containsOnlyNulls();
  }

  @Test
  void arithmeticIsPostgresqls_andATextIsCopied() throws Exception {
    String make =
        """
        insert into "Sales" select %1$d, p.id, 3, p.name, round(3 * p.price * (1 - r.off), 2), -p.price * 0.175
        from shop.products p, rates r where p.id = 1;
        update "Sales" set rate = 'std' where id = %1$d
        """;
    open(
        """
        create schema shop; grant usage on schema shop to public;
        create table shop.products (id bigint primary key, name varchar(20), price numeric(8, 3));
        create table rates (id text primary key, off numeric);
        create table "Sales" (id int primary key, product int references shop.products, qty int, name text,
          "Net" numeric, tax numeric(8, 2), rate text references rates);
        insert into shop.products values (1, 'Tea', 2.345); insert into rates values ('std', 0.15);
        """,
        """
        derive:
          '"Sales"."Net"': ROUND(qty * shop.products.price * (1 - coalesce(rates.off, 0)), 2)
          '"Sales".tax': -shop.products.price * .175
          '"Sales".name': shop.products.name
        """);
    shop.as("bot", "update shop.products set name = 'Junk', price = 99");
    run("web", make.formatted(1));
    shop.revoke("bot");
    run("web", make.formatted(2));
    assertThat(shop.rows("\"Sales\""))
        .containsExactly("(1,1,3,Tea,5.98,-0.41,std)", "(2,1,3,Tea,5.98,-0.41,std)");
    keepAll();
  }

  @Test
  void aLongValueIsNotCopiedFromItsDigest() throws Exception {
    open(
        "create table a (id int primary key, t text); create table b (id int primary key, a int"
            + " references a, t text);insert into a values (1, repeat('x', 200))",
        "derive: {b.t: a.t}");
    shop.as("bot", "update a set t = 'short'");
    run("web", "insert into b select 1, id, t from a");
    shop.revoke("bot");
    assertThat(shop.admin.texts("select t from b")).containsExactly("short");
    assertThat(groups()).containsOnlyKeys("+unexplained:shop.b.t");
  }

  @Test
  void aRevokedBillIsRefunded_andOnlyInsertsSend() throws Exception {
    open();
    orderAndBill("a", "tea");
    run("web", order("b", "jam"));
    shop.as("bot", ShopSql.bill("b"));
    run("clerk", "update bills set id = 'renamed' where id = 'a'");
    run("clerk", "update bills set pence = 1 where id = 'renamed'");
    run("clerk", "delete from bills where id = 'renamed'");
    run("clerk", ShopSql.bill("a") + "delete from bills where id = 'a'");
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("a", 100L, "b", 50L));
    shop.revoke("bot");
    assertThat(paid()).isEqualTo(Map.of("a", 100L, "b", 0L));
  }

  @Test
  void theRowsThatWaitToBeSentCanBeListed() throws Exception {
    open();
    orderAndBill("a", "tea");
    shop.settle();
    long recorded = shop.admin.number("select max(last) from unpick.journal");
    orderAndBill("b", "tea");
    var unsent = new UnsentRows();
    shop.admin.connection().setAutoCommit(false);
    unsent.readAfter(shop.admin, recorded);
    assertThat(unsent.between(recorded, Long.MAX_VALUE)).containsExactly("bills b");
  }

  @Test
  void aBillingRunInSeveralPartsIsSentAndPutRight() throws Exception {
    open(
        ShopSql.SCHEMA + "insert into orders select n, n, null, 5 from generate_series(1, 1200) n",
        ShopSql.RULES);
    shop.as("bot", "update orders set total = 7");
    run("biller", "insert into bills select id, customer, id, total from orders");
    shop.revoke("bot");
    keepAll();
    assertThat(shop.admin.texts("select distinct pence from bills")).containsExactly("5");
    assertThat(paid()).hasSize(1200).allSatisfy((_, pence) -> assertThat(pence).isEqualTo(5));
  }

  @Test
  void aSumOfTooManyRowsStands_andIsListed() throws Exception {
    open(
        ShopSql.SCHEMA
            + CATALOGUE
            + "insert into orders values ('a'); insert into lines select 'a', n, 'tea', 1, 100 from"
            + " generate_series(0, 600) n",
        ShopSql.RULES);
    shop.as("bot", "update lines set pence = 1 where n = 600");
    run("clerk", ShopSql.total("a"));
    shop.revoke("bot");
    assertThat(total("a")).isEqualTo("60001");
    assertThat(listed("lines")).anyMatch(it -> it.contains("orders.total of a"));
  }

  private static String basket(String order, int pence) {
    return "insert into orders values ('%1$s'); insert into lines values ('%1$s', 0, 'tea', 1, %2$d);"
            .formatted(order, pence)
        + ShopSql.total(order);
  }

  @Test
  void aWrongPriceThatIsSavedAfterItWasReplacedIsListed_orAskedAboutOnceItIsUndone()
      throws Exception {
    open();
    run("buyer", ShopSql.setPrice("tea", 110));
    run("web", basket("early", 90));
    shop.as("bot", BAD_TEA);
    run("buyer", ShopSql.setPrice("tea", 120));
    run("web", basket("stale", 330));
    run("web", order("sound", "tea"));
    shop.revoke("bot");
    assertThat(listed("items").stream().filter(it -> it.contains("No rule explains")))
        .singleElement(STRING)
        .contains("lines.pence of stale,0");
    run("web", basket("late", 330));
    run("web", basket("discounted", 90));
    shop.settle();
    assertThat(groups()).containsEntry("+unexplained:shop.lines.pence", 1L);
    assertThat(shop.inspect().backlogs().partitions().getFirst().unexplainedWrites()).isEqualTo(4);
  }

  @Test
  void aRepairNeverLooksCleanWhileReadersAreUntraced() throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    shop.unpick.as("biller").call(Billing.BILL, new Billing.Bill("a", "a", 300));
    shop.requests = sync -> exposedUntil(sync, shop.unpick.now());
    RepairView repair = shop.revoke("bot");
    assertThat(listed("items")).anyMatch(it -> it.contains("pence: wrong at times"));
    assertThat(listed("items")).anyMatch(it -> it.contains("biller invoking billing.bill"));
    shop.unpick.questions().forEach(shop.unpick::close);
    assertThat(
            RepairText.summary(shop.inspect().summary(repair.id()))
                .lines()
                .findFirst()
                .orElseThrow())
        .endsWith("Not traced: what else read shop.items");
    assertThat(RepairText.state(shop.unpick.show(repair))).isEqualTo("done, not all traced");
  }

  /** The engine's clock here is years ahead of the database's. */
  private static Sync exposedUntil(Sync sync, Instant until) {
    ObjectNode json = Json.MAPPER.valueToTree(sync);
    json.withArray("exposures")
        .forEach(it -> ((ObjectNode) it).put("untilMicros", until.toEpochMilli() * 1000));
    return Json.read(json.toString(), Sync.class);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "null, null, 1 | customer is null",
        "'a/b', 'a', 1 | no /",
        "'a', 'a', null | pence is null",
        "repeat('x', 20000), 'a', 1 | over 10000 characters"
      })
  void aRowThatCannotBeSentIsAskedAbout_andHoldsUpNoOther(String values, String cause)
      throws Exception {
    open();
    run("web", order("a", "tea"));
    run("biller", "insert into bills values ('bad', %s);".formatted(values) + ShopSql.bill("a"));
    shop.settle();
    assertThat(groups()).containsOnlyKeys("+unsent:shop.bills");
    assertThat(shop.asked("wrong-row").getFirst().detail()).contains("bills bad").contains(cause);
    assertThat(paid()).isEqualTo(Map.of("a", 100L));
  }
}
