package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.unpick.lab.attach.Billing;
import dev.unpick.lab.attach.ShopSql;
import dev.unpick.model.api.Control;
import dev.unpick.model.api.RepairView;
import dev.unpick.postgres.Sql;
import dev.unpick.testkit.Group;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules beside live work, restores and later orders. The bot has tripled the price of tea. */
class RuleTrapsTest extends WithRules {
  @BeforeEach
  void triple() throws Exception {
    open();
    shop.as("bot", ShopSql.triplePrice("tea"));
  }

  private RepairView publish() throws SQLException {
    RepairView repair = shop.unpick.startRevoking("bot");
    shop.feed();
    return shop.unpick.await(repair, RepairView.State.DONE);
  }

  private boolean isSettled(RepairView repair) {
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(3));
    return shop.unpick.show(repair).settled();
  }

  @Test
  void workBetweenPublishingAndTheUndoIsPutRight_andTheRepairIsNotSettledBefore() throws Exception {
    RepairView repair = publish();
    orderAndBill("a", "tea");
    shop.undo();
    assertThat(isSettled(repair)).as("before the order is recorded").isFalse();
    shop.feed();
    assertThat(total("a")).isEqualTo("300");
    assertThat(isSettled(repair)).as("before its values are written").isFalse();
    shop.settle();
    assertThat(isSettled(repair)).isTrue();
    assertThat(total("a")).isEqualTo("100");
    assertThat(shop.unpick.receivers().sent(Billing.CHARGE))
        .containsExactly(new Billing.Charge("a", 100));
  }

  @Test
  void aTransactionThatReadsBeforeTheUndoAndCommitsAfterItIsPutRight() throws Exception {
    publish();
    Sql slow = shop.connect("clerk");
    slow.script("begin; insert into orders (id, customer) values ('a', 'a')");
    String pence = slow.texts("select pence from items where sku = 'tea'").getFirst();
    shop.settle();
    slow.script(
        "insert into lines values ('a', 0, 'tea', 2, %s); %s %s commit"
            .formatted(pence, ShopSql.total("a"), ShopSql.bill("a")));
    shop.settle();
    assertThat(pence).isEqualTo("300");
    assertThat(total("a")).isEqualTo("200");
    assertThat(paid()).isEqualTo(Map.of("a", 200L));
  }

  @Test
  void theSameValueInATransactionThatBeginsAfterTheUndoStands_andIsAskedAbout() throws Exception {
    shop.revoke("bot");
    run(
        "web",
        "insert into orders values ('a'); insert into lines values ('a', 0, 'tea', 1, 300);"
            + ShopSql.total("a"));
    shop.settle();
    assertThat(total("a")).isEqualTo("300");
    assertThat(groups()).isEqualTo(Map.of("+unexplained:shop.lines.pence", 1L));

    shop.decide("replace", shop.asked("wrong-row").getFirst(), "{\"as\": \"rules\"}");
    assertThat(total("a")).isEqualTo("100");
    assertThat(groups()).isEmpty();
  }

  @Test
  void anUnexplainedValueIsListedThoughOnlyAnotherTableThanItsRulesWasWrong() throws Exception {
    run("web", order("a", "jam"));
    run("clerk", "update orders set total = (select pence from items where sku = 'tea') - 10");
    shop.revoke("bot");
    assertThat(total("a")).isEqualTo("290");
    assertThat(listed("items")).anyMatch(it -> it.contains("orders.total of a"));
  }

  @Test
  void soIsOneThatLostARaceBeforeAnyTotalWasWrong() throws Exception {
    run("web", order("a", "jam"));
    Sql slow = shop.connect("clerk");
    slow.script("begin");
    String read = slow.texts("select total from orders").getFirst();
    run("web", ShopSql.oneMore("a"));
    slow.script("insert into bills values ('a', 'a', 'a', %s); commit".formatted(read));
    run("web", order("b", "tea"));
    shop.revoke("bot");
    assertThat(paid()).isEqualTo(Map.of("a", 50L));
    assertThat(listed("items")).anyMatch(it -> it.contains("bills.pence of a"));
  }

  @Test
  void butNotOneThatIsUndone_unlessItIsReinstated() throws Exception {
    run("web", order("a", "jam"));
    shop.as("clerk", ShopSql.agree("a"));
    shop.revoke("clerk");
    shop.revoke("bot");
    assertThat(listed("items")).noneMatch(it -> it.contains("No rule explains"));
    assertThat(listed("orders")).noneMatch(it -> it.contains("No rule explains"));

    shop.order(new Control.Reinstate(shop.unpick.author(), "clerk", true));
    assertThat(listed("orders")).anyMatch(it -> it.contains("orders.total of a"));
  }

  private List<Group.Point> backUp() throws SQLException {
    shop.settle();
    return shop.unpick.cluster().groups().stream().map(Group::point).toList();
  }

  private void restore(List<Group.Point> backup) throws SQLException {
    List<Group> groups = shop.unpick.cluster().groups();
    groups.forEach(group -> group.resumeFrom(backup.get(group.number())));
    groups.forEach(Group::start);
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(2));
    shop.restartAdapter();
    shop.settle();
  }

  @Test
  void aRestoreOfUnpickChargesNobodyTwiceUnasked() throws Exception {
    List<Group.Point> backup = backUp();
    orderAndBill("a", "jam");
    shop.settle();
    restore(backup);
    assertThat(shop.unpick.get(Billing.TOTAL, "a/a")).isEqualTo(50);
    assertThat(paid()).isEqualTo(Map.of("a", 50L));
    assertThat(shop.asked("outcome-unknown")).hasSize(2);
  }

  @Test
  void aRevocationThatARestoreHasLostDoesNotBringItsPriceBack() throws Exception {
    List<Group.Point> backup = backUp();
    shop.revoke("bot");
    restore(backup);
    orderAndBill("a", "tea");
    shop.settle();
    assertThat(total("a")).isEqualTo("100");
    assertThat(shop.unpick.get(Billing.TOTAL, "a/a")).isEqualTo(100);

    revokeAfterALoss("bot");
    shop.as("clerk", ShopSql.triplePrice("tea"));
    orderAndBill("b", "tea");
    revokeAfterALoss("clerk");
    assertThat(total("b")).as("once the two agree again").isEqualTo("100");
  }

  private void revokeAfterALoss(String principal) throws SQLException {
    shop.revoke(principal);
    for (var asked : shop.asked("maybe-sent")) {
      shop.decide("send", asked, "");
    }
  }

  @Test
  void theCallsOfTransactionsThatTheDatabaseHasLostAreAskedAbout() throws Exception {
    orderAndBill("a", "jam");
    shop.settle();
    long kept = shop.admin.number("select max(last) from unpick.journal");
    orderAndBill("b", "jam");
    shop.settle();
    shop.admin.script("delete from unpick.journal where last > " + kept);
    for (int start = 0; start < 2; start++) {
      assertThatThrownBy(shop::restartAdapter).hasMessageContaining("has lost transactions");
    }
    shop.unpick.cluster().timeline().runFor(Duration.ofSeconds(2));
    assertThat(groups()).containsOnlyKeys("+lost:shop");
    assertThat(shop.asked("wrong-row"))
        .singleElement()
        .satisfies(it -> assertThat(it.detail()).contains("bills b"));
    assertThat(paid()).isEqualTo(Map.of("a", 50L, "b", 50L));
  }

  @Test
  void aReinstatementRepricesWhatWasOrderedSince_andItsPlanShowsTheMoney() throws Exception {
    shop.revoke("bot");
    orderAndBill("a", "tea");
    shop.settle();
    RepairView plan = shop.order(new Control.Reinstate(shop.unpick.author(), "bot", false));
    assertThat(shop.inspect().cost(plan.id()).kinds().getFirst().changed().net())
        .isEqualByComparingTo("2.00");
    assertThat(total("a")).isEqualTo("100");
    shop.order(new Control.Apply(shop.unpick.author(), plan.id(), null));
    keepAll();
    assertThat(total("a")).isEqualTo("300");
    assertThat(paid()).isEqualTo(Map.of("a", 300L));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void workThatReadsBetweenTheStepsOfASecondRepairIsPutRight(int stepsBefore) throws Exception {
    shop.as("clerk", ShopSql.triplePrice("jam"));
    run("web", order("a", "tea", "jam"));
    shop.revoke("bot");
    assertThat(total("a")).isEqualTo("250");
    shop.unpick.startRevoking("clerk");
    shop.feed();
    for (int step = 0; step < stepsBefore; step++) {
      shop.undoOnce();
      shop.unpick.cluster().timeline().runFor(Duration.ofMillis(200));
    }
    run("biller", ShopSql.oneMore("a") + ShopSql.bill("a"));
    shop.settle();
    keepAll();
    assertThat(total("a")).isEqualTo("250");
    assertThat(paid()).isEqualTo(Map.of("a", 250L));
  }

  @Test
  void aSecondRepairGoesStraightFromTheFirstOnesValuesToItsOwn() throws Exception {
    shop.revoke("bot");
    run("early", "update items set pence = pence + 10 where sku = 'jam'");
    run("late", "update items set pence = pence + 200 where sku = 'jam'");
    orderAndBill("a", "jam");
    shop.settle();
    shop.revoke("late");
    keepAll();
    shop.admin.script("alter table lines add check (pence <= 200)");

    shop.revoke("early");
    assertThat(shop.refusals()).isEmpty();
    keepAll();
    assertThat(shop.admin.texts("select pence from lines")).containsExactly("50");
    assertThat(paid()).isEqualTo(Map.of("a", 50L));
  }

  @Test
  void noRuleCountsForATransactionThatCitesAReceipt() throws Exception {
    shop.unpick.as("teller").insert(Shop.RATES, "gbp", Map.of("rate", 1));
    shop.receipts.put("r", shop.unpick.as("web").readRow(Shop.RATES, "gbp").receipt());
    run("web", "set local unpick.receipts = 'r';" + order("a", "tea"));
    shop.revoke("bot");
    assertThat(total("a")).isEqualTo("300");
    assertThat(groups()).isEqualTo(Map.of("+unexplained:shop.lines.pence", 1L));
  }
}
