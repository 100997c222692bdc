package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.attach.ShopSql;
import dev.unpick.verify.DatabaseCheck;
import dev.unpick.verify.Verification;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * {@code verify --db} fails on a wrong result of rules, though the engine's replay repeats it. Each
 * test has the database say something else than the engine acted on.
 */
class RuleAuditTest extends WithRules {
  @Override
  void auditRules() {
    // These tests plant what it finds.
  }

  private void repair(String schema, String rules) throws Exception {
    open(ShopSql.SCHEMA + CATALOGUE + schema, rules);
    shop.as("bot", BAD_TEA);
    orderAndBill("a", "tea", "jam");
    shop.revoke("bot");
    keepAll();
    shop.unpick.questions().forEach(shop.unpick::close);
    assertThat(verify().result()).isEqualTo(Verification.Result.VERIFIED);
  }

  private Verification verify() throws SQLException {
    return Shop.verify(shop.copy(), 1, List.of(DatabaseCheck.of(shop.copy(), shop.own())));
  }

  private void assertWrong(String example) throws SQLException {
    assertThat(verify().result()).isEqualTo(Verification.Result.WRONG);
    assertThat(verify().examples()).anyMatch(it -> it.contains(example));
  }

  /** As if those rules had held throughout. */
  private void backdate(String rules) throws Exception {
    install(rules);
    shop.settle();
    shop.admin.script(
        """
        update unpick.layouts l set body = (select body from unpick.layouts where rel = l.rel order by id desc limit 1)
        """);
  }

  @Test
  void aSumThatLacksARow() throws Exception {
    repair("", ShopSql.RULES);
    shop.admin.script(
        "insert into lines values ('a', 9, 'jam', 1, 7); delete from unpick.small_entries; delete"
            + " from unpick.inbox");
    assertWrong("is given 150 in orders.total of a, and its rule gives 157");
  }

  @Test
  void aValueThatItsRuleDidNotExplain() throws Exception {
    repair("", ShopSql.RULES);
    backdate(ShopSql.RULES.replace("items.pence", "items.pence * 2 - 100"));
    assertWrong("its rule does not explain the 300 that it wrote");
  }

  @Test
  void aWrongValueThatStandsUnasked() throws Exception {
    open(ShopSql.SCHEMA + CATALOGUE, "derive: {lines.pence: items.pence}");
    run("web", order("a", "tea"));
    shop.as("bot", "update lines set qty = 5");
    run("clerk", ShopSql.total("a"));
    shop.revoke("bot");
    assertThat(groups()).isEmpty();
    backdate(ShopSql.RULES.substring(0, ShopSql.RULES.indexOf("send:")));
    assertWrong("keeps 500 in orders.total of a unasked, and its rule gives 100");
  }

  @Test
  void aBillThatWasNeverSent() throws Exception {
    repair("", ShopSql.RULES.substring(0, ShopSql.RULES.indexOf("send:")));
    backdate(ShopSql.RULES);
    assertWrong("makes no call for bills a");
  }

  @Test
  void aCallWithValuesThatWereNeverCommitted() throws Exception {
    repair("alter table bills add tip bigint default 5", ShopSql.RULES);
    backdate(ShopSql.RULES.replace("pence: pence}", "pence: tip}"));
    assertWrong("makes a call that has the values of no new row");
  }
}
