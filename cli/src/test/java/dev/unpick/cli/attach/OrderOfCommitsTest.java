package dev.unpick.cli.attach;

import static org.assertj.core.api.Assertions.assertThat;

import dev.unpick.lab.attach.ShopSql;
import dev.unpick.testsupport.KnownBug;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rule is tried on what had been committed, whatever others had written by then. */
class OrderOfCommitsTest extends WithRules {
  private static final String CORRECTION = "update items set pence = 120 where sku = 'tea'";

  private static final String REPLICAS_CORRECTION =
      "set local session_replication_role = replica;" + CORRECTION;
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
    assertThatTheOrderIsRepaired();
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
  @ParameterizedTest
  @ValueSource(strings = {"repeatable read", "serializable"})
  void soDidARepeatableReadBehindAReplica(String level) throws Exception {
    orderBehind(REPLICAS_CORRECTION, "set transaction isolation level " + level + ";");
    assertThatTheOrderIsRepaired();
  }

  @Test
  void alsoIfTheReplicaBeganAfterIt() throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    shop.as("clerk", "begin isolation level repeatable read", "insert into items values (1, 1, 1)");
    shop.as("test", "begin", REPLICAS_CORRECTION);
    shop.as("clerk", READER, "commit");
    shop.as("test", "commit");
    assertThatTheOrderIsRepaired();
  }

  /** It has taken its turn, as one has that waits for its commit's flush. */
  @ParameterizedTest
  @ValueSource(strings = {"read committed", "repeatable read"})
  void soDidOneBehindAPreparedCorrection(String level) throws Exception {
    open();
    shop.as("bot", BAD_TEA);
    shop.as("clerk", "begin", CORRECTION, "prepare transaction 'fix'");
    run("web", "set transaction isolation level " + level + ";" + READER);
    shop.as("clerk", "commit prepared 'fix'");
    assertThatTheOrderIsRepaired();
  }

  /** Without a turn, nothing records who was open. */
  @Test
  void soDidOneThatWroteNoTableWhichARuleJoins() throws Exception {
    open(ShopSql.SCHEMA + CATALOGUE, "derive: {lines.pence: items.pence}");
    shop.as("bot", BAD_TEA);
    shop.as("test", "begin", REPLICAS_CORRECTION);
    run("web", READER);
    shop.as("test", "commit");
    shop.revoke("bot");
    assertThat(listed("items")).anyMatch(it -> it.contains("lines.pence of a"));
    List<String> prices = shop.admin.texts("select pence from lines");
    KnownBug.stillBreaks(() -> assertThat(prices).containsExactly("100"));
  }

  private void assertThatTheOrderIsRepaired() throws Exception {
    shop.settle();
    shop.revoke("bot");
    keepAll();
    assertThat(total("a")).isEqualTo("200");
    assertThat(paid()).isEqualTo(Map.of("a", 200L));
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
