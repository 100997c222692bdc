package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.attach.ShopSql;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What becomes of one row of a transaction hides nothing about its others. */
class UnsentRowsTest extends WithRules {
  @ParameterizedTest
  @CsvSource({
    "total - 60, true, +unexplained:shop.bills.pence",
    "total - 60, false, +unexplained:shop.bills.pence",
    "total, true, +explained"
  })
  void aRepairAsksAboutATransactionThatCouldNotSendARow(String pence, boolean kept, String finding)
      throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    run("web", order("ann", "jam") + order("cat", "tea"));
    run(
        "biller",
        "insert into bills select id, nullif(customer, 'ann'), id, %s from orders"
            .formatted("case id when 'cat' then " + pence + " else total end"));
    shop.settle();
    assertThat(groups()).containsOnlyKeys("+unsent:shop.bills");
    if (kept) {
      keepAll();
    }
    shop.revoke("bot");
    assertThat(groups()).containsEntry(finding + "+unsent:shop.bills", 1L);
    assertThat(shop.asked("wrong-row")).anyMatch(it -> it.detail().contains("ann was not sent"));
  }

  @Test
  void tablesWhoseLongNamesBeginAlikeSendRowsWithOneKey() throws Exception {
    String table = "bills_" + "x".repeat(50);
    String send = ": {to: billing.bill, input: {customer: customer, order: ord, pence: pence}}\n";
    open(
        ShopSql.SCHEMA
            + "create table %1$s1 (like bills including all); create table %1$s2 (like bills including all)"
                .formatted(table),
        "send:\n  " + table + 1 + send + "  " + table + 2 + send);
    run(
        "biller",
        "insert into %1$s1 values ('a', 'ann', 'x', 1); insert into %1$s2 values ('a', 'ann', 'y', 2)"
            .formatted(table));
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("ann", 3L));
  }
}
