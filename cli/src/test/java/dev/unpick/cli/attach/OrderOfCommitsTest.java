package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.attach.ShopSql;
import dev.unpick.testsupport.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule is tried on what had been committed, whatever others had written by then. */
class OrderOfCommitsTest extends WithRules {
  private static final String CORRECTION = "update items set pence = 120 where sku = 'tea'";

  private static final String READER =
      "insert into orders values ('a', 'a');"
          + "insert into lines select 'a', 0, sku, 2, pence from items where sku = 'tea';"
          + ShopSql.total("a")
          + ShopSql.bill("a");

  @ParameterizedTest
  @ValueSource(
      strings = {
        "update items set pence = 120 where sku = 'tea'",
        "update items set pence = 120 where sku = 'tea'; set constraints all immediate",
        "set constraints all immediate; update items set pence = 120 where sku = 'tea'",
        "savepoint s; update items set pence = 1; rollback to s; update items set pence = 120"
      })
  void anOrderBehindAnOpenCorrectionMetTheAgentsPrice(String correction) throws Exception {
    orderBehind(correction, "");
    shop.revoke("bot");
    keepAll();
    assertThat(total("a")).isEqualTo("200");
    assertThat(paid()).isEqualTo(Map.of("a", 200L));
  }

  /** Such corrections can take no turn at their commits. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        CORRECTION + "; set transaction read only",
        "set local session_replication_role = replica;" + CORRECTION
      })
  void soDidOneBehindACorrectionThatWasMadeReadOnly_orByAReplica(String correction)
      throws Exception {
    anOrderBehindAnOpenCorrectionMetTheAgentsPrice(correction);
  }

  /** A later transaction has committed, so the order's snapshot lists the correction. */
  @Test
  void soItDidAmongOthers_andAnOrderAfterTheCorrectionMetThat() throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    shop.as("test", "begin; set local session_replication_role = replica;" + CORRECTION);
    orderAndBill("early", "jam");
    run("web", READER);
    shop.as("test", "commit");
    orderAndBill("late", "tea");
    shop.revoke("bot");
    keepAll();
    assertThat(paid()).isEqualTo(Map.of("early", 50L, "a", 200L, "late", 120L));
  }

  /** Its snapshot is too old to say who is still open. */
  @Test
  void soDidARepeatableReadBehindAReplica() throws Exception {
    orderBehind(
        "set local session_replication_role = replica;" + CORRECTION,
        "set transaction isolation level repeatable read;");
    shop.revoke("bot");
    assertThat(listed("items")).anyMatch(it -> it.contains("lines.pence of a"));
    KnownBug.stillBreaks(() -> assertThat(total("a")).isEqualTo("200"));
  }

  private void orderBehind(String correction, String isolation) throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    shop.settle();
    // Only the superuser may write as a replica.
    String corrector = correction.contains("session_replication_role") ? "test" : "clerk";
    shop.as(corrector, "begin", correction);
    run("web", isolation + READER);
    shop.as(corrector, "commit");
    shop.settle();
    assertThat(paid()).isEqualTo(Map.of("a", 600L));
  }

  @Test
  void aTransactionThatIsMadeReadOnlyAfterItsWriteCommits() throws Exception {
    open();
    shop.as("bot", "begin;" + BAD_TEA, "set transaction read only", "commit");
    shop.revoke("bot");
    assertThat(shop.rows("items")).contains("(tea,100,99)");
  }

  /** From PostgreSQL 16 on, a subscription that queued one would fail. */
  @Test
  void aReplicaQueuesNoDeferredTrigger() throws Exception {
    open();
    shop.admin.script("begin; set local session_replication_role = replica;" + BAD_TEA);
    assertThat(shop.rows("unpick.due_turns")).isEmpty();
    shop.admin.script("commit");
  }

  @Test
  void aTransactionTakesOneTurn_andMayStillAlterTheTable() throws Exception {
    open();
    shop.settle();
    shop.admin.script("begin; update items set pence = 1; alter table items add note text; commit");
    assertThat(shop.admin.number("select count(*) from unpick.waiting where statement = 'turn'"))
        .isOne();
    assertThat(shop.admin.number("select count(*) from unpick.due_turns")).isZero();
  }
}
